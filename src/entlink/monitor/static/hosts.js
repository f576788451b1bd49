// The hosts, the recorders, the parts that have moved, and the nodes that run as several workers.

import { anchor, byId, html, patch, pill, table } from "./dom.js";
import { hostTrait } from "./network.js";
import { number, plural } from "./numbers.js";

const MAX_NAMED = 3;

export const arrival = ({ moves, taken_from }) => (taken_from ? `taken over from ${taken_from}` : plural(moves, "move"));

/** `only` is the trait by which links are singled out, or null. */
export function showHosts({ overview: { hosts, moves, nodes, takeover, recorders }, named }, only) {
  const card = byId("hosts"), hubs = nodes.filter((node) => node.workers > 1);
  const troubles = recorders.flatMap(({ name, troubles }) => Object.values(troubles).map((why) => (why.startsWith(name) ? `${why}.` : `${name}: ${why}.`)));
  card.hidden = hosts.length < 2 && !hubs.length && !moves.length && !troubles.length;
  card.querySelector("small").textContent = takeover ? `version ${takeover.version} of the network file` : "";
  const leases = new Map(takeover?.hosts.map((host) => [host.name, host]));
  const concern = (host) => host.silent + (leases.get(host.name)?.state === "lost");
  const rows = hosts.toSorted((a, b) => concern(b) - concern(a)).map((host) => {
    const trait = hostTrait(host.name), lease = leases.get(host.name);
    const name = html("button", { type: "button", "data-trait": trait, "aria-pressed": trait === only }, host.name);
    const counts = [host.nodes, host.silent, host.stations, host.exposed].map((count) => (count ? number(count) : "–"));
    return [{}, [name, lease ? pill(lease.state) : "", ...counts]];
  });
  const warnings = [
    takeover?.trouble && `No host can be taken over, as ${takeover.trouble}.`,
    ...[...leases.values()].map((host) => host.why && `${host.name}: ${host.why}.`),
    ...troubles,
  ].filter(Boolean);
  const part = (name) => (named.has(name) ? anchor(name) : html("code", {}, name));
  patch(
    card.querySelector(".scroll"),
    ...warnings.map((text) => html("p", { class: "warning overloaded" }, text)),
    ...line("Workers", hubs, (node) => html("span", {}, `${node.workers} at `, anchor(node.name))),
    ...line("Moved", moves, (move) => html("span", { title: arrival(move) }, part(move.part), ` to ${move.host}`)),
    ...line("Recorders", recorders, ({ name, host, state }) => html("span", {}, `${name} on ${host} `, pill(state))),
    table(["", "", "Nodes", "Silent", "Stations", "Exposed links"], rows),
  );
}

function line(title, items, show) {
  const more = items.length > MAX_NAMED ? html("span", {}, `and ${number(items.length - MAX_NAMED)} more`) : null;
  return items.length ? [html("p", {}, html("span", { class: "quiet" }, title), items.slice(0, MAX_NAMED).map(show), more)] : [];
}
