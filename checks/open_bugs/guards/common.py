"""Shared set-up: a small network of real processes, and a client that speaks the JSON protocol.

Each script exits 1 if its bug showed, 0 if the system kept its promise, and 2 if the set-up failed.
`--control` leaves the trigger out.
"""

import atexit
import itertools
import json
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

sys.dont_write_bytecode = True
ENTLINK = str(Path(sys.executable).with_name("entlink"))
CONTROL = "--control" in sys.argv
PORTS = range(27000, 27980, 10)
LINK = dict(
    qubits=20,
    emitters=20,
    km=10,
    attempt_hz=100000,
    success_prob=0.0001,
    fidelity=0.97,
    decay_ms=2000,
)  # 200 pairs a second


class SetupFailed(Exception):
    pass


def need(condition, what):
    if not condition:
        raise SetupFailed(what)
    return condition


def verdict(showed, got, expected):
    print(f"got:      {got}\nexpected: {expected}\n{'BUG' if showed else 'as promised'}")
    return 1 if showed else 0


def main(body):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        code = body()
    except Exception:
        traceback.print_exc()
        code = 2
    sys.exit(code)


def now():
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


def until(test, timeout_s, every_s=0.02):
    end = time.monotonic() + timeout_s
    while not (found := test()) and time.monotonic() < end:
        time.sleep(every_s)
    return found


def free_ports():
    """The first of ten ports that are free for TCP and UDP. A lock file keeps other scripts off."""
    import fcntl

    for base in random.sample(PORTS, len(PORTS)):
        lock = open(Path(tempfile.gettempdir()) / f"entlink-ports-{base}.lock", "w")
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            for port, kind in itertools.product(
                range(base, base + 10), (socket.SOCK_STREAM, socket.SOCK_DGRAM)
            ):
                with socket.socket(socket.AF_INET, kind) as probe:
                    probe.bind(("127.0.0.1", port))
        except OSError:
            lock.close()
            continue
        return base, lock
    raise SetupFailed("no free ports")


