"""Changes the CPUs, the limit of lateness and the kind of sync every few seconds of one replay."""
import ctypes, struct, json, mmap, os, random, signal, subprocess, sys, tempfile, time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from benchmarks import full_machine as fm

scale, count = float(sys.argv[1]), int(sys.argv[2])
FACTORS = {k: v.split(",") for k, v in (a.split("=") for a in sys.argv[3:])}
WINDOW, SKIP, WARM = 2.0, 0.7, 3
raw = lambda: time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
seed = random.randrange(10**5)
sc = fm.build("tidewater", seed, WARM + 1.5 + count * (WINDOW + 0.05), float(os.environ.get("LOAD", 10)), scale)
cpus = sorted(os.sched_getaffinity(0))
block = next(l for l in open("/proc/softirqs") if "BLOCK" in l).split()[1:]
irq = cpus[-1] if len(cpus) < 32 else max(cpus, key=lambda c: int(block[c]))
cpus = cpus[cpus.index(irq) + 1:] + cpus[: cpus.index(irq) + 1]
columns = {}
for k, levels in FACTORS.items():
    columns[k] = (random.sample(levels, len(levels)) * count)[:count]
    random.shuffle(columns[k])

libc = ctypes.CDLL(None)
def attr(t, policy, nice, slice_us):
    libc.syscall(314, t, struct.pack("IIQiIQQQ", 48, policy, 0, nice, 0, slice_us * 1000, 0, 0), 0)

def place(v, nodes, others, threads, weights):
    W, K, F, A = (int(v.get(k, d)) for k, d in zip("WKFA", (2, 0, 0, 1)))
    writers = cpus[-W:] if W else None
    own = cpus[F : len(cpus) - int(v.get("N", W))]
    rest = (cpus if A == 2 else cpus[:-1]) if A else cpus[: -max(W, 1)]
    sets, loads = {}, Counter(dict.fromkeys(range(len(own)), 0))
    for pid in sorted(nodes, key=lambda p: -weights[p]):
        first = min(loads, key=loads.get)
        loads[first] += weights[pid]
        sets[pid] = (2 * own)[first : first + K] if K else own
    for pid in nodes + others:
        with suppress(OSError):
            os.sched_setaffinity(pid, mine := sets.get(pid, rest))
            if pid in sets and "P" in v:
                attr(pid, {"b": 3, "i": 5}.get(v["P"], 0), 15 if v["P"] in "bi" else int(v["P"]), int(v.get("T", 0)))
            for t in threads[pid]:
                os.sched_setaffinity(t, writers if writers and pid in sets else mine)
                if pid in sets and ("B" in v or "V" in v):
                    attr(t, 3 * int(v.get("B", 0)), int(v.get("V", 15)), 0)
    sw[0], sw[1] = float(v.get("L", 7)) * 1e5, int(v.get("S", 0))

with tempfile.TemporaryDirectory(dir=os.environ.get("PLACE", "/var/tmp")) as n, tempfile.NamedTemporaryFile(dir="/dev/shm") as f:
    f.write(bytes(64)); f.flush()
    sw = memoryview(mmap.mmap(f.fileno(), 64)).cast("d")
    s, o = Path(n, "s"), Path(n, "o"); fm.write_scenario(sc, s)
    b = subprocess.Popen([".venv/bin/entlink", "bench", s, "--out", o, "--drain=1"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=os.environ | {"X_SW": f.name})
    for l in b.stdout:
        if "; playing" in l: break
    else: sys.exit(l)
    names = {int(p): Path(f"/proc/{p}/comm").read_text().strip() for p in fm.processes_under(b.pid)}
    nodes = [p for p in names if names[p] in sc.nodes]; others = [p for p in names if p not in nodes]
    apps = [p for p in names if names[p] == "applications"]
    tasks = lambda: {p: [int(t) for t in os.listdir(f"/proc/{p}/task") if int(t) != p] for p in names}
    before = fm.read_processes(nodes)
    place({"W": 1, "N": 0}, nodes, others, tasks(), dict.fromkeys(nodes, 1))
    time.sleep(WARM)
    windows = []
    for i in range(count):
        v = {k: columns[k][i] for k in columns}
        now = fm.read_processes(nodes)
        place(v, nodes, others, tasks(), {p: now[p][0] - before[p][0] for p in nodes})
        ws = [t for p, ts in tasks().items() if p in nodes for t in ts]
        time.sleep(SKIP)
        t0, c0, p0 = raw(), fm.read_cpus(), fm.read_processes(nodes + apps + ws)
        time.sleep(WINDOW - SKIP)
        t1, c1, p1 = raw(), fm.read_cpus(), fm.read_processes(nodes + apps + ws)
        d = lambda ps, j: sum(p1[p][j] - p0[p][j] for p in ps if p in p0 and p in p1)
        cores = lambda j: sum(y[j] - x[j] for x, y in zip(c0, c1)) * 1e9 / (t1 - t0)
        windows.append((v, t0, t1, Counter(), f"{cores(0):.2f} {cores(4):.1f} {d(nodes,0)/(t1-t0):.1f} {d(nodes,1)/d(nodes,2)/1e3:.0f} {d(apps,1)/d(apps,2)/1e3:.0f} {d(ws,1)/d(ws,2)/1e3:.0f}"))
    time.sleep(0.5)
    for p in [b.pid, *names]:
        with suppress(OSError): os.kill(p, signal.SIGKILL)
    b.wait()
    for part in o.glob("running-*/history/*.jsonl"):
        at = {}
        for l in part.open("rb"):
            with suppress(ValueError):
                if l.startswith(b'{"type":"submitted"'):
                    r = json.loads(l); at[r["order"], r["node"]] = r["t"]
                elif l.startswith(b'{"type":"outcome"'):
                    r = json.loads(l); t = at.pop((r["order"], r["node"]), 0)
                    for _, t0, t1, c, _ in windows:
                        if t0 <= t < t1: c[r["state"]] += 1
    print(*FACTORS, "rate fail idle steal nodecores nodewait appwait writerwait; irq", irq)
    for v, t0, t1, c, text in windows:
        print(*v.values(), f"{c['fulfilled'] * 1e9 / (t1 - t0):.0f} {c['failed']}", text)
    time.sleep(1)
