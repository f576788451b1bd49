"""After a replay with faults on real processes, both stores' usage is what the clients recorded.

`ENTLINK_USAGE_SCENARIO` names the folder of a larger scenario to replay instead.
"""

import os
from pathlib import Path

from msgspec.structs import replace

from entlink.lab.audit.evidence.files import read_history
from entlink.lab.bench import stage
from entlink.lab.bench.local import replay
from entlink.lab.bench.outputs import Outputs
from entlink.lab.bench.settings import Settings
from entlink.lab.scenario import Scenario, read_scenario
from entlink.lab.scenario.builtin import build
from entlink.lab.usage_check import disagreements
from entlink.lab.virtual.bills import Bill
from entlink.runtime.config.network_file import load_network
from entlink.runtime.faults import Fault
from entlink.runtime.recorder.asking import asking_store
from entlink.wire.queries import GetUsage, UsageAnswer
from entlink.wire.usage import Figures
from tests.support.cluster import PATIENCE_S, eventually


def small_storm():
    calm = build("storm", seconds=4, scale=0.05)
    a, b = calm.orders[0].node, calm.orders[0].peer
    faults = [
        Fault(0.5, "kill", b, 0.2),
        Fault(1.5, "rollback", a, 0.2, 1),
        Fault(3, "wipe", a, 0.2),
    ]
    return Scenario(calm.links, calm.orders, [*calm.faults, *faults])


def settled_usage(layout):
    """Every account's figures, once no order runs and both stores say the same."""
    network, bills = load_network(layout), []
    for name, entry in network.recorders.items():
        with asking_store(layout, replace(network, recorders={name: entry}), PATIENCE_S) as store:
            found = store.ask(GetUsage(per="total"), UsageAnswer)
        if {e.link for e in found.links if e.state in ("complete", "presumed")} != {*network.links}:
            return None
        bills.append(Bill({}, found.rows, []).accounts)
    return bills[0] == bills[1] and not any(f.running for f in bills[0].values()) and bills[0]


def test_usage_agrees_with_the_clients_records(tmp_path, monkeypatch):
    folder, accounts, inspect = os.environ.get("ENTLINK_USAGE_SCENARIO"), {}, stage.inspect_nodes

    def inspect_with_usage(layout, nodes):
        accounts.update(eventually(lambda: settled_usage(layout)))
        return inspect(layout, nodes)

    monkeypatch.setattr(stage, "inspect_nodes", inspect_with_usage)
    outputs = Outputs(tmp_path)
    replay(
        read_scenario(Path(folder)) if folder else small_storm(),
        outputs,
        Settings(1, 3, "entlink"),
        print,
    )
    print(Figures(*map(sum, zip(*accounts.values(), strict=True))))
    assert [*disagreements(read_history(outputs.history), accounts)] == []
