"""Switches scheduling within one replay. python -m benchmarks.x_sched SCENARIO LOAD SCALE SLOT ROUNDS VARIANT..."""
import ctypes, json, os, random, re, signal, struct, subprocess, sys, tempfile, time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path
from benchmarks.full_machine import processes_under, read_cpus
from entlink.lab.scenario import write_scenario
from entlink.lab.scenario.builtin import build

name, load, scale, slot, rounds, *variants = sys.argv[1:]
slot, rounds = float(slot), int(rounds)
WARM = 4
CPUS = sorted(os.sched_getaffinity(0)); N = len(CPUS)
seconds = WARM + slot * rounds * len(variants) + 0.5
sc = build(name, 7301, seconds, float(load), float(scale))
libc = ctypes.CDLL(None, use_errno=True)
refused = Counter()
def setattr_(tid, policy, nice, slice_us, prio=0):
    buf = struct.pack("IIQiIQQQ", 48, policy, 0, nice, prio, slice_us * 1000, 0, 0)
    if libc.syscall(314, tid, buf, 0): refused[ctypes.get_errno()] += 1
def now(): return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
edge = Counter(tuple(sorted((o.node, o.peer))) for o in sc.orders)
adj = defaultdict(dict)
for (a, b), w in edge.items(): adj[a][b] = adj[b][a] = w
def partition(weight, k, graph):
    loads, where = [0.0] * k, {}
    cap = sum(weight.values()) / k * 1.03
    for n in sorted(weight, key=weight.get, reverse=True):
        g = min(range(k), key=loads.__getitem__); where[n] = g; loads[g] += weight[n]
    if graph:
        ns = list(weight); r = random.Random(1)
        def tie(n, g): return sum(w for m, w in adj[n].items() if where.get(m) == g)
        for _ in range(30000):
            a, b = r.sample(ns, 2); ga, gb = where[a], where[b]; d = weight[a] - weight[b]
            if ga != gb and loads[gb] + d <= max(cap, loads[gb]) and loads[ga] - d <= max(cap, loads[ga]) and tie(a, gb) + tie(b, ga) - 2 * adj[a].get(b, 0) > tie(a, ga) + tie(b, gb):
                where[a], where[b] = gb, ga; loads[gb] += d; loads[ga] -= d
    return where