class Net:
    """`entlink init`, then one `entlink node` or `entlink station` process for each part."""

    def __init__(self, links=None, apps=("alice", "bob", "eve"), options=(), start=True):
        self.links = links or {"a:b": {}}
        self.home = Path(tempfile.mkdtemp(prefix="entlink-"))
        self.dir = self.home / "network"
        self.processes, self.runs = {}, {}
        self.base, self._lock = free_ports()
        atexit.register(self.close)
        apps = [word for app in apps for word in ("--app", app)]
        self.cli("init", self.csv(), "--base-port", str(self.base), *apps, *options)
        self.nodes = list(self.settings()["nodes"])
        self.stations = list(self.settings()["stations"])
        if start:
            self.start_all()

    def csv(self):
        rows = [dict(zip("ab", name.split(":"))) | LINK | more for name, more in self.links.items()]
        columns = list(dict.fromkeys(key for row in rows for key in row))
        lines = [
            ",".join(columns),
            *(",".join(str(row.get(c, "")) for c in columns) for row in rows),
        ]
        (self.home / "links.csv").write_text("\n".join(lines) + "\n")
        return str(self.home / "links.csv")

    def recalibrate(self, link, **values):
        """As an operator does: edit links.csv, and `entlink apply` it."""
        self.links[link] = self.links[link] | values
        return self.cli("apply", self.csv(), "--yes")

    def settings(self):
        return json.loads((self.dir / "network.json").read_text())

    def cli(self, *words, check=True, timeout_s=60):
        env = os.environ | {"ENTLINK_DIR": str(self.dir)}
        done = subprocess.run(
            [ENTLINK, *words],
            env=env,
            cwd=self.home,
            text=True,
            capture_output=True,
            timeout=timeout_s,
        )
        need(not check or done.returncode == 0, f"entlink {words}: {done.stdout}{done.stderr}")
        return done

    def spawn(self, name, *words):
        self.runs[name] = self.runs.get(name, 0) + 1
        with open(self.home / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                [ENTLINK, *words],
                env=os.environ | {"ENTLINK_DIR": str(self.dir)},
                cwd=self.home,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def start(self, part):
        self.spawn(part, "station" if part.startswith("station.") else "node", part)

    def restart(self, part, number=signal.SIGTERM):
        """Returns once it takes connections."""
        if self.alive(part):
            self.stop(part, number)
        starts = self.log(part).count('"started"')
        self.start(part)
        need(until(lambda: self.log(part).count('"started"') > starts, 20), f"{part} did not start")

    def start_all(self):
        for part in self.stations + self.nodes:
            self.start(part)
        need(
            self.serving(30),
            f"the network did not start: {[self.death(p) for p in self.processes]}",
        )

    def supervised(self):
        """In place of `start_all`: the `Supervisor` of docs/operations.md, which can inject faults."""
        from entlink.runtime.config.layout import Layout
        from entlink.runtime.supervisor import Supervisor

        stderr = os.dup(2)
        with open(self.home / "supervisor.log", "a") as log:
            os.dup2(log.fileno(), 2)
            try:
                supervisor = Supervisor(Layout(self.dir))
            finally:
                os.dup2(stderr, 2)
        atexit.register(supervisor.close)
        supervisor.wait_ready()
        return supervisor

    def turn_noisy(self, supervisor, link, loss):
        """Returns once the link's lead has noticed."""
        from entlink.runtime.faults import Fault
        from entlink.runtime.linux import now_ns

        supervisor.set_faults([Fault(0, "noisy", link, for_s=3600, value=loss)], start_ns=now_ns())
        with Client(self, link.partition(":")[0], "operator") as client:
            is_noisy = until(
                lambda: client.ask("get_links")["links"][0]["state"] == "noisy", 60, 0.2
            )
        need(is_noisy, "the link did not turn noisy")

    def serving(self, timeout_s, nodes=None):
        """Whether all links of these nodes serve by then."""

        def test():
            try:
                for node in nodes or self.nodes:
                    with Client(self, node, "operator") as client:
                        answer = client.ask("get_links", timeout_s=1)
                    if not answer or any(
                        l["state"] in ("down", "catching_up") for l in answer["links"]
                    ):
                        return False
            except (OSError, SetupFailed):
                return False
            return True

        return until(test, timeout_s, 0.1)

    def alive(self, part):
        return self.processes[part].poll() is None

    def dead(self):
        return [part for part in self.processes if not self.alive(part)]

    def kill(self, part, number=signal.SIGKILL):
        self.processes[part].send_signal(number)

    def stop(self, part, number=signal.SIGTERM):
        self.kill(part, number)
        self.processes[part].wait(20)

    def log(self, part):
        return (self.home / f"{part}.log").read_text()

    def death(self, part):
        """The last exception in its log, and where it was raised."""
        lines = [line for line in self.log(part).splitlines() if not line.startswith("{")]
        places = [line.strip() for line in lines if line.strip().startswith("File ")]
        place = places[-1].rpartition("entlink/")[2].replace('", line ', ":") if places else ""
        return f"{lines[-1]} ({place})" if lines else ""

    def crashes(self, part, starts=3, watch_s=4):
        """Start a part again whenever it dies, as `up` or systemd would. Returns each death."""
        deaths = []
        while until(lambda: not self.alive(part), watch_s):
            deaths.append(self.death(part))
            if len(deaths) >= starts:
                break
            self.start(part)
        return deaths

    def rss_mb(self, part, field="VmRSS"):
        status = Path(f"/proc/{self.processes[part].pid}/status").read_text()
        return int(status.partition(field + ":")[2].split()[0]) / 1024

    def credential(self, node, app):
        return json.loads((self.dir / "credentials" / node / f"{app}.json").read_text())

    def close(self):
        for process in self.processes.values():
            if process.poll() is None:
                process.kill()
            process.wait()
        self._lock.close()
        shutil.rmtree(self.home, ignore_errors=True)


def keep(pairs=1, deadline_ms=1000, min_fidelity=0.8, **more):
    return dict(
        mode="keep", pairs=pairs, min_fidelity=min_fidelity, deadline_ms=deadline_ms, **more
    )


def measure(pairs, deadline_ms, min_fidelity=0.8, **more):
    return dict(
        mode="measure", pairs=pairs, min_fidelity=min_fidelity, deadline_ms=deadline_ms, **more
    )


def standing(pairs, period_ms, periods, min_fidelity=0.8, spare_ms=3000, **more):
    least_ms = 1.01 * period_ms * periods + 200 + min(period_ms / 2, 200)
    return keep(
        pairs,
        least_ms + spare_ms,
        min_fidelity,
        together=True,
        period_ms=period_ms,
        periods=periods,
        **more,
    )


PAIRS = "stored_pairs", "measured_pairs", "lost_pairs"


class Client:
    """One connection. It answers pings. If `tidy`, it also acknowledges pairs, releases qubits and
    gives its verdicts. `on_event` sees each event first, and returns true to keep it from that."""

    def __init__(
        self,
        net,
        node,
        app,
        *,
        tidy=True,
        client=None,
        credential=None,
        steady=True,
        clock=now,
        on_event=None,
        remember=True,
        release=True,
    ):
        self.node, self.app, self.tidy, self.clock, self.release = node, app, tidy, clock, release
        self.client = client or os.urandom(6).hex()
        self.on_event, self.remember = on_event, remember
        self.events, self.answers, self.outcomes, self.peers, self.lost = [], {}, {}, {}, {}
        self.closed, self.error = False, None
        self._refs, self._ids = itertools.count(1_000_000), itertools.count(1)
        self._changed, self._sending = threading.Condition(), threading.RLock()
        credential = credential or net.credential(node, app)
        self.socket = socket.create_connection((credential["host"], credential["port"]), 5)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.settimeout(None)
        self.send(
            "hello",
            version=1,
            app=app,
            token=credential["token"],
            client=self.client,
            steady=steady,
        )
        threading.Thread(target=self._read, daemon=True).start()
        self.welcome = self.wait(lambda: self.answers.get("welcome"), 5)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def close(self):
        try:
            self.socket.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass
        self.socket.close()

    def line(self, type, **fields):
        return (
            json.dumps(
                {"type": type, "now": self.clock(), **fields}, separators=(",", ":")
            ).encode()
            + b"\n"
        )

    def write(self, data):
        with self._sending:
            try:
                self.socket.sendall(data)
            except OSError:
                pass

    def send(self, type, **fields):
        with self._sending:
            self.write(self.line(type, **fields))

    def wait(self, test, timeout_s):
        with self._changed:
            self._changed.wait_for(lambda: test() or self.closed, timeout_s)
            return test()

    def find(self, *types, timeout_s=5, **fields):
        def test():
            return next(
                (
                    e
                    for e in self.events
                    if e["type"] in types and all(e.get(k) == v for k, v in fields.items())
                ),
                None,
            )

        return self.wait(test, timeout_s)

    def ask(self, type, timeout_s=5, ref=None, **fields):
        ref = next(self._refs) if ref is None else ref
        self.answers.pop(ref, None)
        self.send(type, ref=ref, **fields)
        self.wait(lambda: ref in self.answers, timeout_s)
        return self.answers.pop(ref, None)

    def accept(self, *senders, **limits):
        answer = self.ask("accept", senders=senders or ["*"], **limits)
        need(answer and answer["type"] == "ok", f"accept: {answer}")
        return self

    def place(self, peer, receiver, terms, id=None, submitted=None, **fields):
        """Returns the order's name, without waiting."""
        id = id or f"{self.client}-{next(self._ids)}"
        name = f"{self.node}/{self.app}/{id}"
        self.peers[name] = peer
        self.answers.pop(name, None)
        submitted = self.clock() if submitted is None else submitted
        self.send(
            "order", id=id, peer=peer, receiver=receiver, terms=terms, submitted=submitted, **fields
        )
        return name

    def order(self, *args, timeout_s=5, **fields):
        """Returns `acknowledged`, `refused` or None."""
        name = self.place(*args, **fields)
        return self.wait(lambda: self.answers.get(name), timeout_s)

    def admitted(self, *args, tries=20, **fields):
        """The name of an order that was acknowledged. A busy machine may refuse a few."""
        for _ in range(tries):
            answer = self.order(*args, **fields)
            if answer and answer["type"] == "acknowledged":
                return answer["order"]
            time.sleep(0.2)
        raise SetupFailed(f"not admitted: {answer or self.error}")

    def run(self, peer, receiver, terms, **fields):
        """`fulfilled`, `failed:REASON`, `refused:REASON/CAUSE` or `silence`."""
        limit_s = terms["deadline_ms"] / 1000
        end = time.monotonic() + limit_s
        answer = self.order(peer, receiver, terms, timeout_s=limit_s, **fields)
        if not answer:
            return "silence"
        if answer["type"] == "refused":
            return (
                f"refused:{answer['quote']['reason']}/{answer['quote'].get('cause') or ''}".rstrip(
                    "/"
                )
            )
        name = answer["order"]
        if not self.wait(lambda: name in self.outcomes, end - time.monotonic()):
            self._decide(name, "failed", "deadline")
        return self.outcomes[name]

    def _decide(self, name, outcome, reason=None):
        if name in self.peers and name not in self.outcomes:
            self.outcomes[name] = outcome + (f":{reason}" if reason else "")
            self.send("verdict", order=name, peer=self.peers[name], outcome=outcome, reason=reason)

    def _read(self):
        try:
            for line in self.socket.makefile("rb"):
                event = json.loads(line)
                event["at"] = self.clock()
                if not (self.on_event and self.on_event(self, event)):
                    self._handle(event)
                with self._changed:
                    if self.remember:
                        self.events.append(event)
                    self._changed.notify_all()
        except (OSError, ValueError):
            pass
        with self._changed:
            self.closed = True
            self._changed.notify_all()

    def _handle(self, event):
        type, name = event["type"], event.get("order")
        if type == "ping":
            self.send("pong")
        elif event.get("ref") is not None:
            if self.remember or event["ref"] >= 1_000_000:
                self.answers[event["ref"]] = event
        elif type == "welcome":
            self.answers["welcome"] = event
        elif type == "error":
            self.error = event
        elif type in ("acknowledged", "refused"):
            self.answers[name] = event
        if not self.tidy:
            return
        if type in PAIRS:
            ids = pair_ids(event)
            lost = self.lost.setdefault(name, [])
            if type == "lost_pairs" or event["at"] >= event.get("deliver_by", 1 << 63):
                add_run(lost, event["position"], ids)
                type = "lost_pairs"
            more = {"period": event["period"] + 1} if "period" in event else {}
            self.send("ack", order=name, through=event["position"] + len(ids), lost=lost, **more)
            if type == "stored_pairs" and self.release:
                self.send("release", pairs=ids)
        elif type == "complete":
            self._decide(name, "fulfilled")
        elif type == "ended":
            self._decide(name, "failed", event.get("reason"))


def pair_ids(event):
    return [f"{event['prefix']}{seq:012x}" for seq in event["seqs"]]


def add_run(lost, position, ids):
    if lost and lost[-1]["position"] + lost[-1]["count"] == position:
        lost[-1] |= dict(count=lost[-1]["count"] + len(ids), last_pair=ids[-1])
    else:
        lost.append(dict(position=position, count=len(ids), first_pair=ids[0], last_pair=ids[-1]))


def sample(client, peer, receiver, terms, count, every_s=0.2):
    """What became of so many orders, one after another."""
    from collections import Counter

    results = Counter()
    for _ in range(count):
        start = time.monotonic()
        results[client.run(peer, receiver, terms)] += 1
        time.sleep(max(start + every_s - time.monotonic(), 0))
    return results


class Stopwatch:
    """Another application asks `get_links` every 10 ms. `worst_s` is its longest wait."""

    def __init__(self, net, node, app="alice"):
        self.client, self.worst_s, self._stop = Client(net, node, app, remember=False), 0.0, False
        self._thread = threading.Thread(target=self._run, daemon=True)
        self._thread.start()

    def _run(self):
        while not self._stop and not self.client.closed:
            start = time.monotonic()
            self.client.ask("get_links", timeout_s=60)
            self.worst_s = max(self.worst_s, time.monotonic() - start)
            time.sleep(0.01)

    def stop(self):
        self._stop = True
        self._thread.join()
        return round(self.worst_s, 3)
