"""Shared set-up: a small network of real processes in a new temporary folder.

Exit codes: 1 the bug showed, 0 the system behaved as promised, 2 the set-up failed.
"""

import contextlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

import entlink

ENTLINK = str(Path(sys.executable).with_name("entlink"))
CONTROL = "--control" in sys.argv
HEADER = "a,b,qubits,emitters,km,attempt_hz,success_prob,fidelity,decay_ms\n"
HARDWARE = "20,20,10,100000,0.001,0.97,2000"

# Stands in for the C library, so that no real name server is asked and no real limit or clock changed.
# $FAULTS/hosts has the names that resolve, each to 127.0.0.1. While $FAULTS/slow exists, an answer
# takes 5 s: glibc's wait for a first name server that is silent. While $FAULTS/no-fork exists,
# fork() fails with EAGAIN, as it does at a cgroup's pids.max (systemd's TasksMax). While
# $FAULTS/wrong-date exists, the process reads the wall clock $AHEAD_S seconds ahead.
SHIM = r"""
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <errno.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
static FILE *fault(const char *name) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%s", getenv("FAULTS"), name);
    return fopen(path, "r");
}
static int is_on(const char *name) { FILE *f = fault(name); return f && !fclose(f); }
int getaddrinfo(const char *host, const char *port, const struct addrinfo *hints, struct addrinfo **out) {
    int (*real)(const char *, const char *, const struct addrinfo *, struct addrinfo **) =
        dlsym(RTLD_NEXT, "getaddrinfo");
    if (!host || !strstr(host, ".test")) return real(host, port, hints, out);
    for (int i = 0; i < 50 && is_on("slow"); i++) usleep(100000);
    char name[256];
    int known = 0;
    FILE *hosts = fault("hosts");
    while (hosts && fscanf(hosts, "%255s", name) == 1) known |= !strcmp(name, host);
    if (hosts) fclose(hosts);
    return known ? real("127.0.0.1", port, hints, out) : EAI_NONAME;
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    static long ahead_s;
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime"), ahead_s = atol(getenv("AHEAD_S") ?: "0");
    int result = real(clock, time);
    if (ahead_s && clock == CLOCK_REALTIME && is_on("wrong-date")) time->tv_sec += ahead_s;
    return result;
}
pid_t fork(void) {
    if (is_on("no-fork")) return errno = EAGAIN, -1;
    return ((pid_t (*)(void))dlsym(RTLD_NEXT, "fork"))();
}
"""


class SetupFailed(Exception):
    pass


def need(value, what):
    if not value:
        raise SetupFailed(what)
    return value


def free_ports(count=16, reserved=[]):
    """The first of a run of free ports. The last stays bound, to keep other runs off them."""
    for _ in range(200):
        base = random.randrange(29200, 30000 - count, count)
        try:
            mark = socket.socket()
            mark.bind(("127.0.0.1", base + count - 1))
            with contextlib.ExitStack() as stack:
                for port in range(base, base + count - 1):
                    for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                        stack.enter_context(socket.socket(type=kind)).bind(("127.0.0.1", port))
        except OSError:
            continue
        reserved.append(mark)
        return base
    raise SetupFailed("no free ports")


def wait_until(condition, timeout_s, step_s=0.05):
    """The condition's value, which is false if the time ran out."""
    end = time.monotonic() + timeout_s
    while not (value := condition()) and time.monotonic() < end:
        time.sleep(step_s)
    return value


def in_thread(work, *arguments):
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def try_order(client, peer, **terms):
    """The outcome of a small measured order, or why there was none."""
    terms = dict(pairs=20, min_fidelity=0.8, deadline_ms=3000) | terms
    try:
        order = client.create_measure(peer, "bob", **terms)
    except entlink.EntlinkError as error:
        return f"not admitted: {error}"
    list(order)
    return str(order.outcome())


def read_all(client):
    def read(order):
        with contextlib.suppress(entlink.EntlinkError):
            list(order)
            order.outcome()

    with contextlib.suppress(entlink.EntlinkError):
        while True:
            in_thread(read, client.receive())


def is_alive(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] not in "ZX"
    except OSError:
        return False


