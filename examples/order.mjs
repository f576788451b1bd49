// Orders stored pairs and measures them along Z, with nothing but docs/client-protocol.md.
//
//     node examples/order.mjs network/credentials/a/alice.json b bob
//
// It does not reconnect: if its node goes away, the order fails just before its deadline.

import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import net from "node:net";
import { createInterface } from "node:readline";
import tls from "node:tls";

const [file, peer, receiver] = process.argv.slice(2);
if (!receiver) {
  console.error("usage: node order.mjs CREDENTIAL PEER RECEIVER");
  process.exit(2);
}
const { app, node, host, port, token, ca } = JSON.parse(readFileSync(file, "utf8"));
const terms = { mode: "keep", pairs: 4, min_fidelity: 0.85, deadline_ms: 5000, together: true, hold_ms: 50 };
const marginMs = Math.min(Math.max(terms.deadline_ms / 50, 3), 50);

const origin = process.hrtime.bigint(); // keeps nanoseconds within a double's exact range
const now = () => Number(process.hrtime.bigint() - origin);
const socket = (ca ? tls.connect({ host, port, ca }) : net.connect({ host, port })).setNoDelay();
const send = (type, fields) => socket.write(JSON.stringify({ type, now: now(), ...fields }) + "\n");

const id = randomUUID();
const order = `${node}/${app}/${id}`;
const submitted = now();
const measuring = new Map();
let through = 0;
let outcome;

function end(state, reason) {
  if (outcome) return;
  outcome = state;
  console.log(order, reason ? `${state}: ${reason}` : state);
  send("verdict", { order, peer, outcome, reason });
  setTimeout(exit, 1000);
}

function exit() {
  process.exit(outcome === "fulfilled" ? 0 : 1);
}

function handOver({ type, position, prefix, seqs, bells, deliver_by }) {
  const ids = seqs.map((seq) => prefix + seq.toString(16).padStart(12, "0"));
  through = position + ids.length;
  if (type === "lost_pairs" || outcome || now() >= deliver_by) {
    const run = { position, count: ids.length, first_pair: ids[0], last_pair: ids.at(-1) };
    send("ack", { order, through, lost: [run] }); // a `together` order has only this run
    return end("failed", "handover_missed");
  }
  send("ack", { order, through });
  send("operate", { ref: position, actions: ids.map((pair) => ({ type: "measure", pair, basis: {} })) });
  measuring.set(position, ids.map((pair, i) => `${pair} ${["Φ+", "Φ−", "Ψ+", "Ψ−"][bells[i]]}`));
}

let recorded = false;
function handle(event) {
  switch (event.type) {
    case "ping":
      return send("pong");
    case "stored_pairs":
    case "lost_pairs":
      return handOver(event);
    case "results":
      measuring.get(event.ref).forEach((pair, i) => console.log(pair, event.results[i]));
      return measuring.delete(event.ref);
    case "complete":
      if (now() > submitted + terms.deadline_ms * 1e6) return end("failed", "deadline");
      return through >= event.through && end("fulfilled");
    case "void":
      return end("failed", "handover_missed");
    case "ended":
      return end("failed", event.reason);
    case "recorded":
      return (recorded = true);
    case "refused":
    case "error":
      console.log(JSON.stringify(event));
      return exit();
  }
}

send("hello", { version: 1, app, token, client: randomUUID(), steady: false });
send("order", { id, peer, receiver, terms, submitted });
setTimeout(() => end("failed", "deadline"), terms.deadline_ms - marginMs);
createInterface({ input: socket })
  .on("error", (error) => console.error(error.message))
  .on("line", (line) => {
    handle(JSON.parse(line));
    if (recorded && measuring.size === 0) exit();
  });
