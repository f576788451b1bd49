"""How one process can tell for sure that a client in another is gone, and not only cut off.

A client binds a socket to a random name, which the kernel frees when it closes or its process ends.
Its *lifeline* is that name, with the machine, boot and network namespace in which it can be tested.
Only Linux has such names.
"""

import functools
import os
import re
import secrets
import socket
import sys
from contextlib import suppress
from hashlib import sha256
from pathlib import Path
from weakref import WeakSet

_FORM = re.compile(r"([0-9a-f]*)\.([0-9a-f]+)\.([0-9]+)\.([0-9a-f]{16})")
_lifelines: WeakSet["Lifeline"] = WeakSet()


class Lifeline:
    def __init__(self) -> None:
        self.text = ""
        """Empty if this system can give none."""
        self._socket: socket.socket | None = None
        with suppress(OSError):
            place, name = _place(), secrets.token_hex(8)
            self._socket = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
            self._socket.bind(_address(name))
            self._socket.shutdown(socket.SHUT_RD)
            self.text = ".".join([*place, name])
            _lifelines.add(self)

    def cut(self) -> None:
        if self._socket:
            self._socket.close()

    __del__ = cut


def is_alive(lifeline: str) -> bool | None:
    """None if that cannot be told from here."""
    if (match := _FORM.fullmatch(lifeline)) is None:
        return None
    machine, boot, namespace, name = match.groups()
    try:
        this_machine, this_boot, this_namespace = _place()
        if boot != this_boot:
            return False if machine and machine == this_machine else None
        if namespace != this_namespace:
            return None
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as probe:
            probe.connect(_address(name))
    except ConnectionRefusedError:
        return False
    except OSError:
        return None
    return True


def _address(name: str) -> str:
    return f"\0entlink/{name}"


def _place() -> tuple[str, str, str]:
    """Raises OSError where there is no telling."""
    if sys.platform != "linux":
        raise OSError("no abstract sockets")
    return *_machine_and_boot(), str(Path("/proc/thread-self/ns/net").stat().st_ino)


@functools.cache
def _machine_and_boot() -> tuple[str, str]:
    machine, boot = "", _digest(Path("/proc/sys/kernel/random/boot_id").read_text())
    with suppress(OSError):
        if machine_id := Path("/etc/machine-id").read_text().strip():
            machine = _digest(f"{machine_id} {socket.gethostname()}")
    return machine, boot


def _digest(text: str) -> str:
    return sha256(f"entlink {text}".encode()).hexdigest()[:12]


def _cut_all() -> None:
    """A forked child is not the client, and must not keep it alive."""
    for lifeline in _lifelines:
        lifeline.cut()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_cut_all)
