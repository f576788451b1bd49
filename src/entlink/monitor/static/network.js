// The page's model: nodes that know their links, and links that know their ends and rates.

import { sum, total } from "./numbers.js";

export const LINK_STATES = ["idle", "busy", "overloaded", "draining", "drained", "stopped", "refusing", "failing", "noisy", "dark", "catching_up", "other_release", "down"];
export const PLANNED = ["draining", "drained", "stopped"];
export const RECENT_S = 300;
/** What else a link can be singled out by, with a warning about such links. */
export const MARKS = {
  failing: "Over a fifth of its latest admitted orders have failed.",
  waiting: "It waits after a move, until a lost host returns, or `entlink vouch` gives up that host's orders.",
  exposed: "Both ends are on one host, so losing that host loses the link's orders.",
  replaced_part: "A part that had been replaced was told to stop in the last hour. Export to its former host.",
};
const FAILING = { share: 0.2, orders: 5 };
const RANK_SLACK = 0.15;
const UNTROUBLED = ["idle", "busy", "overloaded", "unwatched"];

/** Planned work counts too, as it also needs to be seen. */
export const isTrouble = (item) => !UNTROUBLED.includes(item.state) || Boolean(item.marks?.includes("failing"));

/** Whether a link has this state or mark, or an end on this host. Every link has null. */
export const has = (link, trait) => !trait || link.state === trait || link.marks.includes(trait) ||
  [link.a, link.b].some((end) => trait === hostTrait(end.host));

export const hostTrait = (host) => `on ${host}`;

/** Brings `network` up to date. It is replaced only if nodes or links have come or gone. */
export function update(network, { overview, rates, window_s, unrest, history, interval_s }) {
  const unwatched = overview.unwatched.map((name) => ({ name, state: "unwatched" }));
  const views = [...overview.nodes, ...unwatched, ...overview.links];
  const shape = views.map((view) => view.name).join();
  if (network?.shape !== shape) network = build(shape, views);
  for (const view of views) Object.assign(network.named.get(view.name) ?? {}, view);
  const { restarted: crashes = {}, station_restarted = {}, stalled = {} } = unrest;
  const restarted = new Set(Object.keys({ ...crashes, ...station_restarted }));
  const stalling = new Set(Object.keys(stalled).filter((node) => stalled[node] > 1));
  Object.assign(network, { restarts: sum(Object.values(crashes)), stalling, window_s, overview });
  const moves = new Map(overview.moves.map((move) => [move.part, move]));
  for (const node of network.nodes) node.move = moves.get(node.name);
  for (const item of network.named.values()) item.restarted = restarted.has(item.name);
  const covered_s = Math.min(window_s, history.length * interval_s);
  const exposed = new Set(overview.exposed), replaced = new Set(overview.replaced_heard);
  for (const link of network.links) {
    const own = rates[link.name] ?? {};
    link.fulfilled = own.fulfilled ?? 0;
    link.pairs = own.pairs ?? 0;
    link.refused = total(own, "refused");
    link.rank = [link.pairs, link.fulfilled + link.refused].map((rate, i) => steadied(link.rank?.[i], rate));
    const marked = { failing: isFailing(own, covered_s), waiting: link.awaits_operator, exposed: exposed.has(link.name), replaced_part: replaced.has(link.name) };
    link.marks = Object.keys(MARKS).filter((mark) => marked[mark]);
  }
  return network;
}

/** As the alert OrdersFailing, but over the last `seconds`. */
function isFailing(rates, seconds) {
  const { fulfilled = 0, rounds_missed = 0, broken = 0 } = rates;
  const failed = broken + (fulfilled ? 0 : rounds_missed);
  return failed * seconds >= FAILING.orders && failed > FAILING.share * (failed + fulfilled);
}

/** Ignores a small change, so that links with about the same load do not keep changing places. */
const steadied = (old, rate) => (Math.abs(rate - old) <= RANK_SLACK * old ? old : rate);

/** The nodes and links that some typed text may mean, by the strictest reading that finds any. */
export function search(network, text) {
  const typed = text.replace(/\s/g, ""), folded = typed.toLowerCase();
  const turned = (name) => name.split(":").reverse().join(":");
  const readings = [
    (name) => name === typed || turned(name) === typed,
    (name) => [name, turned(name)].some((each) => each.toLowerCase() === folded),
    (name) => name.toLowerCase().startsWith(folded),
    (name) => [name, turned(name)].some((each) => each.toLowerCase().includes(folded)),
  ];
  const names = [...network.named.keys()];
  return names.filter(readings.find((reading) => names.some(reading)) ?? (() => false));
}

function build(shape, views) {
  const nodes = new Map(), links = new Map();
  const node = (name) => nodes.get(name) ?? nodes.set(name, { name, links: [] }).get(name);
  for (const { name, state } of views) {
    if (name.includes(":")) {
      const [a, b] = name.split(":").map(node), link = { name, a, b };
      links.set(name, link);
      a.links.push(link);
      b.links.push(link);
    } else if (state !== "unwatched") {
      node(name); // an unwatched node appears only as the far end of a link
    }
  }
  const named = new Map([...nodes, ...links]);
  return { shape, named, nodes: [...nodes.values()], links: [...links.values()] };
}
