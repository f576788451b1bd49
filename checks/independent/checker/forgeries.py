"""Ways to forge a record, each with the check that must notice."""

import itertools

from .forger import Forger, forgery
from .history import MS, SECOND
from .service import FLOOD_APP, MODEST_APP


@forgery("1.1")
def an_id_made_twice(f: Forger):
    f.records.truth.append(f.birth(f.order()))


@forgery("1.2")
def a_pair_filed_under_another_order(f: Forger):
    stolen = next(iter(f.order("measure").requester.got))
    f.order().receiver["pairs"][0]["pairs"][0]["id"] = stolen


@forgery("1.3")
def another_label_at_one_end(f: Forger):
    f.order().receiver["pairs"][0]["pairs"][0]["bell"] ^= 1


@forgery("1.4")
def a_flipped_outcome(f: Forger):
    f.order("measure").receiver["pairs"][0]["pairs"][0]["bit"] ^= 1


@forgery("1.5")
def a_pair_that_one_end_never_reports(f: Forger):
    f.order().receiver["pairs"][-1]["pairs"].pop()


@forgery("1.6")
def a_lost_pair_with_no_void(f: Forger):
    f.order().receiver["pairs"][0]["pairs"][0]["lost"] = True


@forgery("1.7")
def a_void_for_a_good_pair(f: Forger):
    f.add(f.order().outcome, kind="void", void=[[0, 1]])


@forgery("1.8")
def terms_changed_on_the_way(f: Forger):
    f.order().receiver["incoming"][0]["terms"]["min_fidelity"] = 0.1


@forgery("1.9")
def pairs_that_nobody_ordered(f: Forger):
    order = f.order()
    f.add(order.receiver["pairs"][0], order=f"{order.id}.stray")


@forgery("1.10")
def a_void_that_a_killed_application_missed(f: Forger):
    order = next(
        order
        for order in f.history.orders
        if order.terms["mode"] == "measure"
        and (order.requester.was_killed or order.receiver.was_killed)
        and all(
            end["lookup"] and end["lookup"][-1]["state"] == "fulfilled" for _, end, _ in order.ends
        )
    )
    position = max(pair["position"] for pair in order.requester.got.values())
    for pair in (pair for entry in order.receiver["pairs"] for pair in entry["pairs"]):
        pair["lost"] |= pair["position"] == position


@forgery("1.10")
def a_lost_pair_that_is_not_made_up(f: Forger):
    order = f.order("measure")
    order.receiver["pairs"][0]["pairs"][0]["lost"] = True
    f.add(order.outcome, kind="void", void=[[0, 1]])


@forgery("1.11")
def a_wrong_count_of_settled_pairs(f: Forger):
    entry = f.order("measure").receiver["lookup"][-1]
    f.edit(entry, settled=1, settled_lost=1)


@forgery("1.11")
def a_run_forgotten_before_it_is_settled(f: Forger):
    keys = (o for o in f.history.orders if o.terms["mode"] == "measure" and not o.is_passed_on)
    ends = (end for order in keys for _, end, _ in order.ends)
    said = (e for end in ends for e in end["lookup"] if e.get("final") and e.get("void"))
    f.edit(next(entry for entry in said if entry["state"] == "fulfilled"), void=[])


@forgery("1.12")
def a_void_that_only_events_give(f: Forger):
    order = next(o for o in f.orders("measure") if o.requester["cursor"] and o.receiver.got)
    last = order.receiver["pairs"][-1]
    extra = {"id": "a:b/~", "position": last["pairs"][-1]["position"] + 1, "lost": True}
    f.add(last, pairs=[last["pairs"][-1] | extra])
    f.add(order.outcome, kind="void", void=[[extra["position"], 1]])


@forgery("1.13")
def a_list_that_grows_for_ever(f: Forger):
    f.edit(f.order("measure").receiver["lookup"][-1], lost=[[2 * n, 1] for n in range(151)])


@forgery("2.1")
def a_pair_delivered_too_old(f: Forger):
    f.order().requester["pairs"][0]["pairs"][0]["delivered"] += 2 * SECOND


