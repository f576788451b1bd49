"""Forgeries for the checks on orders that pass between clients. They need a run with `--heirs`."""

from .forger import Forger, forgery
from .history import MS, SECOND, Order


def _key(f: Forger, **options) -> Order:
    return next(order for order in f.heirs(**options) if order.terms["mode"] == "measure")


def _stream(f: Forger) -> Order:
    return next(o for o in f.heirs() if o.is_stored and len(o.receiver["pairs"]) > 2)


def _cancelled(f: Forger) -> Order:
    """By its holder, in good time."""
    return next(
        order
        for order in f.heirs("failed")
        for cancel in order.requester["cancel"]
        if cancel["client"] is order.client
        and cancel["t"] < min(order.outcome["t"], order.deadline - SECOND)
        and order.outcome["reason"] == "cancelled"
        and order.receiver["outcome"][0]["t"] < min(order.deadline - SECOND, cancel["t"] + SECOND)
    )


def _reply(f: Forger, how: str, fits=lambda order, reply: True) -> tuple[Order, dict]:
    orders = (order for order in f.history.orders if order.answer == "acknowledged")
    replies = ((order, reply) for order in orders for reply in order.requester["reply"])
    return next((o, reply) for o, reply in replies if reply["how"] == how and fits(o, reply))


def _voided(f: Forger):
    """An end that lived, and was told that the other end lost a pair which it had."""
    return next(
        end
        for order in f.history.orders
        for _, end, other in order.ends
        if order.is_passed_on and not end.was_killed and len(end.clients) == 1 and end["void"]
        if any(
            pair["lost"]
            and pair["client"].finished
            and pair_id in end.got.keys() - other.got.keys()
            for pair_id, pair in other.reported.items()
        )
    )


@forgery("1.3")
def another_id_at_one_end(f: Forger):
    _stream(f).receiver["pairs"][-1]["pairs"][-1]["id"] += "0"


@forgery("1.4")
def a_pair_that_comes_again_with_another_bit(f: Forger):
    block = _key(f).requester["pairs"][0]
    f.add(block, pairs=[block["pairs"][0] | {"bit": 1 - block["pairs"][0]["bit"]}])


@forgery("1.4")
def bits_shifted_at_one_end(f: Forger):
    blocks = (block["pairs"] for order in f.heirs() for block in order.requester["pairs"])
    pairs = next(pairs for pairs in blocks if len(pairs) > 30 and "bit" in pairs[0])
    for pair, following in zip(pairs, pairs[1:], strict=False):  # noqa: RUF007
        pair["bit"] = following["bit"]


@forgery("1.14")
def a_look_up_that_omits_a_void(f: Forger):
    for entry in _voided(f)["lookup"]:
        f.edit(entry, void=[], settled=0)


@forgery("1.15")
def a_void_that_is_not_told(f: Forger):
    f.remove(_voided(f)["void"])


@forgery("1.16")
def a_pair_in_doubt_with_no_fault(f: Forger):
    f.forget_faults()
    _stream(f).requester["pairs"][0]["pairs"][0] |= {"lost": True, "in_doubt": True}


@forgery("2.14")
def a_bound_below_the_minimum(f: Forger):
    order = _stream(f)
    order.requester["pairs"][0]["pairs"][0]["bound"] = order.terms["min_fidelity"] - 0.01


@forgery("3.2")
def an_outcome_30_ms_late(f: Forger):
    f.forget_faults()
    order = next(f.heirs())
    f.edit(order.outcome, t=order.deadline + 30 * MS)


@forgery("3.5")
def unconfirmed_while_its_holder_runs(f: Forger):
    f.edit(next(f.heirs()).receiver["outcome"][0], state="unconfirmed")


