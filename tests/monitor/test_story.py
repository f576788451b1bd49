"""Stories whose two ends disagree, or are missing, which a live network seldom shows."""

import pytest

from entlink.model.orders import Cause, CounterOffer, Lost, Quote, Reason, Terms
from entlink.monitor.meanings import meaning
from entlink.monitor.probe import NoAnswer
from entlink.monitor.story import piece_together
from entlink.monitor.wording import tell
from entlink.wire.client_messages import Status

ORDER = "a/alice/1"
TERMS = Terms("keep", 8, 0.9, 200, together=True)
UNKNOWN = Status(ORDER, "unknown")


def known(state, peer, **fields):
    return Status(ORDER, state, peer=peer, receiver="bob", terms=TERMS, chance=0.97, **fields)


def told(answers):
    return " ".join(tell(piece_together(ORDER, answers)).split())


def test_every_reason_and_cause_has_a_meaning_of_its_own():
    meanings = [meaning(reason, None) for reason in Reason]
    meanings += [meaning(Reason.OVERLOADED, cause) for cause in Cause]
    assert len(set(meanings)) == len(meanings)


@pytest.mark.parametrize(
    ("deadline_ms", "words"),
    [
        (6.5, "6.5 ms"),
        (1000, "1 s"),
        (20_250, "20.25 s"),
        (7e6, "1 h 56 min 40 s"),
        (604_800_000, "7 d"),
        (86_400_000.5, "1 d 0.0005 s"),
    ],
)
def test_a_deadline_is_told_exactly_in_units_that_people_use(deadline_ms, words):
    assert str(Terms("measure", 9, 0.9, deadline_ms)).endswith(f" within {words}")


def test_a_refusal_gives_the_chance_and_the_counter_offers():
    offer = CounterOffer(Terms("keep", 5, 0.9, 200, together=True), 0.9996)
    quote = Quote(0.412, Reason.OVERLOADED, 80, (offer,))
    text = told({"a": Status(ORDER, "unknown", peer="b", terms=TERMS, refusal=quote), "b": UNKNOWN})
    assert text.startswith("a/alice/1: refused (overloaded) alice at a asked b for 8 stored pairs")
    assert "Its chance was 41.2%, and it asked for 95%." in text and "after 80 ms" in text
    assert "- 5 stored pairs together of fidelity 0.9 within 200 ms (chance over 99.9%)" in text


def test_a_verdict_at_one_end_outranks_running_at_the_other():
    lost = (Lost(0, 8, "first", "last"),)
    failed = known(
        "failed", "a", reason=Reason.HANDOVER_MISSED, committed=8, acknowledged=(8, 8), lost=lost
    )
    text = told({"a": known("running", "b"), "b": failed})
    assert "a/alice/1: failed (handover_missed)" in text and "a (requester) says running" in text
    assert "its application confirmed 0 and lost 8 (from first to last)" in text


def test_a_story_invents_no_chance_and_no_pairs_for_a_ticket_that_no_disk_had():
    name = "a/alice/c~b~1.2"
    in_doubt = Status(name, "unconfirmed", reason=Reason.IN_DOUBT, peer="b")
    restored = Status(name, "failed", None, Reason.DEADLINE, terms=TERMS, chance=0, committed=8)
    for status, words in (in_doubt, "no disk can tell"), (restored, "its client has restored it"):
        text = " ".join(tell(piece_together(name, {"a": status})).split())
        assert words in text
        assert not any(guess in text for guess in ("chance", "had made", "committed"))


def test_the_lost_pairs_of_a_long_order_do_not_count_as_made():
    listed = {"lost": (Lost(95, 10, "p", "q"),), "void": (Lost(103, 4, "r", "s"),)}
    counts = {"committed": 130, "acknowledged": (120, 110), "settled": 100, "settled_lost": 30}
    terms = Terms("measure", 100, 0.9, 60_000)
    status = Status(ORDER, "running", peer="b", terms=terms, **listed, **counts)
    text = told({"a": status, "b": NoAnswer("gone")})
    assert "The link has made 93 of its 100 pairs, with" in text
    assert "of the first 100, both ends have 70; of the rest, its application confirmed 15" in text
    assert "and lost 5 (from p to q)" in text


def test_only_neighbours_that_might_know_are_mentioned():
    gone = NoAnswer("gone")
    story = piece_together(ORDER, {"a": UNKNOWN, "b": UNKNOWN, "c": gone})
    assert (story.outcome, [end.node for end in story.ends]) == ("unknown", ["a", "c"])
    story = piece_together(ORDER, {"a": gone, "b": known("fulfilled", "a"), "c": gone})
    assert (story.outcome, [end.node for end in story.ends]) == ("fulfilled", ["a", "b"])


def test_a_request_that_came_too_late_has_failed_and_may_be_tried_again():
    late = Status(ORDER, "unknown", peer="b", terms=TERMS, refusal=Quote(0.0, Reason.DEADLINE))
    text = told({"a": late, "b": UNKNOWN})
    assert text.startswith("a/alice/1: failed (deadline)")
    assert "refused" not in text and "not worth" not in text


@pytest.mark.parametrize("origin", [NoAnswer("gone"), Status(ORDER, "catching_up")])
def test_an_order_is_not_denied_while_its_own_node_cannot_say(origin):
    assert "never placed" not in told({"a": origin, "b": NoAnswer("gone")})
    assert "never placed" in told({"a": UNKNOWN, "b": NoAnswer("gone")})


def test_lost_history_is_not_blamed_on_the_client():
    text = told({"a": known("unconfirmed", "b", reason=Reason.HISTORY_LOST), "b": UNKNOWN})
    assert "left without saying" not in text and meaning(Reason.HISTORY_LOST, None) in text
