"""How one process can tell for sure that a client in another is gone, and not only cut off.

A client binds a socket to a random name, which the kernel frees when it closes or its process ends.
Its *lifeline* is the machine, boot and network namespace in which that can be tested, the name, and
the user among whose `births` the name is noted. Only Linux has such names.
"""

import os
import re
import secrets
import socket
import sys
from contextlib import suppress
from hashlib import sha256
from pathlib import Path
from weakref import WeakSet

from entlink.system import births

MAY_BE_CLONED = "ENTLINK_MAY_BE_CLONED"
"""With this variable, a lifeline names no user, and so never proves a death.

That is the only safe answer on a machine whose memory is cloned. It is off because a restarted
program must then call `resume`. See journal/bugs/clone-takes-live-holders-order.md.
"""
_FORM = re.compile(r"([0-9a-f]*)\.([0-9a-f]+)\.([0-9]+)\.([0-9a-f]{16})\.?([0-9]*)")
_lifelines: WeakSet["Lifeline"] = WeakSet()


class Lifeline:
    def __init__(self) -> None:
        self.text = ""
        """Empty if this system can give none."""
        self._socket: socket.socket | None = None
        with suppress(OSError):
            place, name = _place(), secrets.token_hex(births.NAME_BYTES)
            self._socket = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
            self._socket.bind(_address(name))
            self._socket.shutdown(socket.SHUT_RD)
            births.note(bytes.fromhex(name))
            user = [] if os.environ.get(MAY_BE_CLONED) else [str(os.geteuid())]
            self.text = ".".join([*place, name, *user])
            _lifelines.add(self)

    def cut(self) -> None:
        if self._socket:
            self._socket.close()

    __del__ = cut


def is_alive(lifeline: str) -> bool | None:
    """Whether the client with this lifeline runs. The answer is None if that cannot be told here.

    A free name proves a death only on the very machine that had it. A clone can share every name
    and number of its original, but knows nothing of the clients that have started there since.
    A reboot proves nothing, as the first boot of a copied disk looks the same.
    """
    if (match := _FORM.fullmatch(lifeline)) is None:
        return None
    machine, boot, namespace, name, user = match.groups()
    try:
        if _is_bound(name):
            return True
        here = _place()
    except OSError:
        return None
    is_in_sight = (machine, boot, namespace) == here
    is_gone = is_in_sight and user and births.is_noted(bytes.fromhex(name), int(user))
    return False if is_gone else None


def _is_bound(name: str) -> bool:
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as probe:
        try:
            probe.connect(_address(name))
        except ConnectionRefusedError:
            return False
    return True


def _address(name: str) -> str:
    return f"\0entlink/{name}"


def _place() -> tuple[str, str, str]:
    """Raises OSError where there is no telling."""
    if sys.platform != "linux":
        raise OSError("no abstract sockets")
    return *_machine_and_boot(), str(Path("/proc/thread-self/ns/net").stat().st_ino)


def _machine_and_boot() -> tuple[str, str]:
    """These are read afresh each time, as a clone gets its own name while its processes run."""
    boot_id, host = Path("/proc/sys/kernel/random/boot_id").read_text(), socket.gethostname()
    with suppress(OSError):
        if machine_id := Path("/etc/machine-id").read_text().strip():
            return _digest(f"{machine_id} {host}"), _digest(boot_id)
    return "", _digest(f"{boot_id} {host}")


def _digest(text: str) -> str:
    return sha256(f"entlink {text}".encode()).hexdigest()[:12]


def _cut_all() -> None:
    """A forked child is not the client, and must not keep it alive."""
    for lifeline in _lifelines:
        lifeline.cut()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_cut_all)
