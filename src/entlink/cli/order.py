"""Order entangled pairs from an application at a neighbouring node, and print them.

Exits with 0 if the order is fulfilled, and 1 if it is refused or fails.
"""

import argparse
from typing import Any

from entlink.cli import numbers, pairs
from entlink.cli.errors import CommandError
from entlink.cli.printer import Printer
from entlink.client.blocking import BlockingOrder, Client
from entlink.client.errors import HeldElsewhere, Refused, Unanswered
from entlink.model.orders import MAX_PAIRS, Terms
from entlink.wire.client_messages import DEFAULT_BASES


def add_arguments(parser: argparse.ArgumentParser) -> None:
    pairs.add_arguments(parser)
    parser.add_argument("to", metavar="PEER[/APP]", help="the receiver; APP is our own by default")
    add = parser.add_argument
    add("--measure", action="store_true", help="measure each pair at once, instead of storing it")
    add("-n", "--pairs", type=int, default=1, help="how many (default: 1)")
    add("--min-fidelity", type=float, default=0.8, metavar="F", help="default: 0.8")
    add("--deadline-ms", type=float, metavar="MS", help="default: 10000, or after the last period")
    add("--together", action="store_true", help="hand over all the stored pairs at once")
    add(
        "--use-within-ms",
        type=numbers.positive,
        metavar="MS",
        help="stored pairs stay at the fidelity for this long after their delivery",
    )
    add("--periods", type=numbers.count, metavar="N", help="a standing order: a set in each period")
    add("--period-ms", type=numbers.positive, metavar="MS", help="the length of those periods")
    add("--confidence", type=float, default=0.95, metavar="P", help="to admit it at; default: 0.95")
    add("--wait", action="store_true", help="if it is refused for now, go on until its deadline")
    add("--window", metavar="ID", help="use this window of `entlink reserve`")
    add("--id", help="lets a repeated command carry on with the order (default: random)")
    add("--take-over", action="store_true", help="with --id: the earlier command is surely gone")
    add("--quote", action="store_true", help="only ask what the link would answer")


def run(args: argparse.Namespace) -> int:
    if args.bases != DEFAULT_BASES and not args.measure:
        raise CommandError("--bases applies only with --measure")
    if args.take_over and args.id is None:
        raise CommandError("--take-over applies only with --id")
    if args.wait and args.quote:
        raise CommandError("--wait does not apply to --quote")
    terms = _terms(args)
    with pairs.connected(args) as client:
        try:
            return _order(client, terms, args)
        finally:
            if args.id is None:  # no later command could carry on with the order
                client.close()


def _terms(args: argparse.Namespace) -> Terms:
    if args.measure and (args.use_within_ms or args.periods):
        raise CommandError("--use-within-ms and --periods apply only to stored pairs")
    if bool(args.periods) != bool(args.period_ms):
        raise CommandError("a standing order needs both --periods and --period-ms")
    if args.periods:
        if args.periods > MAX_PAIRS:
            raise CommandError(f"--periods is at most {MAX_PAIRS}")
        return Terms.standing(
            *(args.pairs, args.min_fidelity, args.period_ms, args.periods),
            use_within_ms=args.use_within_ms,
            hold_ms=args.use_within_ms or 0.0,
            confidence=args.confidence,
            deadline_ms=args.deadline_ms,
        )
    deadline_ms = 10_000 if args.deadline_ms is None else args.deadline_ms
    asked = args.pairs, args.min_fidelity, deadline_ms, args.together
    holding = args.use_within_ms or 0.0, args.confidence, args.use_within_ms
    return Terms("measure" if args.measure else "keep", *asked, *holding)


def _placed(
    client: Client, peer: str, receiver: str, terms: Terms, args: argparse.Namespace
) -> BlockingOrder[Any]:
    client.session.lanes.are_used = False
    try:
        how = {"id": args.id, "wait": args.wait, "window": args.window}
        return client.create(peer, receiver, terms, bases=args.bases, **how)
    except HeldElsewhere as known:
        if args.take_over and terms.is_resumable and not known.status.attended:
            return client.resume(known.status.order)
        raise


def _order(client: Client, terms: Terms, args: argparse.Namespace) -> int:
    printer = Printer(as_json=args.json)
    peer, _, receiver = args.to.partition("/")
    if args.quote:
        quote = client.quote(peer, terms, window=args.window or "")
        printer.quote(quote, terms)
        return int(quote.reason is not None)
    receiver = receiver or client.credential.app
    try:
        order = _placed(client, peer, receiver, terms, args)
    except Refused as refusal:
        printer.quote(refusal.quote, terms, refusal.order, is_unsure=refusal.id_may_be_in_use)
        return 1
    except HeldElsewhere as known:
        could_take_over = terms.is_resumable and not (known.status.attended or args.take_over)
        hint = ". Here that is --take-over" * could_take_over
        printer.say("known", f"{known}{hint}", order=known.status.order, state=known.status.state)
        return int(known.status.state != "fulfilled")
    except Unanswered as failure:
        printer.say("unanswered", str(failure), order=failure.order, reason=failure.reason)
        return 1
    if order.resumed:
        printer.say("resumed", f"{order.name} was placed earlier", order=order.name)
    else:
        text = f"{order.name} acknowledged, with a chance of {order.chance:.4g}"
        text += " for each period" * bool(terms.periods)
        printer.say("acknowledged", text, order=order.name, chance=order.chance)
    try:
        return int(not printer.follow(client, order).fulfilled)
    finally:
        if args.id is None:
            order._abandon()