class Net:
    def __init__(self):
        self.root = Path(tempfile.mkdtemp(prefix="entlink-"))
        self.dir = self.root / "network"
        self.env = os.environ | {"ENTLINK_DIR": str(self.dir)}
        self.processes = []

    def file(self, name, text):
        path = self.root / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text, encoding="utf-8")
        return path

    def use_shim(self):
        """For the commands from here on. Returns the folder of its switches."""
        library = self.root / "shim.so"
        source = self.file("shim.c", SHIM)
        command = ["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"]
        need(not subprocess.call(command), "cannot compile the stand-in")
        (faults := self.root / "faults").mkdir()
        self.env |= {"LD_PRELOAD": str(library), "FAULTS": str(faults)}
        return faults

    def run(self, *words, check=True, timeout=100):
        """Run an `entlink` command to its end."""
        done = subprocess.run(
            [ENTLINK, *map(str, words)],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=timeout,
            cwd=self.root,
            env=self.env,
        )
        done.text = (done.stdout + done.stderr).strip()
        need(not (check and done.returncode), f"`entlink {words[0]}`: {done.text}")
        return done

    def spawn(self, *words, **popen):
        """Start an `entlink` command. Its output so far is `process.output()`."""
        path = self.root / f"out.{len(self.processes)}"
        with path.open("w") as out:
            popen = dict(stdin=subprocess.DEVNULL, stdout=out, stderr=out) | popen
            command = [ENTLINK, *map(str, words)]
            process = subprocess.Popen(command, cwd=self.root, env=self.env, **popen)
        process.output = lambda: path.read_text().strip()
        self.processes.append(process)
        return process

    def init(self, *links, options=()):
        """Each link is written `a:b`, and makes 2,000 pairs a second."""
        rows = "".join(f"{link.replace(':', ',')},{HARDWARE}\n" for link in links)
        apps = "--app", "alice", "--app", "bob"
        self.base = free_ports()
        self.run(
            "init", self.file("links.csv", HEADER + rows), *apps, "--base-port", self.base, *options
        )

    def network(self):
        return json.loads((self.dir / "network.json").read_text())

    @contextlib.contextmanager
    def editing(self):
        network = self.network()
        yield network
        (self.dir / "network.json").write_text(json.dumps(network, indent=1))

    def spread_ports(self):
        """Each host's ports start at the base, and here all hosts are one machine."""
        with self.editing() as network:
            for port, part in enumerate(
                (network["nodes"] | network["stations"]).values(), self.base
            ):
                part["port"] = port
        for node, entry in network["nodes"].items():
            for path in (self.dir / "credentials" / node).iterdir():
                path.write_text(json.dumps(json.loads(path.read_text()) | {"port": entry["port"]}))

    def up(self, *options, **popen):
        process = self.spawn("up", "--no-pin", *options, **popen)
        wait_until(lambda: "Ready" in process.output() or process.poll() is not None, 40)
        need("Ready" in process.output(), f"`up` is not ready: {process.output()[:500]}")
        return process

    def client(self, node, app, **options):
        """On a host that is placed by name it dials 127.0.0.1, where the stand-in's names lead."""
        _resolve_test_names()
        return entlink.Client(self.dir / "credentials" / node / f"{app}.json", **options).connect()

    def receive(self, node):
        bob = self.client(node, "bob")
        bob.accept("*/alice")
        in_thread(read_all, bob)
        return bob

    def fulfils(self, node, peer, timeout_s=15):
        """ "fulfilled", or the last trouble, with retries. It brings its own receiver."""
        got = []

        def attempt():
            try:
                with contextlib.closing(self.receive(peer)):
                    with contextlib.closing(self.client(node, "alice", timeout_s=2)) as alice:
                        got.append(try_order(alice, peer))
            except entlink.EntlinkError as error:
                got.append(str(error))
            return got[-1] == "fulfilled"

        wait_until(attempt, timeout_s, 0.3)
        return got[-1]

    def log(self, part):
        path = self.dir / "logs" / f"{part}.jsonl"
        return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []

    def pid(self, part):
        """Of the part's latest start under `up`."""
        return [line["pid"] for line in self.log(part) if "pid" in line][-1]

    def complaint(self, part):
        bad = [line["message"] for line in self.log(part) if line["level"] in ("error", "critical")]
        return bad[-1] if bad else None

    def close(self):
        for process in self.processes:
            if process.poll() is None:
                process.terminate()
        for process in self.processes:
            try:
                process.wait(12)
            except subprocess.TimeoutExpired:
                process.kill()
                process.wait()
        if os.environ.get("KEEP"):
            print("kept", self.root)
        else:
            shutil.rmtree(self.root, ignore_errors=True)


def _resolve_test_names(real=socket.getaddrinfo):
    def getaddrinfo(host, *rest, **named):
        return real("127.0.0.1" if str(host).endswith(".test") else host, *rest, **named)

    socket.getaddrinfo = getaddrinfo


def verdict(bad, got, expected):
    print(f"got:      {got}\nexpected: {expected}")
    return 1 if bad else 0


def main(scenario):
    net, code = Net(), 2
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        code = scenario(net)
    except SetupFailed as error:
        print("set-up failed:", error)
    except BaseException:
        traceback.print_exc()
    finally:
        net.close()
        print({0: "OK", 1: "BUG", 2: "SET-UP FAILED"}[code], flush=True)
        os._exit(code)
