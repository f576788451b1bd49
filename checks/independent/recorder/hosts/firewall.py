"""Cuts hosts and members of etcd off, with nftables in a network namespace of the check's own.

On loopback all connections come from one address, so each machine's processes have their own group.
"""

import os
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager

_INSIDE = "LOST_HOSTS_NAMESPACE"
_FIRST_GROUP = 61000


def is_available() -> bool:
    """The machine's own network is never touched."""
    if _INSIDE not in os.environ:
        return False
    return _run("ip", "netns", "identify").strip() == os.environ[_INSIDE] != ""


def run_again_inside() -> int:
    name = f"entlink-{os.getpid()}"
    _run("ip", "netns", "add", name)
    try:
        _run("ip", "-n", name, "link", "set", "lo", "up")
        words = "ip", "netns", "exec", name, sys.executable, *sys.orig_argv[1:]
        return subprocess.run(words, env=os.environ | {_INSIDE: name}).returncode
    finally:
        _run("ip", "netns", "delete", name)


class Firewall:
    def __init__(self, machines: list[str]):
        self.can_cut = is_available()
        self._groups = {name: group for group, name in enumerate(machines, _FIRST_GROUP)}

    @contextmanager
    def starting(self, machine: str) -> Iterator[None]:
        """The processes that start meanwhile belong to this machine."""
        own = os.getgid()
        os.setgid(self._groups[machine] if self.can_cut else own)
        try:
            yield
        finally:
            os.setgid(own)

    def sent_by(self, machine: str) -> str:
        return f"meta skgid {self._groups[machine]}"

    def cut(self, machine: str, matches: list[str]) -> None:
        """Packets are dropped as they arrive, so their sender sees no error."""
        marks = "".join(f"{match} meta mark set 1;" for match in matches)
        chains = (
            f"chain sent {{ type filter hook output priority 0; {marks} }};"
            "chain arrived { type filter hook input priority 0; meta mark 1 drop; };"
        )
        self._change(f"table ip cut{self._groups[machine]} {{ {chains} }}")

    def mend(self, machine: str) -> None:
        self._change(f"delete table ip cut{self._groups[machine]}")

    def _change(self, rules: str) -> None:
        if not self.can_cut:
            raise SystemExit("this fault needs --cuts")
        _run("nft", rules)


def _run(*words: str) -> str:
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout
