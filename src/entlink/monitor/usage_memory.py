"""Remembers when each link's records began, as two ends that have lost their disks begin anew."""

from contextlib import suppress

from entlink.monitor.usage import LinkUsage
from entlink.runtime.config import files
from entlink.runtime.config.layout import Layout
from entlink.system.paths import exists


class _Beginnings(files.Versioned):
    links: dict[str, int]
    """The earliest beginning that each link has ever reported, in seconds since 1970."""


def compare_with_earlier_answers(layout: Layout, usages: list[LinkUsage]) -> None:
    path = layout.usage_beginnings
    known = files.read(path, _Beginnings).links if exists(path) else {}
    earliest = dict(known)
    for usage in usages:
        if (began_s := usage.began_s) is not None:
            usage.first_began_s = earliest[usage.link] = min(
                began_s, known.get(usage.link, began_s)
            )
    if earliest != known:
        with suppress(OSError):  # A folder that is full or read-only still gives its bills.
            files.write(path, files.encode(_Beginnings(earliest)), files.PUBLIC)
