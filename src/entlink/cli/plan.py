"""Say what a link would fulfil of some traffic, and how many qubits it needs for a target.

entlink plan links.csv --rate 8 --pairs 8 --together --min-fidelity 0.9 --deadline-ms 200
entlink plan metro/ --link n0001:n0002 --delays run/

Exits with 0 if some number of qubits reaches the target, and 1 if none does. docs/planning.md says
how far to trust it.
"""

import argparse
from collections.abc import Sequence
from pathlib import Path

import msgspec

from entlink.cli import numbers
from entlink.cli.delays import add_delays, timing_of
from entlink.cli.errors import CommandError
from entlink.lab.scenario import Link, Order, Scenario, ScenarioError, read_links, read_scenario
from entlink.lab.virtual import forecast
from entlink.lab.virtual.forecast import Forecast
from entlink.model.names import ends_of, link_name
from entlink.model.orders import Mode, Terms

_USUALLY_QUEUED = 0.02
_TERMS = {
    "measure": False,
    "pairs": 1,
    "min_fidelity": 0.8,
    "deadline_ms": 10_000.0,
    "together": False,
    "hold_ms": 0.0,
    "use_within_ms": None,
}
"""With the defaults of `entlink order`."""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("source", type=Path, metavar="LINKS_CSV|FOLDER", help="links, or a scenario with orders")
    add("--link", metavar="A:B", help="which link, if there are several")
    add("--target", type=numbers.share, default=0.99, metavar="P", help="default: 0.99")
    add_delays(parser)
    add(
        "--orders",
        type=numbers.count,
        metavar="N",
        help=f"to play for each number of qubits (default: {forecast.ORDERS})",
    )
    add("--seed", type=int, default=1, metavar="N", help="default: 1")
    add = parser.add_argument_group("the traffic, with a LINKS_CSV").add_argument
    add("--rate", type=numbers.positive, metavar="R", help="orders a second, at random times")
    add("--measure", action="store_true", default=None, help="measured pairs, not stored ones")
    add("-n", "--pairs", type=numbers.count, metavar="N", help="in each order (default: 1)")
    add("--min-fidelity", type=float, metavar="F", help="default: 0.8")
    add("--deadline-ms", type=numbers.positive, metavar="MS", help="default: 10000")
    add("--together", action="store_true", default=None, help="all of an order's pairs at once")
    add("--hold-ms", type=numbers.not_negative, metavar="MS", help="until a qubit is released")
    add("--use-within-ms", type=numbers.positive, metavar="MS", help="as in `entlink order`")


def run(args: argparse.Namespace) -> int:
    try:
        runs = _runs(args)
    except ScenarioError as error:
        raise CommandError(str(error)) from error
    (link,), orders = runs[0].links, runs[0].orders
    fewest = min(order.pairs if order.together else 1 for order in orders)
    with forecast.forecaster(runs, timing_of(args), args.seed) as play:
        given = play(link)
        print(f"{link.name} fulfils {_share(given)} of {given.orders:,} orders.")
        for line in _setbacks(given):
            print(f"  {line}")
        print("\nQUBITS  EMITTERS  FULFILLED", flush=True)
        tries = [_shown(given)]
        tries += map(_shown, forecast.search_qubits(play, given, args.target, fewest))
    return _conclude(sorted(tries, key=lambda each: each.link.qubits), args)


def _conclude(tries: list[Forecast], args: argparse.Namespace) -> int:
    target = f"{100 * args.target:g}%"
    least = next((each for each in tries if each.share >= args.target), None)
    if least is None:
        print(f"\nNo number of qubits up to {tries[-1].link.qubits} reaches {target}. With those:")
        print(*(f"  {line}" for line in _setbacks(tries[-1])), sep="\n")
        return 1
    print(f"\nFor {target} it needs {numbers.counted(qubit=least.link.qubits)} at each end.")
    if close := [each.link.qubits for each in tries if abs(each.share - args.target) < each.margin]:
        print(f"With {', '.join(map(str, close))} it is too close to be sure: play more --orders.")
    if least.queued > _USUALLY_QUEUED * least.orders:
        print(
            f"{least.queued / least.orders:.0%} of the orders were still open when the traffic "
            "ended. The queue may be growing: play more --orders."
        )
    return 0


def _runs(args: argparse.Namespace) -> list[Scenario]:
    given = {
        name: value for name in ("rate", *_TERMS) if (value := getattr(args, name)) is not None
    }
    if args.source.is_dir():
        if given:
            option = next(iter(given)).replace("_", "-")
            raise CommandError(f"--{option} needs a links.csv: a scenario has its own orders")
        scenario = read_scenario(args.source, virtual=True)
        link = _chosen(scenario.links, args)
        if runs := forecast.recorded_traffic(scenario, link, args.orders or forecast.ORDERS):
            return runs
        raise CommandError(f"{args.source} has no orders on {link.name}")
    link = _chosen(read_links(args.source), args)
    if args.rate is None:
        raise CommandError("give --rate and an order's terms, or a scenario's folder")
    asked = argparse.Namespace(**_TERMS | given)
    mode: Mode = "measure" if asked.measure else "keep"
    if asked.measure and (stored := given.keys() & {"together", "hold_ms", "use_within_ms"}):
        raise CommandError(f"--{min(stored).replace('_', '-')} applies only to stored pairs")
    hold_ms = given.get("hold_ms", asked.use_within_ms or 0.0)
    terms = asked.pairs, asked.min_fidelity, asked.deadline_ms, asked.together, hold_ms
    order = Order(0, "app", link.a, link.b, mode, *terms, asked.use_within_ms)
    try:
        objection = msgspec.convert(msgspec.to_builtins(order.terms), Terms).objection
    except msgspec.ValidationError as error:
        objection = str(error)
    if objection:
        raise CommandError(f"no such order can be placed: {objection}")
    count = args.orders or min(max(forecast.MAX_PAIRS // order.pairs, 1), forecast.ORDERS)
    return forecast.steady_traffic(link, order, args.rate, count, args.seed)


def _chosen(links: Sequence[Link], args: argparse.Namespace) -> Link:
    if args.link is None and len(links) > 1:
        raise CommandError(f"{args.source} has {len(links):,} links: choose one with --link")
    for link in links:
        if args.link is None or link.name == link_name(*ends_of(args.link)):
            return link
    raise CommandError(f"{args.source} has no link {args.link!r}")


def _share(found: Forecast) -> str:
    return f"{found.share:.1%} ± {100 * found.margin:.1f}"


def _shown(found: Forecast) -> Forecast:
    print(f"{found.link.qubits:6}  {found.link.emitters:8}  {_share(found):>12}", flush=True)
    return found


def _setbacks(found: Forecast) -> list[str]:
    return [
        f"{count / found.orders:5.1%} {outcome}: {reason}" + (f" (cause: {cause})" if cause else "")
        for (outcome, reason, cause), count in found.setbacks.most_common()
    ]
