// Fetches the network's state, and keeps the page in step with it. The address's fragment names the
// chosen node or link, so a view can be bookmarked.

import { byId, hideTip, html, set, showTip, words } from "./dom.js";
import { NetworkMap } from "./map.js";
import { LINK_STATES, update } from "./network.js";
import { clock, number, plural } from "./numbers.js";
import { linkPanel, nodePanel, ranking, summary } from "./panels.js";
import { Trends } from "./trends.js";

const REFRESH_MS = 1000;
const PATIENCE_MS = 10_000;
const HEALTH = {
  ok: ["busy", "All links serving"],
  degraded: ["overloaded", "Degraded"],
  down: ["down", "No node answers"],
};

let network = null;
let shownAt = null;
let detail = null;
let only = null;

const trends = new Trends();
const map = new NetworkMap(byId("map"), {
  hover: (item, event) => (item ? showTip(event, ...summary(item)) : hideTip()),
  select: (item) => (location.hash = item?.name ?? ""),
  zoom: (isZoomed) => {
    byId("fit").hidden = !isZoomed;
    byId("hint").hidden = isZoomed;
  },
});
const chips = LINK_STATES.map((state) => {
  const chip = html("button", { type: "button", class: `key ${state}` }, words(state), html("b"));
  chip.addEventListener("click", () => {
    only = only === state ? null : state;
    render();
  });
  return { state, chip };
});

const selected = () => network?.named.get(location.hash.slice(1)) ?? null;

async function get(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(PATIENCE_MS) });
  const body = await response.json();
  if (!response.ok) throw new RangeError(body.error);
  return body;
}

async function refreshNetwork() {
  let answer;
  try {
    answer = await get("api/network");
  } catch (error) {
    const waiting = error instanceof RangeError;
    showHealth(waiting ? "idle" : "down", waiting ? "Polling the nodes" : "The dashboard does not answer");
    document.body.classList.add("stale");
    return;
  }
  document.body.classList.remove("stale");
  showHealth(...HEALTH[answer.overview.health]);
  if (answer.time_s !== shownAt) showNetwork(answer);
}

function showNetwork(answer) {
  const earlier = network;
  network = update(network, answer);
  if (network !== earlier) {
    byId("names").replaceChildren(...[...network.named.keys()].map((value) => html("option", { value })));
  }
  shownAt = answer.time_s;
  byId("freshness").textContent = [
    plural(answer.overview.nodes.length, "node"),
    plural(network.links.length, "link"),
    `polled every ${number(answer.interval_s)} s`,
    clock(shownAt),
  ].join(" · ");
  trends.show(answer.history);
  render();
}

function showHealth(colour, text) {
  set(byId("health"), { class: `pill ${colour}` }).textContent = text;
}

async function refreshLink() {
  const link = selected();
  if (!link || link.links) return;
  const answer = await get(`api/links/${encodeURIComponent(link.name)}`).catch(() => null);
  if (link !== selected()) return;
  detail = answer;
  renderFocus();
}

function render() {
  if (!network) return;
  const item = selected();
  map.show(network, item, only);
  for (const { state, chip } of chips) {
    chip.lastChild.textContent = number(network.links.filter((link) => link.state === state).length);
    set(chip, { "aria-pressed": state === only });
  }
  const title = item?.links ? `Links of ${item.name}` : "Trouble first, then the busiest";
  byId("ranking").querySelector("h2").textContent = title;
  byId("ranking").querySelector(".scroll").replaceChildren(ranking(network, item, only));
  renderFocus();
}

function renderFocus() {
  const item = selected(), panel = byId("focus");
  panel.hidden = !item;
  if (!item) return;
  const scrolled = panel.querySelector(".queue")?.scrollTop ?? 0;
  const fresh = detail?.link.name === item.name ? detail : null;
  panel.replaceChildren(...(item.links ? nodePanel(item) : linkPanel(item, fresh)));
  panel.querySelector(".queue")?.scrollTo(0, scrolled);
}

/** A hidden tab asks for nothing. */
async function repeat(refresh) {
  for (;;) {
    if (!document.hidden) await refresh();
    await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
  }
}

byId("legend").append(...chips.map(({ chip }) => chip));
byId("fit").addEventListener("click", () => map.fit());
byId("find").addEventListener("change", ({ target }) => {
  const name = target.value.trim().split(":").sort().join(":");
  if (network?.named.has(name)) [location.hash, target.value] = [name, ""];
});
addEventListener("hashchange", () => {
  render();
  refreshLink();
});
addEventListener("keydown", ({ key }) => key === "Escape" && (location.hash = ""));
repeat(refreshNetwork);
repeat(refreshLink);
