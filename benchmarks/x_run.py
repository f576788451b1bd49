"""python -m benchmarks.x_run SCENARIO:LOAD[:SECONDS[:SCALE]],VAR=VALUE,... ..."""
import csv, json, os, subprocess, sys, tempfile
from collections import Counter
from pathlib import Path
from entlink.lab.scenario import write_scenario
from entlink.lab.scenario.builtin import build
for spec in sys.argv[1:]:
    what, *env = spec.split(","); name, load, seconds, scale = (what.split(":") + ["8", "1"][what.count(":") - 1:])
    env = dict(e.split("=") for e in ",".join(env).replace("NEW", "X_ALL=1,X_PLACE=0.001,X_WARM=11,X_BRISK=1").split(",") if e); seconds = float(seconds)
    sc = build(name, int(env.get("SEED", 7301)), seconds, float(load), float(scale))
    with tempfile.TemporaryDirectory(dir="/var/tmp" if "DISK" in env else "/dev/shm") as tmp:
        write_scenario(sc, Path(tmp, "s")); top = int(env.get("L", 0))
        if top: env |= {"X_LEDGER": tmp, "X_FOR": str(seconds)}
        if "T" in env: env["X_TRACE"] = f"{tmp}/trace"
        root = Path(env.get("AT", ".")).resolve()
        r = subprocess.run([root / ".venv/bin/entlink", "bench", f"{tmp}/s", "--out", f"{tmp}/o", "--drain=0.5"], capture_output=True, text=True, env=os.environ | env)
        try: rep = json.loads(Path(tmp, "o/report.json").read_text())
        except OSError: print(spec, r.stderr[-300:]); continue
        per, why, meas, stated, failed = Counter(), Counter(), 0, 0, 0
        for o, row in zip(sc.orders, csv.DictReader(open(f"{tmp}/o/results.csv"))):
            if row["outcome"] == "fulfilled": per[int(o.at_s)] += o.mode == "keep"; meas += o.mode != "keep"
            elif row["outcome"] == "refused": why[row["cause"] or row["reason"]] += 1
            if row["outcome"] in ("fulfilled", "failed") and row["chance"] and row["reason"] != "cancelled": stated += 1 - float(row["chance"]); failed += row["outcome"] == "failed"
        u = (rep.get("time_use") or [None])[0]
        out = f"{spec} {per.total() / seconds:.0f}+{meas / seconds:.0f}m kept {rep['orders']['kept_share']:.2%} {failed}/{stated:.0f} v{rep['violations']} svc {rep['service_cores']:.1f} {rep['service_memory_mb']:.0f}MB"
        if u:
            out += f" idle {u['shares']['idle'] * u['cpus']:.1f} st {u['shares']['withheld'] * u['cpus']:.1f} |"
            for j in "nodes", "stations", "applications and supervisor":
                x = u["jobs"][j]; out += f" {x['running']:.1f},{x['running'] / x['runs_per_s'] * 1e6:.0f},{x['queued'] / x['runs_per_s'] * 1e6:.0f}"
        print(out, "|", *(per[s] // 100 for s in range(int(seconds))), "|", *(f"{k[:4]} {v / len(sc.orders):.0%}" for k, v in why.most_common(3)), *[v[:150] for v in rep["violation_details"][:1]], flush=True)
        if top: print(subprocess.run([sys.executable, "-m", "entlink.x_ledger", tmp, str(top)], capture_output=True, text=True).stdout.replace("\n", ";").replace("/? ", " ").replace("/- ", " "))
        if "T" in env: print(open(f"{tmp}/trace").read()[:700])