@forgery("2.1")
def a_half_reset_before_delivery(f: Forger):
    order = f.order()
    born = f.birth(order)["t"]
    reset = {"link": order.link, "node": order.submit["peer"], "t": born, "born": [born]}
    f.records.truth.insert(0, {"type": "halves_ended", "by_application": False, **reset})


@forgery("2.2")
def a_flattering_bound(f: Forger):
    f.order().requester["pairs"][0]["pairs"][0]["bound"] = 0.999


@forgery("2.3")
def a_backdated_delivery(f: Forger):
    f.order().requester["pairs"][0]["pairs"][0]["delivered"] -= 10 * SECOND


@forgery("2.4")
def labels_renumbered_at_both_ends(f: Forger):
    for order in f.history.orders:
        for entry in order.requester["pairs"] + order.receiver["pairs"]:
            for pair in entry["pairs"]:
                pair["bell"] ^= 2


@forgery("2.5")
def a_qubit_gone_within_its_hold(f: Forger):
    f.forget_faults()
    order = next(o for o in f.orders() if o.terms["hold_ms"])
    pair_id, pair = next(iter(order.requester.got.items()))
    f.add(order.outcome, kind="qubits", t=pair["delivered"], results=[[pair_id, [0, 0], None]])


@forgery("2.6")
def a_leaked_qubit(f: Forger):
    born = f.birth(f.order())["t"]
    for entry in f.records.truth:
        if entry["type"] == "halves_ended" and born in entry["born"]:
            entry["born"].remove(born)


def _reclaim(f: Forger, after_hold: int) -> None:
    """Of an order that met no fault, which would excuse it."""
    faults = f.history.faults_during
    order = next(
        o
        for o in f.orders()
        if not faults(o.link, o.client.clock, o.submit["t"], o.deadline + 3 * SECOND)
    )
    due = next(iter(order.requester.got.values()))["delivered"] + order.terms["hold_ms"] * MS
    half = {"link": order.link, "node": order.client.node, "born": [f.birth(order)["t"]]}
    ending = {"type": "halves_ended", "by_application": False, "t": due + after_hold}
    f.records.truth.insert(0, ending | half)


@forgery("2.7")
def a_qubit_reclaimed_within_its_hold(f: Forger):
    _reclaim(f, -MS)


@forgery("2.8")
def a_qubit_reclaimed_late(f: Forger):
    _reclaim(f, 2 * SECOND)


@forgery("2.9")
def every_qubit_kept_until_its_limit(f: Forger):
    f.forget_faults()
    for entry in f.records.truth:
        if entry["type"] == "halves_ended":
            entry |= {"by_application": False, "t": entry["t"] + 200 * MS}


@forgery("2.10")
def weights_ignored(f: Forger):
    next(order for order in f.orders("measure") if order.terms["pairs"] >= 500)  # enough to tell
    for order in f.history.orders:
        order.submit["bases"][0][2] = 100


@forgery("2.12")
def a_pair_better_than_its_setting(f: Forger):
    f.birth(f.order())["fidelity"] = 0.9999


@forgery("2.13")
def a_pair_that_fades_before_its_use(f: Forger):
    f.order().terms["use_within_ms"] = 2000


@forgery("3.1")
def an_order_silently_dropped(f: Forger):
    f.remove(f.order().requester["outcome"])


@forgery("3.1")
def two_outcomes(f: Forger):
    f.add(f.order().outcome)


@forgery("3.2")
def a_late_outcome(f: Forger):
    order = f.order()
    f.edit(order.outcome, t=order.deadline + 3600 * SECOND)


@forgery("3.2")
def a_client_that_works_through_its_deadlines(f: Forger):
    f.forget_faults()
    for order in f.orders():
        f.edit(order.outcome, t=(told := order.deadline + 5 * MS))
        f.add(order.outcome, kind="stall", since=told - 10 * MS, t=told, ran=10 * MS)
    next(itertools.islice(f.orders(), 10, None))  # enough to tell


