"""A recorder's process. Its work runs on a thread of its own, so that no store delays a stop."""

import asyncio
import asyncio.sslproto
import os
import socket
from threading import Thread

from entlink.model.time import NEVER
from entlink.runtime.config.addresses import Endpoint, family_of, listening_address
from entlink.runtime.config.layout import Layout
from entlink.runtime.errors import NetworkError
from entlink.runtime.io.tls import MAX_RECORD_BYTES
from entlink.runtime.parts import control
from entlink.runtime.parts.desk import DeskAnswer
from entlink.runtime.parts.part import CoreHost
from entlink.runtime.recorder.lines import in_words
from entlink.runtime.recorder.port import Port
from entlink.runtime.recorder.service import Service
from entlink.runtime.recorder.settings import Settings, read_settings


class RecorderHost(CoreHost):
    udp = None

    def __init__(self, layout: Layout, name: str, *, is_crowded: bool) -> None:
        self._layout = layout
        self._settings = read_settings(layout, name)
        asyncio.sslproto.SSLProtocol.max_size = MAX_RECORD_BYTES  # or each node costs 256 kB
        self._service = Service(self._settings, is_crowded=is_crowded)
        self._news = asyncio.Queue[tuple[Settings, socket.socket | None]]()
        self._news.put_nowait((self._settings, _listen(self._settings.entry)))
        self._failure: BaseException | None = None
        self._events = asyncio.new_event_loop()
        Thread(target=self._run, name="recorder", daemon=True).start()

    def turn(self) -> int:
        if self._failure:
            raise self._failure
        return NEVER

    def reload(self) -> None:
        old, new = self._settings, read_settings(self._layout, self._settings.name, self._settings)
        has_moved = listening_address(new.entry) != listening_address(old.entry)
        listening, self._settings = _listen(new.entry) if has_moved else None, new
        self._events.call_soon_threadsafe(self._news.put_nowait, (new, listening))

    def report(self) -> DeskAnswer:
        trouble = self._service.keeper.stuck or self._service.keeper.failure
        return DeskAnswer(notes=[str(trouble)] if trouble else [])

    def new_trouble(self) -> str | None:
        """No start or reload fails for a store."""
        return None

    def stop(self) -> None:
        """Whatever it has confirmed is on disk, and the nodes keep the rest."""
        self._service.end()

    abandon = stop

    def _run(self) -> None:
        try:
            self._events.run_until_complete(self._serve())
        except BaseException as error:
            while isinstance(error, BaseExceptionGroup):
                error = error.exceptions[0]
            self._failure = error
            os.kill(os.getpid(), control.READ_SCHEDULE)  # It is harmless, and a turn follows.

    async def _serve(self) -> None:
        port, serving = Port(self._service), None
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._service.run())
            while True:
                settings, listening = await self._news.get()
                self._service.configure(settings)
                port.configure()
                if listening:
                    if serving:
                        serving.cancel()
                    serving = tasks.create_task(port.serve(tasks, listening))


def _listen(at: Endpoint) -> socket.socket:
    try:
        listening = socket.create_server(listening_address(at), family=family_of(at.host))
    except OSError as error:
        raise NetworkError(f"cannot listen on {at.host}:{at.port}: {in_words(error)}") from None
    listening.setblocking(False)
    return listening
