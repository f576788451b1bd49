// The side of the page: the chosen node or link, and the links most worth a look.

import { figure, html, pill, table } from "./dom.js";
import { LINK_STATES, isTrouble } from "./network.js";
import { duration, number, plural, total } from "./numbers.js";

const MAX_RANKED = 50;
const MAX_QUBITS_DRAWN = 128;

export function summary(item) {
  const facts = item.links
    ? plural(item.links.length, "link")
    : `${number(item.fulfilled)} fulfilled and ${number(item.refused)} refused a second`;
  return [html("b", {}, item.name, pill(item.state)), html("span", {}, item.why ?? facts)];
}

/** Trouble first, the worst at the top; then the busiest. */
export function ranking(network, selected, only) {
  const links = (selected?.links ?? network.links).filter((link) => !only || link.state === only);
  const nodes = selected?.links || only ? [] : network.nodes.filter(isTrouble);
  const badness = (link) => (isTrouble(link) ? LINK_STATES.indexOf(link.state) : 0);
  const demand = (link) => link.fulfilled + link.refused;
  links.sort((a, b) => badness(b) - badness(a) || demand(b) - demand(a) || b.pairs - a.pairs);
  const rows = [...nodes, ...links].slice(0, MAX_RANKED).map((item) => [
    { class: item === selected ? "chosen" : "", title: item.why ?? "" },
    [
      html("a", { href: `#${item.name}` }, item.name),
      pill(item.state),
      ...[item.fulfilled, item.refused, item.pairs].map((rate) => (rate ? number(rate) : "–")),
    ],
  ]);
  return table(["", "State", "Fulfilled/s", "Refused/s", "Pairs/s"], rows);
}

export function nodePanel(node) {
  return [
    heading(node),
    html(
      "dl",
      {},
      figure("Links", number(node.links.length)),
      figure("Clients", node.clients == null ? "–" : number(node.clients)),
      figure("Up for", node.uptime_s == null ? "–" : duration(1000 * node.uptime_s)),
    ),
  ];
}

/** `detail` is null until the link's ends have answered. */
export function linkPanel(link, detail) {
  if (!detail) return [heading(link), html("p", { class: "quiet" }, "Asking both ends")];
  const { calibration, ends, queue, spare_fidelities: spare } = detail;
  const { counters, open_orders } = detail.link;
  const hardware = [
    `${number(calibration.km)} km`,
    plural(calibration.emitters, "emitter"),
    `fidelity ${calibration.fidelity}`,
    `decay ${duration(calibration.decay_ms)}`,
  ];
  const nothing = html("p", { class: "quiet" }, "Nothing is waiting at this moment.");
  const keys = ["held", "spare", "free"].map((use) => html("span", { class: `key ${use}` }, use));
  return [
    heading(link),
    html("p", { class: "quiet" }, hardware.join(" · ")),
    html(
      "dl",
      { title: "Since the nodes started" },
      figure("Fulfilled", number(counters.fulfilled ?? 0)),
      figure("Refused", number(total(counters, "refused"))),
      figure("Failed", number(total(counters, "failed"))),
      figure("Pairs", number(counters.pairs ?? 0)),
    ),
    html("h3", {}, `Memory: ${plural(calibration.qubits, "qubit")}`, html("span", { class: "keys" }, keys)),
    html("div", { class: "memory" }, ends.flatMap((end) => memory(end, spare, calibration))),
    html("h3", {}, `Queue: ${plural(open_orders, "open order")}`),
    html("div", { class: "queue scroll" }, queue.length ? queue.map(order) : nothing),
  ];
}

function heading({ name, state, why }) {
  const close = html("a", { href: "#", class: "close", "aria-label": "Close" }, "×");
  const bar = html("div", { class: "bar" }, html("h2", {}, name), pill(state), close);
  return html("div", {}, bar, why ? html("p", { class: `why ${state}` }, why) : null);
}

function memory({ node, held_qubits: held }, spare, { qubits, fidelity }) {
  const name = html("a", { href: `#${node}` }, node);
  if (held === null) return [name, html("span", { class: "quiet" }, "not known")];
  const drawn = Math.min(qubits, MAX_QUBITS_DRAWN);
  const cells = Array.from({ length: drawn }, (_, cell) => {
    const qubit = Math.floor((cell * qubits) / drawn), left = spare[qubit - held];
    if (qubit < held) return html("i", { class: "held", title: "Held by an application" });
    if (left === undefined) return html("i", { class: "free", title: "Free, or attempting" });
    const style = { opacity: Math.max(0.35, 1 - 6 * (fidelity - left)) };
    return html("i", { class: "spare", style, title: `Spare, at fidelity ${left.toFixed(3)}` });
  });
  return [name, html("span", { class: "qubits" }, cells)];
}

// A measured order makes up for the pairs that either end has lost, so they do not count.
function usable({ terms, committed = 0, settled = 0, settled_lost = 0, lost = [], void: voided = [] }) {
  if (terms.mode !== "measure") return committed;
  let [count, reached] = [committed - settled_lost, settled];
  for (const run of [...lost, ...voided].sort((one, other) => one.position - other.position)) {
    const end = Math.max(reached, run.position + run.count);
    count -= end - Math.max(reached, run.position);
    reached = end;
  }
  return count;
}

function order(status) {
  const { order: name, terms, chance, remaining_ms } = status;
  const made = usable(status);
  const kind = terms.mode === "measure" ? "measured" : terms.together ? "together" : "stored";
  const facts = `${number(made)} of ${number(terms.pairs)} ${kind}`;
  return html(
    "div",
    { class: "order", title: `Admitted with a chance of ${(100 * chance).toFixed(1)}%` },
    html("code", {}, name),
    html("span", { class: "quiet" }, `${facts} · ${duration(remaining_ms)} left`),
    html("progress", { value: made, max: terms.pairs, class: terms.mode }),
  );
}
