"""What tuning gives the whole service, in virtual time at 1% loss.

python -m benchmarks.tunable_links

Each link is fixed, at the best constant setting, or on the ramp that ships. The metro has 119 kinds
of link. One of them can sense if it fulfils 90% of the sensing orders that come a second apart.
"""

import math
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from unittest.mock import patch

from msgspec.structs import replace

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.model.time import SECOND
from entlink.policy import plans, tuning
from entlink.policy.service import Emitters, gathering
from tests.support.virtual import ONE_PAIR, SENSING, flood, recorded, tunable

RULES, WORKERS = ("fixed", "constant", "ramp"), 6
KINDS = [(qubits, life_ms) for qubits in range(4, 21) for life_ms in range(30, 91, 10)]


def best_constant(link, pairs, min_fidelity, margin_ns, dead_ns, rate):
    """For `tuning.fastest`: the least mean time to a set, of 40 settings."""

    def mean_ns(setting):
        at = link.at(setting)
        source = Emitters(link.qubits, link.emitters, at.emitter_rate * rate / SECOND)
        usable_ns = max(int(at.life_ns(min_fidelity) - margin_ns), 1)
        return gathering(source, 0, pairs, usable_ns, int(usable_ns + dead_ns)).left()[0]

    top = link.highest_setting(min_fidelity, margin_ns)
    return min((top * step / 40 for step in range(1, 41)), key=mean_ns), 0.0


def run(rule, terms, per_s, seconds, kind):
    qubits, life_ms = kind
    link = tunable(qubits=qubits, decay_ms=life_ms / math.log(0.73 / 0.65))
    cluster = Cluster([replace(link, best_fidelity=None) if rule == "fixed" else link])
    cluster.inject("loss", "*", seconds, 0.01)
    with patch.object(plans, "fastest", best_constant if rule == "constant" else tuning.fastest):
        return flood(cluster, terms, per_s, seconds).count("fulfilled") / seconds, cluster


def fulfilled_per_s(rule, per_s, seconds, kind):
    return run(rule, SENSING, per_s, seconds, kind)[0]


def least_bound(rule, terms):
    """On a calm link, for orders that would take anything."""
    _, cluster = run(rule, replace(terms, min_fidelity=0), 1, 200, (20, 80))
    return min(min(batch.bounds) for batch in recorded(cluster, records.Stored))


def main():
    for rule in RULES:  # The policy caches its plans, so each rule has its own processes.
        with ProcessPoolExecutor(WORKERS) as pool:
            good = pool.submit(fulfilled_per_s, rule, 100, 60, (20, 80))
            weak = pool.submit(fulfilled_per_s, rule, 1, 1000, (12, 40))
            single, together = (pool.submit(least_bound, rule, t) for t in (ONE_PAIR, SENSING))
            shares = pool.map(partial(fulfilled_per_s, rule, 1, 100), KINDS)
            print(
                f"{rule:9} good link {good.result():.1f} sets/s; weak link {weak.result():.1%};",
                f"{sum(share >= 0.9 for share in shares)} of {len(KINDS)} kinds can sense;",
                f"least bound {single.result():.3f} for one pair, {together.result():.3f} for 8",
            )


if __name__ == "__main__":
    main()