guess = {n: 20 + sum(w ** 0.6 for w in adj[n].values()) for n in sc.nodes}
graphs = {v: partition(guess, N // int(m[1]), True) for v in variants if (m := re.match(r"g(\d+)", v))}
def stat(t):
    try: return [*map(int, open(f"/proc/{t}/schedstat").read().split())]
    except OSError: return [0, 0, 0]
with tempfile.TemporaryDirectory(dir="/dev/shm") as tmp:
    write_scenario(sc, Path(tmp, "s"))
    bench = subprocess.Popen([Path(sys.executable).parent / "entlink", "bench", f"{tmp}/s", "--out", f"{tmp}/o", "--drain=0.2"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=os.environ | {"X_NOAFF": "1"})
    for line in bench.stdout:
        if "; playing" in line: break
    t0 = time.monotonic()
    kinds, nodes, threads = defaultdict(list), {}, {}
    for p in map(int, processes_under(bench.pid)):
        comm = open(f"/proc/{p}/comm").read().strip()
        k = "n" if comm in guess else "s" if comm.startswith("station") else "a" if comm == "applications" else "o"
        kinds[k].append(p)
        if k == "n": nodes[p] = comm
    def collapse(p):
        fd, done = os.pidfd_open(p), 0
        for line in open(f"/proc/{p}/maps").read().splitlines():
            f = line.split()
            if f[1] == "rw-p" and (len(f) == 5 or f[5] == "[heap]"):
                lo, hi = (int(x, 16) for x in f[0].split("-"))
                for at in range(-(-lo >> 21) << 21, hi - (2 << 20) + 1, 2 << 20):
                    r = libc.syscall(440, fd, struct.pack("QQ", at, 2 << 20), 1, 25, 0)
                    if r < 0: refused[ctypes.get_errno()] += 1
                    else: done += 1
        os.close(fd); return done
    def pss(ps): return sum(int(re.search(r"Pss: +(\d+)", open(f"/proc/{p}/smaps_rollup").read())[1]) for p in ps) // len(ps)
    if os.environ.get("X_HALVES"):
        def halves(s):
            a = {p: stat(p) for k in "nsa" for p in kinds[k]}; time.sleep(s); out = []
            for k in "nsa":
                r = [sum(stat(p)[0] - a[p][0] for p in kinds[k][h::2]) for h in (0, 1)]; out.append(f"{k} {r[0] / r[1]:.3f}")
            print("even/odd CPU", *out, flush=True)
        time.sleep(2); halves(3); halves(3); before = pss(kinds["n"][::2]); b, c = time.monotonic(), time.thread_time()
        from concurrent.futures import ThreadPoolExecutor
        c = time.process_time(); n = sum(ThreadPoolExecutor(4).map(collapse, [p for k in "nsa" for p in kinds[k][::2]]))
        print(n, "pages in", round(time.monotonic() - b, 2), "s; cpu", round(time.process_time() - c, 2), dict(refused), "pss", before, pss(kinds["n"][::2]))
        time.sleep(1); halves(3); halves(3); bench.stdout.read(); bench.wait(); sys.exit()
    def apply(v):
        aff, *opts = v.split("+")
        for k in "nsa":
            for i, p in enumerate(kinds[k]):
                cpus = CPUS; m = re.match(r"([a-z]+)(\d*)(?:/(\d+))?", aff); size = int(m[2] or 0); apart = int(m[3] or 0)
                pool = CPUS[apart:]
                if k == "n":
                    cpus = pool
                    if m[1] in "wd" : f = int(i * 1.6180339887 % 1 * len(pool)); cpus = (2 * pool)[f:f + size]
                    if m[1] in "pq": g = parts[len(pool) // size][nodes[p]]; cpus = pool[g * size:g * size + size]
                    if m[1] == "g": g = graphs[v][nodes[p]]; cpus = pool[g * size:g * size + size]
                elif m[1] in "dq": cpus = CPUS[:apart]
                policy, nice, sl, prio = 0, 7 * (k == "n"), 0, 0
                for o in opts:
                    if o == "rt": policy, nice, prio = 2, 0, 1 + (k != "n")
                    if o == "batch" and k == "n": policy = 3
                    if o == "ball": policy = 3
                    if o.startswith("nice") and k == "n": nice = int(o[4:])
                    if o.startswith("ns") and k == "n": sl = int(o[2:])
                    if o.startswith("os") and k != "n": sl = int(o[2:])
                with suppress(OSError):
                    for t in threads[p]: os.sched_setaffinity(t, cpus); setattr_(t, policy, nice, sl, prio)
    threads = {p: [*map(int, os.listdir(f"/proc/{p}/task"))] for k in "nsa" for p in kinds[k]}
    apply("w4/4" if N > 12 else "all"); time.sleep(1.5)
    a = {p: stat(p)[0] for p in nodes}; time.sleep(max(0, t0 + WARM - 0.3 - time.monotonic()))
    weight = {nodes[p]: stat(p)[0] - a[p] for p in nodes}
    parts = {k: partition(weight, k, False) for k in range(1, N + 1)}
    threads = {p: [*map(int, os.listdir(f"/proc/{p}/task"))] for k in "nsa" for p in kinds[k]}
    def snap(): return now(), [sum(c) for c in zip(*read_cpus())], {k: [sum(c) for c in zip(*map(stat, kinds[k]))] for k in "nsa"}
    slots, order, rnd = defaultdict(list), [], random.Random(os.getpid())
    for _ in range(rounds): order += rnd.sample(variants, len(variants))
    runq = defaultdict(list); fd = os.open("/proc/loadavg", os.O_RDONLY)
    for i, v in enumerate(order):
        apply(v); time.sleep(slot / 4); b = snap()
        while time.monotonic() < t0 + WARM + (i + 1) * slot - 0.02:
            time.sleep(0.002); runq[v].append(int(os.pread(fd, 99, 0).split()[3].split(b"/")[0]))
        slots[v].append((b, snap()))
    apply("all")
    for line in bench.stdout:
        if "auditing" in line: break
    bench.wait()
    ev = []
    for f in Path(tmp).rglob("*.jsonl"):
        if "truth" not in str(f) and "logs" not in str(f):
            for line in f.open("rb"):
                if line.startswith(b'{"type":"outcome"'):
                    r = json.loads(line)
                    if r["order"].startswith(r["node"]): ev.append((r["t"], r["state"] == "fulfilled"))
    print(name, load, os.environ.get("X_SHARE"), os.environ.get("X_LATE"), {k: len(v) for k, v in kinds.items()}, dict(refused))
    print("variant ok/s fail% idle steal ms/ord | node cores,us/run,wait | stn | app | runq p10,50,90")
    for v in variants:
        span = sum(a[0] - b[0] for b, a in slots[v]) / 1e9
        ends = Counter(ok for t, ok in ev for b, a in slots[v] if b[0] <= t < a[0])
        cpu = [sum(a[1][j] - b[1][j] for b, a in slots[v]) / span for j in range(5)]
        out = f"{v} {ends[True] / span:.0f} {ends[False] / max(ends.total(), 1):.1%} {cpu[0]:.1f} {cpu[4]:.1f} {sum(cpu[1:4]) * span / max(ends[True], 1) * 1e3:.2f}"
        for k in "nsa":
            r, w, n = (sum(a[2][k][j] - b[2][k][j] for b, a in slots[v]) for j in range(3)); n = n or 1
            out += f" | {r / span / 1e9:.1f},{r / n / 1e3:.0f},{w / n / 1e3:.0f}"
        q = sorted(runq[v]) or [0]; print(out, "|", *(q[len(q) * x // 10] for x in (1, 5, 9)))
