"""Holds link drains, `status` and the dashboard to the clients' own records, on real processes.

    python -m checks.operations [SEED]

It replays a small metro with faults, and meanwhile drains its busiest links and undoes that. The
audit is told of the drains. The monitor's last counters must equal what the clients recorded.
"""

import json
import re
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from tempfile import TemporaryDirectory

from prometheus_client.parser import text_string_to_metric_families

from entlink.lab.audit.check import audit, audit_folder
from entlink.lab.audit.evidence.files import read_history, read_truth
from entlink.lab.audit.records import HISTORY, TRUTH, Fault
from entlink.lab.audit.script import links_of, schedule_of
from entlink.lab.scenario import read_scenario
from entlink.model.names import link_name
from entlink.runtime.config.layout import Layout
from entlink.runtime.linux import now_ns
from tests.support.monitor import running_dashboard

ENTLINK = sys.executable, "-m", "entlink"
SECONDS = 50
COUNTERS = {
    "entlink_orders_fulfilled": "fulfilled",
    "entlink_application_orders_refused": "refused",
    "entlink_application_orders_failed": "failed",
}


def entlink(*words, check=True):
    words = [*ENTLINK, *map(str, words)]
    return subprocess.run(words, check=check, stdout=subprocess.PIPE, text=True).stdout


def write_scenario(folder, seed):
    """Returns the links to drain, and the node whose counters a kill resets."""
    entlink(
        "scenario",
        "tidewater",
        folder,
        f"--seed={seed}",
        f"--seconds={SECONDS}",
        "--scale=0.04",
        "--load=4",
    )
    busiest = Counter(link_name(o.node, o.peer) for o in read_scenario(folder).orders)
    first, second, third = (link for link, _ in busiest.most_common(3))
    wiped, paused = first.split(":")[1], second.split(":")[0]
    rows = [
        "at_s,action,target,for_s,value",
        f"0,loss,*,{SECONDS},0.01",
        f"9,wipe,{wiped},1,",
        f"14,kill_station,{third},1,",
        f"24,pause,{paused},2,",
        f"40,cut,{third},2,",
    ]
    (folder / "faults.csv").write_text("\n".join(rows) + "\n")
    return (first, second), wiped


def operate(layout, links):
    """Returns when each link was asked to drain, had drained, was asked to serve, and served."""
    here, times = f"--dir={layout.directory}", {}
    for link in links:
        time.sleep(4)
        asked = now_ns()
        print(entlink("drain", link, here), end="")
        drained = now_ns()
        time.sleep(9)
        links = json.loads(entlink("status", "--json", here, check=False))["links"]
        assert [each["name"] for each in links if each["state"] == "drained"] == [link]
        undone = now_ns()
        print(entlink("drain", link, "--undo", here), end="")
        times[link] = asked, drained, undone, now_ns()
    return times


def kind_of(outcome, reason, cause):
    if outcome != "refused":
        return outcome
    return "cpu" if cause == "cpu" else f"refused: {reason}"


def agrees(key, shown, recorded):
    """The library repeats a refusal for `cpu` by itself, and can give up before a node answers."""
    kind, where = key[0], key[1:]
    if shown[key] <= recorded[key]:
        is_repeated = kind == "cpu" and shown[key] > 0
        return shown[key] == recorded[key] or is_repeated or kind == "unanswered"
    unheard = sum(count for other, count in (shown - recorded).items() if other[1:] == where)
    return kind != "fulfilled" and unheard <= recorded["unanswered", *where]


def last_counters(dashboard, bench):
    counters = Counter()
    while bench.poll() is None:
        if re.search(r"^entlink_node_up.* 0", text := dashboard.get("metrics")[1], re.M):
            break
        counters = Counter()
        for family in text_string_to_metric_families(text):
            for _, at, count, *_ in family.samples if family.name in COUNTERS else ():
                kind = kind_of(COUNTERS[family.name], at.get("reason"), at.get("cause"))
                counters[kind, at["link"], at["node"]] += count
        time.sleep(0.3)
    return counters


def main(work, seed):
    links, wiped = write_scenario(work / "scenario", seed)
    out = work / "out"
    words = *ENTLINK, "bench", work / "scenario", "--out", out, "--drain", "2"
    with subprocess.Popen(
        words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as bench:
        next(line for line in bench.stdout if "playing" in line)
        (folder,) = out.glob("running-*/network")
        subprocess.run(
            ["cp", "-a", folder, work / "first"], check=False
        )  # No host reads this copy.
        with running_dashboard(first := Layout(work / "first")) as dashboard:
            times = operate(first, links)
            shown = last_counters(dashboard, bench)
        bench.communicate()

    scenario, start = read_scenario(work / "scenario"), audit_folder(out).started
    drains = [Fault(at[0] - start, at[2] - start, "drain_link", k) for k, at in times.items()]
    records = read_history(out / HISTORY), read_truth(out / TRUTH)
    report = audit(*records, links_of(scenario), [*schedule_of(scenario), *drains])
    recorded, while_drained = Counter(), Counter()
    for order in report.orders:
        node = order.name.partition("/")[0]
        kind = kind_of(order.outcome, order.reason, order.cause)
        recorded[kind, order.link, node] += 1
        if (at := times.get(order.link)) and at[1] < order.submitted < at[2]:
            while_drained[kind] += 1
    keys = (k for k in {*shown, *recorded} if k[2] != wiped)
    differences = {
        key: (shown[key], recorded[key]) for key in keys if not agrees(key, shown, recorded)
    }
    print(f"{len(report.orders):,} orders:", dict(Counter(o.outcome for o in report.orders)))
    print("placed on a drained link:", dict(while_drained))
    print("shown and recorded differently:", differences)
    print("violations:", [*map(str, report.violations)])
    is_wrong = while_drained.keys() - {"refused: draining", "cpu", "unanswered"}
    is_shown = while_drained["refused: draining"] > while_drained.total() / 2
    return bool(differences or report.violations or is_wrong or not is_shown)


if __name__ == "__main__":
    with TemporaryDirectory() as folder:
        sys.exit(main(Path(folder), sys.argv[1] if sys.argv[1:] else 1))
