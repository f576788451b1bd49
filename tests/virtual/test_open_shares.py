"""Where a modest application still loses much of its share. Each is a known issue."""

from statistics import fmean

from msgspec.structs import replace

from benchmarks.policy import mixes
from benchmarks.policy.goodput import figures, tally
from entlink.lab.scenario.builtin import build
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import Timing
from entlink.model.time import US
from tests.support.answers import answered, started
from tests.support.open_bugs import fails_if
from tests.support.virtual import SENSING, link
from tests.support.windows import poisson
from tests.virtual import test_weights as weights
from tests.virtual.test_full_machine import share_fulfilled
from tests.virtual.test_goodput import HAND_OVER_MS
from tests.virtual.test_modest_named_starts import named, paced
from tests.virtual.test_workloads import motley


def modest_share(scenario, timing, modest):
    orders = mixes.play(scenario, "entlink", timing).orders
    return fmean(o.outcome == "fulfilled" for o in orders if scenario.orders[o.row].app in modest)


@fails_if("is_overloaded", "they lose a quarter of their orders")
def test_modest_applications_are_served_on_a_link_of_four_qubits(is_overloaded):
    scenario, timing, modest, _ = mixes.draw(9121)
    if not is_overloaded:
        scenario.orders[:] = [
            row for at, row in enumerate(scenario.orders) if row.app in modest or at % 4 == 0
        ]
    assert modest_share(scenario, timing, modest) > 0.88


@fails_if("syncs_are_slow", "they lose a third of their orders")
def test_modest_applications_are_served_beside_many_short_measured_orders(syncs_are_slow):
    scenario, timing, modest, _ = mixes.draw(31020)
    timing = timing if syncs_are_slow else replace(timing, sync=Timing().sync)
    assert modest_share(scenario, timing, modest) > 0.78


@fails_if("are_a_flood", "it loses a sixth of its larger sets, or more")
def test_a_modest_application_is_served_beside_tight_named_starts(are_a_flood):
    cluster = Cluster([link(success_prob=1e-4)], ["app", "rival"], seed=1)
    sets = paced(cluster, "app", SENSING, 0.43, 1, 30)
    paced(cluster, "rival", named(1, 50), 0.1 if are_a_flood else 2, 0, 30)
    cluster.run(31)
    assert share_fulfilled(sets) > 0.9


@fails_if("is_full", "it loses about half of its orders")
def test_a_modest_application_is_served_among_a_crowd_on_any_machine(is_full):
    crowd = motley(15)
    cluster = Cluster([link()], sorted({"modest", *(request.app for request in crowd)}))
    cluster.confine(1, (2500 if is_full else 20) * US)
    for at_s, app, terms in crowd:
        cluster.at(at_s, cluster.app("a", app).order, "b", terms)
    sets = paced(cluster, "modest", SENSING, 0.43, 1, 15)
    cluster.run(16)
    assert share_fulfilled(sets) > 0.85


@fails_if("are_overloaded", "about 1.7% fail")
def test_six_uneven_links_fail_under_one_in_a_hundred_admitted_orders(are_overloaded):
    for seed in range(1, 9 if are_overloaded else 2):
        scenario = build("uneven", seed, 4, 1 if are_overloaded else 0.2)
        tallies = [tally(scenario, HAND_OVER_MS, each) for each in scenario.links[:6]]
        assert figures(tallies)["kept"] > 0.99


@fails_if("has_a_key_too", "bookings divide the gaps, whatever else their flows have had")
def test_a_key_order_gets_its_share_beside_a_flood_of_any_mix(has_a_key_too):
    cluster = started()
    for app in ("app", "flood") if has_a_key_too else ("app",):
        answered(cluster, weights.LONG_KEY, app)
    poisson(cluster, "a", "flood", weights.sets(900, 20), 20, 25)
    cluster.run(5)
    assert weights.share_of_app(cluster, 20) > 0.4
