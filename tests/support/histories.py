"""Hand-made records for testing the audit: a faultless run on the link a:b, to be spoiled."""

from msgspec import structs

from entlink.lab.audit import records as r
from entlink.lab.audit.check import audit
from entlink.lab.audit.evidence.links import MS, SECOND, LinkPhysics

LINK = LinkPhysics(
    qubits=20, emitters=20, attempt_hz=100_000, success_prob=1e-4, fidelity=0.98, decay_ms=500
)
PREFIX = "a:b/00000001-00000000000000aa/"
NEXT_PREFIX = "a:b/00000002-00000000000000bb/"
SENSING = r.Asked("keep", 2, 0.9, 200, together=True, hold_ms=5)
KEY = r.Asked("measure", 40, 0.9, 60_000)
END = 100 * SECOND


class Run:
    """The application `x` at a orders from `x` at b. The run lasts from 0 to `END`."""

    def __init__(self):
        self.history = []
        self.truth = []
        self.faults = []
        self.links = {"a:b": LINK}
        self.closed = True
        self._orders = 0
        self._seq = 0

    def submit(self, t, terms, chance=0.99):
        """An order that is acknowledged 1 ms later, unless `chance` is None."""
        self._orders += 1
        name = f"a/x/{self._orders}"
        self.history.append(r.Submitted(t, "a", "x", name, "b", "x", terms))
        if chance is not None:
            self.history.append(r.Acknowledged(t + MS, "a", "x", name, chance))
            self.history.append(r.Incoming(t + MS, "b", "x", name, terms))
        return name

    def end(self, t, name, state="fulfilled", reason=None):
        self.history += [r.Outcome(t, node, "x", name, state, reason) for node in "ab"]

    def store(self, t, name, count, prefix=PREFIX):
        """Pairs born in the 10 ms before `t`, delivered then, and released 5 ms later."""
        seqs = self._next_seqs(count)
        born = [t - 10 * MS + i for i in range(count)]
        bells = bytes(seq % 4 for seq in seqs)
        self.truth += map(r.Born, born, [prefix] * count, seqs, bells)
        for node in "ab":
            self.history.append(r.Stored(t, node, "x", name, prefix, seqs, bells, [0.95] * count))
            self.truth.append(r.HalvesEnded(t + 5 * MS, "a:b", node, born, True))

    def measure(self, t, name, count, prefix=PREFIX, lost_at=None):
        seqs = self._next_seqs(count)
        bells, *ends = (bytes(seq // k % n for seq in seqs) for k, n in COLUMN_PATTERNS)
        self.truth.append(r.MeasuredBatch(t - 100 * MS, t - MS, prefix, seqs, bells, *ends))
        for node, readings in (("a", ends[:2]), ("b", ends[2:])):
            about = t, node, "x", name
            if node == lost_at:
                self.history.append(r.Lost(*about, prefix, seqs, bells))
            else:
                self.history.append(r.Measured(*about, prefix, seqs, bells, *readings))
        return seqs

    def sensing_order(self, t=SECOND, chance=0.99):
        """Pairs at +50 ms, and the outcome at +51 ms."""
        name = self.submit(t, SENSING, chance)
        self.store(t + 50 * MS, name, 2)
        self.end(t + 51 * MS, name)
        return name

    def failed_order(self, t=SECOND, chance=0.99, reason="deadline"):
        name = self.submit(t, SENSING, chance)
        self.end(t + 195 * MS, name, "failed", reason)
        return name

    def key_order(self, t=SECOND):
        """Two batches of 20, a second apart."""
        name = self.submit(t, KEY)
        self.measure(t + SECOND, name, 20)
        self.measure(t + 2 * SECOND, name, 20)
        self.end(t + 2 * SECOND + MS, name)
        return name

    def find(self, kind, node=None):
        """The last record of a kind."""
        found = [x for x in self.history + self.truth if type(x) is kind]
        return [x for x in found if node is None or x.node == node][-1]

    def change(self, kind, at=None, **fields):
        self.swap(old := self.find(kind, at), structs.replace(old, **fields))

    def drop(self, kind, at=None):
        self.swap(self.find(kind, at))

    def swap(self, old, *new):
        for records in (self.history, self.truth):
            for i, record in enumerate(records):
                if record is old:
                    records[i : i + 1] = new
                    return

    def fault(self, action, target, from_s, until_s, value=0):
        spell = int(from_s * SECOND), int(until_s * SECOND)
        self.faults.append(r.Fault(*spell, action, target, value))

    def records(self):
        header = r.Header(r.VERSION, "host")
        closing = [r.Closed(END, "a:b")] if self.closed else []
        history = [header, r.RunStarted(0), r.RunEnded(END), *self.history]
        return history, [header, *self.truth, *closing]

    def audit(self):
        return audit(*self.records(), self.links, self.faults)

    def found(self):
        """The kinds of violation and of doubt, the latter with a question mark."""
        report = self.audit()
        return {v.kind.value for v in report.violations} | {f"{d}?" for d in report.unverified}

    def _next_seqs(self, count):
        self._seq += count
        return list(range(self._seq - count + 1, self._seq + 1))


COLUMN_PATTERNS = (1, 4), (1, 2), (2, 2), (3, 2), (5, 2)
"""Bell labels, then each end's bases and bits: all different, so that no mix-up goes unseen."""
