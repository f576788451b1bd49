// The side of the page: the chosen node or link, and the links most worth a look.

import { calendar } from "./calendar.js";
import { SteadyList, anchor, breakable, byId, figure, html, patch, pill, quiet, table } from "./dom.js";
import { arrival } from "./hosts.js";
import { LINK_STATES, MARKS, PLANNED, has, isTrouble } from "./network.js";
import { duration, number, percent, plural, total } from "./numbers.js";

const MAX_RANKED = 50;
const MAX_QUBITS_DRAWN = 128;
const UNKNOWN = "unknown";

const ranked = new SteadyList(byId("ranking").querySelector(".scroll"), (item) => item.name);

const hostOf = (node) => node.host ?? "an unwatched host";

/** A link that waits says so in its `why`, unless a silent end comes first there. */
function warnings({ marks = [], silent, restarted, links }) {
  const untold = marks.filter((mark) => mark !== "waiting" || silent.length);
  const lines = untold.map((mark) => html("p", { class: `warning ${mark}` }, MARKS[mark]));
  return restarted && !links ? [...lines, html("p", { class: "warning restarted" }, "Its station has lately restarted.")] : lines;
}

export function summary(item) {
  const facts = item.links
    ? `${plural(item.links.length, "link")}, on ${hostOf(item)}`
    : `${number(item.pairs)} pairs, ${number(item.fulfilled)} fulfilled and ${number(item.refused)} refused a second`;
  return [html("b", {}, item.name, pill(item.state)), html("span", {}, item.why ?? facts), ...warnings(item)];
}

/** Trouble first, the worst at the top; then those that deliver the most pairs. */
export function showRanking(network, selected, only) {
  const links = (selected?.links ?? network.links).filter((link) => has(link, only));
  const nodes = selected?.links || only ? [] : network.nodes.filter(isTrouble);
  const badness = (link) => (isTrouble(link) ? LINK_STATES.indexOf(link.state) : 0);
  links.sort((a, b) => badness(b) - badness(a) || b.rank[0] - a.rank[0] || b.rank[1] - a.rank[1]);
  const topic = `${selected?.links ? selected.name : ""} ${only}`;
  const rate = (item, value) => (item.silent?.length ? UNKNOWN : value ? number(value) : "–");
  const urgency = (item) => (PLANNED.includes(item.state) ? 1 : 2 * isTrouble(item));
  const items = [...nodes, ...links].sort((a, b) => urgency(b) - urgency(a));
  const rows = ranked.arrange(items, topic, MAX_RANKED).map((item) => [
    { class: item === selected ? "chosen" : "", title: item.why ?? "" },
    [
      anchor(item.name),
      pill(item.marks?.includes("failing") && !isTrouble({ state: item.state }) ? "failing" : item.state),
      ...[item.fulfilled, item.refused, item.pairs].map((value) => rate(item, value)),
    ],
  ]);
  patch(ranked.element, table(["", "State", "Fulfilled/s", "Refused/s", "Pairs/s"], rows));
}

export function nodePanel(node) {
  return [
    heading(node),
    quiet([`On ${hostOf(node)}`, node.move && arrival(node.move)].filter(Boolean).join(" · ")),
    html(
      "dl",
      {},
      figure("Links", number(node.links.length)),
      figure("Workers", node.workers == null ? UNKNOWN : number(node.workers)),
      figure("Clients", node.clients == null ? UNKNOWN : number(node.clients)),
      figure("Up for", node.uptime_s == null ? UNKNOWN : duration(1000 * node.uptime_s)),
    ),
  ];
}

