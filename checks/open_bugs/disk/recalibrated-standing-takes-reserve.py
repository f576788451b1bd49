"""After a link loses qubits, a standing order takes all of it, and newcomers are refused for as long as that runs.

C26, L16, S1, S10. One `entlink apply`, and no fault.

Steps: alice has a standing order for 8 pairs every 100 ms, held for 80 ms, on a link of 20 qubits. The link is changed to
8 qubits, at the same rate. carol asks for single pairs within a second. Control: the link is changed first, so that
alice is refused and takes the counter-offer.

Cause: `_dead_end` in policy/limits.py checks a restored standing order with a reserve of 0, and the policy then gives it
all its periods, though the same terms would be refused on that link.
"""

from common import *


def main():
    net = Network(apps=("alice", "bob", "carol")).up()
    net.receiver("b")
    alice, carol = net.client("a", "alice"), net.client("a", "carol")

    def shrink():
        path = net.home / "links.csv"
        rows = path.read_text().replace("20,20,1,100000,0.001", "8,8,1,100000,0.0025")
        path.write_text(rows)
        net.must("apply", path, "--yes")
        need(until(lambda: alice.links()[0].calibration.qubits == 8, 10), "no reload")
        time.sleep(1)
        net.serving()

    if CONTROL:
        shrink()
    try:
        terms = dict(pairs=8, min_fidelity=0.6, period_ms=100, periods=10_000, hold_ms=80)
        order = alice.create_standing("b", "bob", **terms)
    except entlink.Refused as refused:
        need(CONTROL, refused)
        order = alice.create("b", "bob", refused.quote.counter_offers[0].terms)
    background(list, order)
    if not CONTROL:
        shrink()
    answers = Counter()
    for _ in range(40):
        time.sleep(0.23)
        try:
            small = carol.create_measure("b", "bob", pairs=1, min_fidelity=0.6, deadline_ms=1000)
            list(small)
            answers[small.outcome().state] += 1
        except entlink.Refused as refused:
            answers[f"{refused.reason}/{refused.cause}"] += 1
    return judge(answers["fulfilled"] < 10, dict(answers), "carol gets the reserve")


run(main)
