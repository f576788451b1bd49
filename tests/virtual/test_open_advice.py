"""Quotes, counter-offers and free times that are false. Each is a known issue."""

from msgspec.structs import replace

from entlink.model.orders import Terms
from tests.support.answers import ending, lasting, quote, started
from tests.support.open_bugs import fails_if
from tests.support.tickets import PROMPT, with_a_book
from tests.support.virtual import key
from tests.support.windows import HOUR_S, Desk
from tests.virtual.test_limits import limit


@fails_if("has_limits", "the search for offers does not know the limits")
def test_counter_offers_keep_to_the_operators_limits(has_limits):
    cluster = started()
    if has_limits:
        limit(cluster, "a", max_share=0.2, max_duration_ms=5000)
    offers = quote(cluster, key(1200, 4000)).counter_offers
    assert [offer for offer in offers if quote(cluster, offer.terms).limit] == []
    assert offers or has_limits


@fails_if("is_long", "the search for offers does not try the reserve as admission does")
def test_no_counter_offer_for_a_standing_order_is_refused_for_good(is_long):
    cluster, offers = started(lasting(1e-3)), []
    for period_ms in 10, 12, 16, 20, 25, 30, 40, 50, 60, 70:
        terms = Terms.standing(30, 0.9, period_ms, (600_000 if is_long else 10_000) // period_ms)
        offers += quote(cluster, terms).counter_offers
        cluster.run(0.1)
    answers = [quote(cluster, offer.terms) for offer in offers]
    assert answers and [each for each in answers if each.reason and not each.retry_after_ms] == []


@fails_if("has_passed", "the search uses the length that is left of the window")
def test_a_free_start_is_free(has_passed):
    cluster = started()
    for id, from_s, until_s in ("early", 0, 1200), ("late", 3000, 10_200):
        Desk(cluster, app="key").reserve(id, 120, 0, from_s, until_s)
    desk, from_s = Desk(cluster), -2400 * has_passed
    free_ms = desk.reserve("w", 80, 0, from_s, from_s + HOUR_S).free_start_ms
    free_s = (free_ms - desk.secretary.wall_ms(0)) / 1000
    assert desk.reserve("w", 80, 0, free_s, free_s + HOUR_S).refusal is None


@fails_if("syncs_are_slow", "a quote is planned with both syncs, which a ticket saves")
def test_a_quote_admits_an_order_that_a_ticket_fulfils(syncs_are_slow):
    cluster, terms = with_a_book("a"), replace(PROMPT, deadline_ms=60)
    for node in "ab" * syncs_are_slow:
        cluster.inject("disk_slow", node, for_s=60, value=60)
    for _ in range(20):
        ending(cluster, PROMPT, is_made_up=True)
        cluster.run(0.1)
    quoted = quote(cluster, terms)
    assert (quoted.reason, ending(cluster, terms, is_made_up=True)) == (None, "fulfilled")
