"""What can go wrong in setting up and running a network."""

from collections.abc import Sequence

MAX_PROBLEMS_LISTED = 50


class NetworkError(Exception):
    """A network cannot be made, read, changed or run. The message tells the operator why."""


class PartFailed(NetworkError):
    """One part cannot start or reload. The others run on."""


class LauncherEnded(NetworkError):
    """The process that runs a machine's parts is gone, and they with it."""


class NotReady(NetworkError):
    """Some links did not come into service in time."""


def listed(problems: list[str]) -> str:
    """One message for all that is wrong with a file."""
    if len(problems) == 1:
        return problems[0]
    some = f"; the first {MAX_PROBLEMS_LISTED}" if len(problems) > MAX_PROBLEMS_LISTED else ""
    return "\n  ".join([f"{len(problems):,} problems{some}:", *problems[:MAX_PROBLEMS_LISTED]])


def first_of(names: Sequence[str], most: int, ending: str = "") -> str:
    """Names so many, and counts the rest. The `ending` follows that count."""
    more = f" and {len(names) - most:,} more{ending}" if len(names) > most else ""
    return ", ".join(names[:most]) + more
