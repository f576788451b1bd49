// The page's model: nodes that know their links, and links that know their ends and rates.

import { total } from "./numbers.js";

export const LINK_STATES = ["idle", "busy", "overloaded", "dark", "catching_up", "down"];
const UNTROUBLED = ["idle", "busy", "overloaded", "unwatched"];

export const isTrouble = (item) => !UNTROUBLED.includes(item.state);

/** Brings `network` up to date. It is replaced only if nodes or links have come or gone. */
export function update(network, { overview, rates }) {
  const unwatched = overview.unwatched.map((name) => ({ name, state: "unwatched" }));
  const views = [...overview.nodes, ...unwatched, ...overview.links];
  const shape = views.map((view) => view.name).join();
  if (network?.shape !== shape) network = build(shape, views);
  for (const view of views) Object.assign(network.named.get(view.name) ?? {}, view);
  for (const link of network.links) {
    const own = rates[link.name] ?? {};
    link.fulfilled = own.fulfilled ?? 0;
    link.pairs = own.pairs ?? 0;
    link.refused = total(own, "refused");
  }
  return network;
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
