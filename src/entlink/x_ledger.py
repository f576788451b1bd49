import os, time, re, pickle, collections
DIR = os.environ.get("X_LEDGER")
inputs = []; T = collections.defaultdict(lambda: [0, 0]); S = {"last": 0, "t0": 0}
KIND = re.compile(r"/(sense|single|stream|set|key|calibrate|rekey|hopeless)-")
def kind(text):
    m = KIND.search(text); return "?" if not m else m[1] if m[1] in ("key", "calibrate", "rekey", "hopeless") else "keep"
def note(what, k): inputs.append((what, k))
def hook():
    from entlink.node.node import Node
    from entlink.runtime.parts.node_host import NodeHost
    from entlink.link.end import End
    d, c, s, t, stop, rt, kh, settle = Node._deliver, Node.client_data, Node.synced, NodeHost.turn, NodeHost.stop, Node._run_timers, Node._keep_house, End.settle
    def deliver(self, link, channel, messages, now):
        m = messages[0] if messages else None; name = getattr(m, "name", None) or getattr(getattr(m, "ticket", None), "name", None) or getattr(getattr(getattr(m, "record", None), "ticket", None), "name", "")
        k = kind(name) if isinstance(name, str) else "?"
        note("+".join(dict.fromkeys(type(x).__name__ for x in messages[:2])), k); d(self, link, channel, messages, now)
    def client(self, conn, data, now):
        sender = self._clients.connections.get(conn); m = re.search(rb'"type":"(\w+)"', data[:60])
        note("c:" + (m[1].decode() if m else "?"), kind("/" + sender.app) if sender and sender.app else "rec"); c(self, conn, data, now)
    def synced(self, *a): note("synced", "?"); s(self, *a)
    def house(self, now): note("house", "-"); kh(self, now)
    def timers(self, now):
        if not inputs:
            for link, at in self._links.wake_at.items():
                if at <= now:
                    due = [k[0].__name__ for k, v in link.end.alarms.items() if v <= now]
                    note("t:" + (due[0] if due else "link"), "-"); break
            else:
                for n, at in ("probe", self.load.probe_at), ("rounds", self._rounds.wake_at), ("audience", self._audience.wake_at), ("clients", self._clients.wake_at), ("log", self._log.due_at(now)):
                    if at <= now: note("t:" + n, "-"); break
        rt(self, now)
    def turn(self):
        if not S["last"]: inputs.clear()
        had_line = bool(self._node._line.flows or self._node._line.unarmed)
        r = t(self); cpu = time.thread_time_ns(); now = time.monotonic()
        if not S["t0"] and any(w == "c:order" or w.startswith(("Request", "Serve", "Opened")) for w, _ in inputs): S["t0"] = now
        if S["t0"] and now < S["t0"] + float(os.environ.get("X_FOR", 99)):
            for key in inputs or [("t:line" if had_line else "none", "-")]:
                e = T[key]; e[0] += 1 / max(len(inputs), 1); e[1] += (cpu - S["last"]) / max(len(inputs), 1)
        inputs.clear(); S["last"] = cpu
        return r
    def stopped(self):
        pickle.dump(dict(T), open(f"{DIR}/{os.getpid()}.pk", "wb")); stop(self)
    Node._deliver, Node.client_data, Node.synced, NodeHost.turn, NodeHost.stop, Node._run_timers, Node._keep_house = deliver, client, synced, turn, stopped, timers, house
if __name__ == "__main__":
    import glob, sys
    for f in glob.glob(sys.argv[1] + "/*.pk"):
        for k, (n, c) in pickle.load(open(f, "rb")).items(): T[k][0] += n; T[k][1] += c
    total = sum(c for _, c in T.values()); print(f"total {total / 1e9:.1f} s, {sum(n for n, _ in T.values()):.0f} turns")
    for (w, k), (n, c) in sorted(T.items(), key=lambda e: -e[1][1])[:int(sys.argv[2])]: print(f"{w}/{k} {c / total:.1%} {n:.0f}x{c / n / 1e3:.0f}")
