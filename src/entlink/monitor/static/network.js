// The page's model: nodes that know their links, and links that know their ends and rates.

import { total } from "./numbers.js";

export const LINK_STATES = ["idle", "busy", "overloaded", "noisy", "dark", "catching_up", "draining", "down"];
export const RECENT_S = 300;
const UNTROUBLED = ["idle", "busy", "overloaded", "unwatched"];

export const isTrouble = (item) => !UNTROUBLED.includes(item.state);

/** Brings `network` up to date. It is replaced only if nodes or links have come or gone. */
export function update(network, { overview, rates, events, time_s }) {
  const unwatched = overview.unwatched.map((name) => ({ name, state: "unwatched" }));
  const views = [...overview.nodes, ...unwatched, ...overview.links];
  const shape = views.map((view) => view.name).join();
  if (network?.shape !== shape) network = build(shape, views);
  for (const view of views) Object.assign(network.named.get(view.name) ?? {}, view);
  network.restarts = events.filter((e) => e.kind === "restarted" && e.time_s > time_s - RECENT_S);
  const restarted = new Set(network.restarts.map((event) => event.subject));
  for (const node of network.nodes) node.restarted = restarted.has(node.name);
  for (const link of network.links) {
    const own = rates[link.name] ?? {};
    link.fulfilled = own.fulfilled ?? 0;
    link.pairs = own.pairs ?? 0;
    link.refused = total(own, "refused");
  }
  return network;
}

/** The nodes and links that some typed text may mean: one, if it is somebody's name. */
export function search(network, text) {
  const name = text.split(":").map((end) => end.trim()).sort().join(":");
  if (network.named.has(name)) return [name];
  const names = [...network.named.keys()], folded = name.toLowerCase();
  const same = names.filter((each) => each.toLowerCase() === folded);
  return same.length ? same : names.filter((each) => each.toLowerCase().includes(folded));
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