/** `detail` is null until the link's ends have answered, or has only a `failure`. */
export function linkPanel(link, detail, windows) {
  if (!detail?.link) return [heading(link), quiet(detail?.failure ?? "Asking both ends")];
  const { calibration, ends, queue } = detail;
  const { counters, open_orders, silent, state, why } = detail.link;
  const isBetweenOrders = state === "idle" && link.state === "busy";
  const count = (value) => (silent.length ? UNKNOWN : number(value));
  const ages = [link.a, link.b].filter((end) => end.uptime_s != null);
  const since = ages.map((end) => `${duration(1000 * end.uptime_s)} at ${end.name}`).join(" and ");
  const hardware = [
    `${number(calibration.km)} km`,
    plural(calibration.emitters, "emitter"),
    `fidelity ${calibration.fidelity}`,
    ...(calibration.best_fidelity ? [`tunable up to ${calibration.best_fidelity}`] : []),
    `decay ${duration(calibration.decay_ms)}`,
  ];
  const nothing = quiet(open_orders === null ? "Neither end answers." : "Nothing is waiting at this moment.");
  const keys = [["held", "held"], ["free", "not held"]].map(([use, text]) => html("span", { class: `key ${use}` }, text));
  return [
    heading(isBetweenOrders ? link : { ...link, state, why }),
    html("h3", {}, `Queue: ${open_orders === null ? UNKNOWN : plural(open_orders, "open order")}`),
    html("div", { class: "queue scroll" }, queue.length ? queue.map(order) : nothing),
    html("h3", {}, `Memory: ${plural(calibration.qubits, "qubit")}`, html("span", { class: "keys" }, keys)),
    html("div", { class: "memory" }, ends.flatMap((end) => memory(end, calibration))),
    html(
      "dl",
      {},
      figure("Fulfilled", count(counters.fulfilled ?? 0)),
      figure("Refused", count(total(counters, "refused"))),
      figure("Failed", count(total(counters, "failed"))),
      figure("Pairs", count(counters.pairs ?? 0)),
    ),
    quiet(silent.length ? "" : `Counted over the last ${since}`),
    measurements(detail.link.measured ?? {}, calibration),
    quiet(hardware.join(" · ")),
    quiet([link.a, link.b].map((end) => `${end.name} on ${hostOf(end)}`).join(" · ")),
    ...calendar(windows, calibration),
  ];
}

function measurements({ pairs_per_s, fidelity, test_pairs, fidelity_loss }, calibration) {
  const calibrated = calibration.emitters * calibration.attempt_hz * calibration.success_prob;
  return html(
    "dl",
    {},
    figure("Rate/s", pairs_per_s == null ? UNKNOWN : `${number(pairs_per_s)} of ${number(calibrated)}`),
    figure("Fidelity", fidelity?.toFixed(3) ?? UNKNOWN),
    figure("Test pairs", test_pairs == null ? UNKNOWN : number(test_pairs)),
    figure("Lowered by", fidelity_loss?.toFixed(2) ?? UNKNOWN),
  );
}

function heading(item) {
  const { name, state, why } = item;
  const close = html("a", { href: "#", class: "close", "aria-label": "Close" }, "×");
  const bar = html("div", { class: "bar" }, html("h2", {}, breakable(name)), pill(state), close);
  return html("div", {}, bar, why ? html("p", { class: `why ${state}` }, why) : null, warnings(item));
}

function memory({ node, held_qubits: held }, { qubits }) {
  const name = anchor(node);
  if (held === null) return [name, html("span", { class: "quiet" }, UNKNOWN), html("span")];
  const drawn = Math.min(qubits, MAX_QUBITS_DRAWN);
  const cells = Array.from({ length: drawn }, (_, cell) => {
    if (Math.floor((cell * qubits) / drawn) < held) return html("i", { class: "held", title: "Held by an application" });
    return html("i", { class: "free", title: "Empty, attempting, or keeping a pair for an order to come" });
  });
  return [name, html("span", { class: "qubits" }, cells), html("span", { class: "count" }, `${number(held)} held`)];
}

// Pairs that either end has lost count for neither a measured order nor a standing one.
function usable({ terms, committed = 0, acknowledged = [0, 0], settled = 0, settled_lost = 0, lost = [], void: voided = [] }) {
  if (terms.mode !== "measure" && !terms.periods) return committed;
  const through = terms.periods ? Math.min(...acknowledged) : committed;
  let [count, reached] = [through - settled_lost, settled];
  for (const run of [...lost, ...voided].sort((one, other) => one.position - other.position)) {
    if (run.position >= through) break;
    const end = Math.max(reached, Math.min(through, run.position + run.count));
    count -= end - Math.max(reached, run.position);
    reached = end;
  }
  return count;
}

function order(status) {
  const { order: name, terms, chance, remaining_ms } = status;
  const made = terms.periods ? Math.floor(usable(status) / terms.pairs) : usable(status);
  const wanted = terms.periods ?? terms.pairs;
  const kind = terms.mode === "measure" ? "measured" : terms.together ? "together" : "stored";
  const facts = `${number(made)} of ${number(wanted)} ${terms.periods ? "periods served" : kind}`;
  return html(
    "div",
    { class: "order", title: `Admitted with a chance of ${percent(chance)}` },
    html("code", {}, breakable(name)),
    html("span", { class: "quiet" }, `${facts} · ${duration(remaining_ms)} left`),
    html("progress", { value: made, max: wanted, class: terms.mode }),
  );
}
