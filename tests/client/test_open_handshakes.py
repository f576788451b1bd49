"""A TLS handshake delays an outcome if the loop's timers leave it no lull. It is a known issue."""

import asyncio
import ssl
import threading

import pytest

from entlink.client import dialling, timer
from entlink.model.time import MS, NEVER
from tests.client.test_line import CERTIFICATE, HOST, line_to_an_echo
from tests.support.defects import wrap


@pytest.mark.xfail(reason="a handshake is one blocking call", raises=AssertionError, strict=True)
def test_a_handshake_of_4_ms_delays_no_timer_that_is_due_every_millisecond(monkeypatch):
    now, delays, loops_thread = 0, [], threading.current_thread()

    def shake_hands(original, tls):
        nonlocal now
        original(tls)
        if not tls.server_side and threading.current_thread() is loops_thread:
            now += 4 * MS

    async def main():
        nonlocal now
        timers = timer.timers_of(asyncio.get_running_loop())
        timers.handshake_ns, timers.set_alarm = 4 * MS, lambda _: None
        async with line_to_an_echo(0, is_secure=True) as line:
            securing = asyncio.create_task(line.secure(dialling.tls_context(CERTIFICATE), HOST))
            while not securing.done():
                timers.set(print, due := now + MS)
                await asyncio.sleep(0)
                now = max(now, due)
                delays.append(now - due)
                timers.set(print, NEVER)
                timers.ring_overdue(now)
            await securing

    monkeypatch.setattr(timer, "now_ns", lambda: now)
    wrap(monkeypatch, ssl.SSLObject, "do_handshake", shake_hands)
    asyncio.run(main())
    assert max(delays) <= timer.MAY_RING_LATE_NS