@forgery("3.3")
def a_failure_with_no_reason(f: Forger):
    f.edit(f.order().outcome, state="failed", reason=None)


@forgery("3.3")
def a_reason_that_is_not_in_the_manual(f: Forger):
    f.edit(f.order().outcome, state="failed", reason="error")


@forgery("3.4")
def a_look_up_that_contradicts(f: Forger):
    f.edit(f.order().receiver["lookup"][-1], state="failed", reason="deadline")


@forgery("3.5")
def a_needless_unconfirmed(f: Forger):
    f.edit(f.order().receiver["lookup"][-1], state="unconfirmed")


@forgery("3.6")
def fulfilled_one_pair_short(f: Forger):
    for _, end, _ in f.order().ends:
        end["pairs"][-1]["pairs"].pop()


@forgery("3.7")
def pairs_for_a_refused_order(f: Forger):
    f.edit(f.order().requester["answer"][0], state="refused", reason="overloaded")


@forgery("3.8")
def a_forgotten_order(f: Forger):
    f.edit(f.order().requester["lookup"][-1], state="unknown")


@forgery("3.9")
def a_retry_that_places_it_again(f: Forger):
    f.add(f.order().outcome, kind="retry", placed=True)


@forgery("3.10")
def a_set_that_comes_in_parts(f: Forger):
    block = next(o for o in f.orders() if o.terms["together"]).receiver["pairs"][0]
    f.add(block, pairs=[block["pairs"].pop()])


@forgery("3.11")
def a_receiver_that_is_never_told(f: Forger):
    f.remove(f.order().receiver["outcome"])


@forgery("3.12")
def a_hasty_unconfirmed(f: Forger):
    order = f.order()
    f.add(order.outcome, kind="lookup", state="unconfirmed", t=order.deadline + SECOND)


