"""The client library's programs, on a virtual cluster's clock and connections."""

from entlink import EntlinkError
from entlink.client.calls import base, programs, waiting
from entlink.client.session import Session
from entlink.model.time import MS, NEVER


def use_clock_of(cluster, monkeypatch):
    for module in base, programs, waiting:
        monkeypatch.setattr(module, "now_ns", lambda: cluster.loop.now)


class Call:
    """One program. `filled` is what its block returned, and `error` is what leaving it raised."""

    def __init__(self, client, fill):
        program = programs.BaseProgram(client, None)._open()
        self.filled, self.error, self.is_over = fill(program), None, False
        self._client, self._steps = client, program._steps()
        self._step()

    def cancel(self):
        if not self.is_over:
            self._steps.close()
            self.error, self.is_over = GeneratorExit(), True
            self._client.flush()

    def _step(self):
        if self.is_over:
            return
        loop = self._client.cluster.loop
        try:
            subject, until = next(self._steps)
        except StopIteration:
            self.is_over = True
        except EntlinkError as error:
            self.error, self.is_over = error, True
        else:
            self._client._waiters[subject] = [lambda: loop.call_in(0, self._step)]
            loop.call_at(until, self._step)
        self._client.flush()


class VirtualClient(base.BaseClient):
    def __init__(self, cluster, node, name, app="app"):
        super().__init__(None, 30, None)
        self.cluster, self._node = cluster, node
        self._session = Session(cluster.app(node, app).credential, name)
        self._dial()

    def run(self, fill):
        call = Call(self, fill)
        self.cluster.run_until(lambda: call.is_over)
        return call

    def cut(self, for_ns, noticed_by_node_ns=0):
        if self._stream:
            self._stream.sever((for_ns, noticed_by_node_ns))

    def flush(self):
        while event := self.session.next_event():
            self._dispatch(event)
        if self._stream and (data := self.session.data_to_send()):
            self._stream.write(self, data)
        if self.cluster.loop.now < (due_at := self.session.outbox.due_at) < NEVER:
            self.cluster.loop.call_at(due_at, self._send_what_is_due)

    def _send_what_is_due(self):
        self._act(lambda: self.session.advance(self.cluster.loop.now))

    def stream_data(self, _, data):
        self.session.data_received(data, self.cluster.loop.now)
        self.flush()

    def stream_closed(self, stream):
        if stream is self._stream:
            self._stream = None
            self.session.connection_lost(self.cluster.loop.now)
            if not self.session.is_done:
                self.cluster.loop.call_in(MS, self._dial)

    def _dial(self):
        self._stream = self.cluster.nodes[self._node].accept(self)
        self._act(lambda: self.session.connection_made(self.cluster.loop.now))

    def _act(self, action):
        action()
        self.flush()