def _succeed(f: Forger, word: str) -> None:
    """A later client, which its node calls `word`, is told `unconfirmed`."""
    twins = {c.node: c for c in f.history.clients if "twin" in c.name and c.finished}
    order = next(o for o in f.heirs() if o.terms["mode"] == "measure" and o.client.node in twins)
    heir, status = twins[order.client.node], {"type": "status", word: True}
    like = order.outcome | {"client": heir, "t": order.outcome["t"] + 1}
    f.add(order.lines[0], line=status, session=heir.session, t=like["t"])
    f.add(like, kind="took_over", position=order.terms["pairs"])
    f.add(like, state="unconfirmed", t=like["t"] + SECOND // 4)
    if word == "holding":
        f.add(order.outcome, kind="detached")


@forgery("3.5")
def a_reader_told_unconfirmed_beside_the_holder(f: Forger):
    _succeed(f, "reading")


@forgery("3.5")
def a_new_holder_told_unconfirmed(f: Forger):
    _succeed(f, "holding")


@forgery("3.6")
def a_stored_order_fulfilled_with_a_lost_pair(f: Forger):
    f.order().receiver["pairs"][0]["pairs"][0]["lost"] = True


@forgery("3.7")
def pairs_with_no_acknowledgement(f: Forger):
    f.edit(next(f.heirs()).placing, state="unanswered")


@forgery("3.8")
def an_order_that_never_ends_at_a_node(f: Forger):
    f.edit(f.order().receiver["lookup"][-1], state="running")


@forgery("3.9")
def a_repeat_that_makes_a_second_order(f: Forger):
    f.edit(_reply(f, "repeat", lambda o, r: r["asked"] > o.placing["t"])[1], result="acknowledged")


@forgery("3.4")
def a_repeat_that_is_told_of_a_failure(f: Forger):
    def is_fulfilled(order: Order, reply: dict) -> bool:
        return reply["t"] > order.since and any(e["state"] == "fulfilled" for e in order.reports)

    reply = _reply(f, "repeat", is_fulfilled)[1]
    f.add(reply, kind="outcome", state="failed", reason="deadline")


@forgery("3.2")
def a_refusal_after_the_deadline(f: Forger):
    order = next(
        o
        for o in f.history.orders
        if o.is_passed_on and o.answer == "refused"
        if not o.client.stalled_for(o.submit["t"], o.deadline + 20 * MS)
    )
    f.edit(order.placing, t=order.deadline + 20 * MS)


@forgery("3.9")
def the_same_terms_called_in_use(f: Forger):
    f.edit(_reply(f, "repeat")[1], result="Refused", reason="id_in_use")


@forgery("3.9")
def other_terms_admitted(f: Forger):
    f.edit(_reply(f, "other terms")[1], result="acknowledged")


@forgery("3.12")
def unconfirmed_before_the_deadline(f: Forger):
    order = next(f.heirs())
    f.add(order.outcome, kind="lookup", state="unconfirmed", t=order.placing["t"] + 1)


@forgery("3.21")
def a_repeat_that_replaces_a_connected_holder(f: Forger):
    def beside_its_holder(order: Order, reply: dict) -> bool:
        span = reply["asked"] - SECOND // 10, reply["t"] + SECOND // 10
        there = order.client.was_connected(*span) and order.client.left_at > reply["t"] + SECOND
        return (
            reply["result"] == "HeldElsewhere" and not order.is_stored and there and order.outcome
        )

    order, reply = _reply(f, "repeat", beside_its_holder)
    f.edit(reply, result="resumed")
    f.edit(order.outcome, state="unconfirmed", t=reply["t"])


@forgery("3.22")
def a_confirmed_cancel_that_is_ignored(f: Forger):
    order = _key(f)
    f.add(order.outcome, kind="cancel", t=order.placing["t"] + 1)
    running = {"state": "running", "committed": 0, "after_cancel": True}
    f.add(order.outcome, kind="lookup", t=order.placing["t"] + 2, **running)


@forgery("3.23")
def a_look_up_with_another_reason(f: Forger):
    f.add(_cancelled(f).outcome, kind="lookup", reason="deadline")


@forgery("3.24")
def an_outcome_taken_back(f: Forger):
    told = next(f.heirs()).receiver["outcome"][0]
    f.add(told, kind="lookup", state="running", asked=told["t"] + 1, t=told["t"] + 2)


@forgery("3.25")
def a_holders_cancel_with_another_reason(f: Forger):
    f.edit(_cancelled(f).outcome, reason="deadline")


@forgery("3.26")
def a_repeat_that_hangs(f: Forger):
    f.forget_faults()
    reply = _reply(f, "repeat")[1]
    f.edit(reply, t=reply["t"] + 60 * SECOND)


@forgery("3.27")
def a_repeated_stored_order_that_gets_pairs(f: Forger):
    def is_stored(order: Order, reply: dict) -> bool:
        return order.is_stored and order.requester.got and reply["client"] is not order.client

    order, reply = _reply(f, "repeat", is_stored)
    f.add(order.requester["pairs"][0] | {"client": reply["client"]})


@forgery("4.1")
def a_block_that_comes_twice(f: Forger):
    f.add(_stream(f).requester["pairs"][-1])


@forgery("4.3")
def a_loop_that_skips_a_block(f: Forger):
    f.remove(_stream(f).requester["read"][:1])


@forgery("5.4")
def a_measured_order_that_misses_a_hand_over(f: Forger):
    f.edit(_key(f).outcome, state="failed", reason="handover_missed")


@forgery("9.1")
def a_period_that_is_not_reported(f: Forger):
    ends = (order.requester for order in f.heirs() if order.is_standing)
    end = next(end for end in ends if end["awaited"] and not end["took_over"])
    f.remove([block for block in end["read"] if block["period"] is not None][-1:])


@forgery("10.1")
def a_refused_request_later_admitted(f: Forger):
    line = next(line for order in f.history.orders for line in order.lines_of("refused"))
    f.add(line, line={"type": "acknowledged"}, t=line["t"] + 1)


@forgery("10.2")
def complete_before_the_receiver_has_all(f: Forger):
    order = _key(f)
    f.edit(order.lines_of("complete")[0], t=order.receiver["pairs"][-1]["t"] - 1)


def _lasting(f: Forger) -> Order:
    """One whose holder's connection was never lost."""
    f.forget_faults()
    ended = f.history.hung_up
    return next(
        order
        for order in f.heirs()
        if all(
            ended.get(e["connection"], 0) > e["t"] + 13 * SECOND for e in order.lines_of("verdict")
        )
    )


@forgery("10.3")
def a_verdict_that_is_never_recorded(f: Forger):
    f.remove(_lasting(f).lines_of("recorded"))


@forgery("10.3")
def a_resume_that_is_not_answered(f: Forger):
    last = _lasting(f).lines_of("recorded")[-1]
    f.add(last, line={"type": "resume"}, t=last["t"] + 1, connection=-1)


@forgery("10.4")
def if_abandoned_takes_from_a_connected_holder(f: Forger):
    order = next(
        o
        for o in f.heirs()
        if o.client.was_connected(o.placing["t"] - SECOND, o.placing["t"] + SECOND)
    )
    other = next(c for c in f.history.clients if c is not order.client and c.session)
    claim, reply = {"type": "resume", "if_abandoned": True}, {"type": "status", "holding": True}
    for step, line in enumerate([claim, reply], 1):
        f.add(
            order.lines[0],
            line=line,
            session=other.session,
            connection=-1,
            t=order.placing["t"] + step,
        )


@forgery("10.5")
def others_hear_of_a_failure_before_the_verdict(f: Forger):
    order = _cancelled(f)
    f.edit(order.receiver["outcome"][0], t=order.placing["t"] + 1)


@forgery("1.17")
def a_sure_void_for_pairs_that_the_other_end_got(f: Forger):
    order = _stream(f)
    first = next(iter(order.receiver.reports))
    f.add(order.outcome, kind="void", void=[[0, 1]], sure=[[0, 1, first["id"], first["id"]]])


@forgery("1.18")
def a_void_in_doubt_with_no_fault(f: Forger):
    f.forget_faults()
    f.add(_stream(f).outcome, kind="void", void=[[0, 1]], sure=[])


@forgery("1.19")
def an_acknowledgement_that_was_handed_in_and_lost(f: Forger):
    f.forget_faults()
    order = next(o for o in f.heirs() if any(e.get("final") for e in o.receiver["lookup"]))
    f.add(order.outcome, kind="handed_in", saved="", through=10**9)


@forgery("3.28")
def a_verdict_that_was_lost_after_a_close(f: Forger):
    f.forget_faults()
    order = next(o for o in f.heirs() if o.client.has_closed and not o.requester["unrecorded"])
    f.edit(next(e for e in order.reports if e.get("final")), state="unconfirmed")


@forgery("3.29")
def an_order_that_runs_long_after_its_deadline(f: Forger):
    f.forget_faults()
    order = _stream(f)
    late = order.deadline + 7 * SECOND
    f.add(order.outcome, kind="lookup", state="running", asked=late, t=late)
