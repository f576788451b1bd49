"""A warden's part in revoking tokens: it keeps what others tell it."""

import logging
from collections import deque
from collections.abc import Callable

import msgspec

from entlink.runtime.config import files, revocations, secret_marks
from entlink.runtime.config.board import Notices
from entlink.runtime.config.keyring import load_keyring
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.config.revocations import Notice
from entlink.runtime.errors import NetworkError
from entlink.runtime.parts import locks
from entlink.runtime.takeover.errands import Errand
from entlink.system.paths import exists, matching

_MAX_WAITING = 1024

log = logging.getLogger(__name__)


class Revocations:
    def __init__(self, layout: Layout, host: str, reload_nodes: Callable[[], object]) -> None:
        self._layout, self._host, self._reload_nodes = layout, host, reload_nodes
        self._saved: dict[str, frozenset[bytes]] = {}
        self._stamp = -1
        self._waiting = deque[tuple[bytes, Callable[[], None]]](maxlen=_MAX_WAITING)
        self._errand = Errand(0)

    def unpublished(self, network: Network) -> dict[str, list[bytes]]:
        """By node, the revoked tokens that this version still names, as after an outage of etcd."""
        self._read_if_new()
        self._saved = {
            node: left
            for node, digests in self._saved.items()
            if (named := secret_marks.named_for(network, node))
            and (left := frozenset(d for d in digests if secret_marks.mark(d) in named))
        }
        return {node: sorted(digests) for node, digests in self._saved.items()}

    def learn(self, network: Network, notices: Notices) -> None:
        """They must be here before any version that brings their node, so a standby keeps them."""
        self._read_if_new()
        for report in notices.reports.values():
            for node, digests in report.revoked.items():
                is_held = node in network.nodes and self._host in network.nodes[node].hosts
                if is_held and not self._saved.get(node, frozenset()).issuperset(digests):
                    self._keep(node, digests)

    def hear(self, data: bytes, confirm: Callable[[], None]) -> None:
        """Take a command's `Notice`, without waiting for the disk. It repeats an unanswered one."""
        self._waiting.append((data, confirm))
        self._errand.start_if_due(self._answer_waiting)

    def _answer_waiting(self) -> None:
        while self._waiting:
            data, confirm = self._waiting.popleft()
            try:
                if (notice := msgspec.msgpack.decode(data, type=Notice)).host == self._host:
                    self._keep(notice.node, notice.digests)
                    is_running = locks.is_running(self._layout, notice.node)  # It confirms itself.
                    if not (is_running or self._has_live_token(notice)):
                        confirm()
            except (OSError, NetworkError, msgspec.DecodeError) as error:
                log.error("cannot save a revocation: %s", error)

    def _has_live_token(self, notice: Notice) -> bool:
        if not (notice.app and exists(self._layout.secrets(notice.node))):
            return False
        held = load_keyring(self._layout, notice.node).token_digests.get(notice.app, ())
        return not revocations.load(self._layout, notice.node).issuperset(held)

    def _keep(self, node: str, digests: list[bytes] | tuple[bytes, ...]) -> None:
        if not revocations.load(self._layout, node).issuperset(digests):
            revocations.save(self._layout, node, digests)
            self._reload_nodes()

    def _read_if_new(self) -> None:
        if (stamp := files.stamp(self._layout.revoked)) != self._stamp:
            nodes = (path.name for path in matching(self._layout.revoked, "*"))
            self._saved = {node: revocations.load(self._layout, node) for node in nodes}
            self._stamp = stamp
