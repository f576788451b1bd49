"""Loses and cuts datagrams with nftables, in a network namespace that holds only this run."""

import ctypes
import os
import subprocess

CLONE_NEWNET = 0x40000000


class Firewall:
    """Creating one moves this process, and the children that it starts, to a new namespace."""

    def __init__(self, background_loss: float):
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
            cause = os.strerror(ctypes.get_errno())
            raise SystemExit(f"--datagram-faults needs a network namespace of its own: {cause}")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        self._rules = {"background": [self._drop("meta l4proto udp", background_loss)]}
        self._apply()

    def drop(self, name: str, routes: list[tuple[int, int]], share: float) -> None:
        """Drop this share of the datagrams on each (source port, destination port)."""
        self._rules[name] = [self._drop(f"udp sport {a} udp dport {b}", share) for a, b in routes]
        self._apply()

    def lift(self, name: str) -> None:
        del self._rules[name]
        self._apply()

    @staticmethod
    def _drop(match: str, share: float) -> str:
        draw = f"numgen random mod 10000 < {round(share * 10000)}" if share < 1 else ""
        return f"{match} {draw} drop"

    def _apply(self) -> None:
        rules = "\n".join(rule for rules in self._rules.values() for rule in rules)
        script = (
            "table ip check\ndelete table ip check\n"
            f"table ip check {{\nchain in {{\ntype filter hook input priority 0\n{rules}\n}}\n}}\n"
        )
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