@forgery("3.12")
def unconfirmed_just_after_the_deadline(f: Forger):
    order = next(
        order
        for order in f.history.orders
        if order.answer == "acknowledged"
        and order.client.last_seen < order.deadline - 3 * SECOND
        and order.receiver["lookup"]
    )
    f.add(order.receiver["lookup"][0], state="unconfirmed", t=order.deadline + SECOND // 2)


@forgery("3.13")
def a_fulfilled_pair_lost_later(f: Forger):
    block = f.order().receiver["pairs"][0]
    f.add(block, pairs=[pair | {"lost": True} for pair in block["pairs"]])


@forgery("3.16")
def a_cancel_that_nobody_sent(f: Forger):
    f.edit(f.uncancelled().outcome, state="failed", reason="cancelled")


@forgery("3.17")
def a_cancel_that_is_ignored(f: Forger):
    f.forget_faults()
    order = f.order()
    f.add(order.outcome, kind="cancel", t=order.outcome["t"] - 2 * SECOND)


@forgery("3.18")
def unanswered_orders_with_the_narrow_margin(f: Forger):
    """The truly unanswered too, or in a run with many faults they would outvote the forged."""
    unanswered = (order for order in f.history.orders if order.answer == "unanswered")
    for order in [*f.orders(), *(order for order in unanswered if order.outcome)]:
        f.edit(order.requester["answer"][0], state="unanswered")
        failure = {"state": "failed", "reason": "node_unreachable"}
        f.edit(order.outcome, **failure, t=order.deadline - order.margin)


@forgery("4.1")
def two_pairs_swapped(f: Forger):
    blocks = (entry["pairs"] for order in f.orders("measure") for entry in order.receiver["pairs"])
    next(pairs for pairs in blocks if len(pairs) > 1).reverse()


@forgery("4.2")
def a_stream_that_resumes_elsewhere(f: Forger):
    f.add(f.order("measure").outcome, kind="resumed", cursor=1)


@forgery("5.1")
def admitted_below_its_confidence(f: Forger):
    f.edit(f.order().requester["answer"][0], chance=0.1)


@forgery("5.2")
def every_stored_order_starved(f: Forger):
    f.forget_faults()
    for order in f.orders():
        f.edit(order.outcome, state="failed", reason="deadline")


@forgery("5.3")
def a_stream_that_stands_still(f: Forger):
    order = next(o for o in f.orders("measure") if not o.requester["dawdled"])
    f.edit(order.outcome, t=order.outcome["t"] + 3600 * SECOND)


@forgery("5.5")
def a_modest_application_shut_out(f: Forger):
    f.forget_faults()
    for order in f.orders():
        if order.client.app == MODEST_APP:
            f.edit(order.outcome, state="failed", reason="deadline")


@forgery("5.5")
def a_modest_application_that_is_mostly_refused(f: Forger):
    f.forget_faults()
    for number, order in enumerate(o for o in f.orders() if o.client.app == MODEST_APP):
        if number % 4:
            f.edit(order.placing, state="refused", reason="overloaded", cause="queue")
            f.remove(order.requester["outcome"])


@forgery("5.5")
def a_link_that_refuses_the_flood_and_its_victim_alike(f: Forger):
    f.forget_faults()
    for order in f.history.orders:
        if order.client.app in (MODEST_APP, FLOOD_APP) and order.answer == "acknowledged":
            f.edit(order.placing, state="refused", reason="overloaded", cause="queue")
            f.remove(order.requester["outcome"])


@forgery("5.6")
def an_easy_order_called_hopeless(f: Forger):
    for order in f.history.orders:
        if order.answer == "refused":
            f.edit(order.requester["answer"][0], reason="hopeless")


@forgery("5.7")
def links_that_never_come_back(f: Forger):
    f.forget_faults()
    for order in f.orders():
        f.edit(order.requester["answer"][0], state="refused", reason="link_down")
    for order in f.history.orders:
        if order.answer == "refused":
            f.edit(order.requester["answer"][0], reason="link_down")


@forgery("5.4")
def a_stream_that_a_restart_ends(f: Forger):
    order = next(o for o in f.orders("measure") if not o.requester["cancel"] + o.receiver["cancel"])
    f.edit(order.outcome, state="failed", reason="link_down", t=order.submit["t"])


@forgery("5.8")
def a_stream_given_up_at_once(f: Forger):
    order = next(o for o in f.orders("measure") if o.terms["deadline_ms"] > 10_000)
    f.edit(order.outcome, state="failed", reason="deadline", t=order.submit["t"])


@forgery("5.9")
def a_refusal_with_no_offer(f: Forger):
    refusal = {"state": "refused", "reason": "hopeless", "retry_ms": None, "offers": 0}
    f.edit(f.order().requester["answer"][0], **refusal)


@forgery("5.11")
def an_evicted_order(f: Forger):
    f.forget_faults()
    f.edit(f.uncancelled().outcome, state="failed", reason="overloaded")


@forgery("5.12")
def stored_orders_given_up_at_once(f: Forger):
    f.forget_faults()
    for order in f.orders():
        f.edit(order.outcome, state="failed", reason="deadline", t=order.submit["t"])


@forgery("5.19")
def modest_orders_kept_waiting(f: Forger):
    f.forget_faults()
    for order in f.orders():
        if order.client.app == MODEST_APP:
            f.edit(order.requester["answer"][0], t=order.deadline - 30 * MS)


@forgery("5.23")
def a_good_link_called_noisy(f: Forger):
    f.forget_faults()
    f.edit(f.uncancelled().requester["answer"][0], state="refused", reason="link_noisy")


@forgery("7.2")
def a_paused_node_that_admits(f: Forger, **details):
    order = f.order()
    header = {"t": 0, "name": "forger", "role": "conductor", "clock": order.client.clock}
    pause = {"kind": "fault", "t": order.submit["t"] - SECOND, "name": "0", "action": "pause"}
    f.records.parts.append(
        [header, pause | {"target": order.submit["peer"], "links": [order.link]} | details]
    )


@forgery("7.2")
def a_paused_worker_that_admits(f: Forger):
    a_paused_node_that_admits(f, links_of_worker=[f.order().link])
