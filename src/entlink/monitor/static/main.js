// Fetches the network's state, and keeps the page in step with it. The address's fragment names the
// chosen node or link, so a view can be bookmarked.

import { anchor, byId, hideTip, html, patch, set, showTip, words } from "./dom.js";
import { showHosts } from "./hosts.js";
import { showLevels } from "./levels.js";
import { showEvents, showSetbacks } from "./lists.js";
import { NetworkMap } from "./map.js";
import { LINK_STATES, MARKS, PLANNED, RECENT_S, has, search, update } from "./network.js";
import { clock, number, plural } from "./numbers.js";
import { linkPanel, nodePanel, showRanking, summary } from "./panels.js";
import { Trends } from "./trends.js";

const REFRESH_MS = 1000;
const PATIENCE_MS = 10_000;
const STALE_MS = 2000;
const LEVELS_MS = 30_000;
const WINDOWS_MS = 10_000;
const TYPING_MS = 400;
const MAX_FOUND = 24;
const HEALTH = {
  ok: ["busy", "All links serving"],
  maintenance: ["drained", "Planned work; all else serving"],
  degraded: ["overloaded", "Degraded"],
  down: ["down", "No node answers"],
};

let network = null;
let shownAt = null;
let detail = null;
let windows = null;
let only = null;
let events = [];
let typing = null;
let storeStates = null;

const trends = new Trends();
const map = new NetworkMap(byId("map"), {
  hover: (item, event) => (item ? showTip(event, ...summary(item)) : hideTip()),
  select: (item) => (location.hash = item?.name ?? ""),
  zoom: (isZoomed) => {
    byId("fit").hidden = !isZoomed;
    byId("hint").hidden = isZoomed;
  },
});
const chips = [...LINK_STATES, ...Object.keys(MARKS)].map((state) => {
  const chip = html("button", { type: "button", class: `key ${state}`, title: MARKS[state] ?? "" }, words(state), html("b"));
  chip.addEventListener("click", () => singleOut(state));
  return { state, chip };
});

function singleOut(trait) {
  only = only === trait ? null : trait;
  render();
}

const selected = () => network?.named.get(location.hash.slice(1)) ?? null;

/** An error has the `status` of the answer, if there was one. */
async function get(path, patience_ms = PATIENCE_MS) {
  if (!sessionStorage.token) throw new Error("not signed in");
  const headers = { Authorization: `Bearer ${encodeURI(sessionStorage.token)}` };
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(patience_ms) });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.error), { status: response.status });
  return body;
}

async function refreshNetwork() {
  if (!sessionStorage.token) return;
  let answer;
  const silence = setTimeout(showStale, STALE_MS);
  try {
    answer = await get("api/network");
  } catch ({ status }) {
    return status === 401 ? signIn("", "That is not the token") : showStale(status);
  } finally {
    clearTimeout(silence);
  }
  document.body.classList.remove("stale");
  if (answer.time_s !== shownAt) showNetwork(answer);
  const { health, takeover } = answer.overview, [colour, text] = headline(answer), { restarts } = network;
  const shaken = network.links.filter((link) => link.restarted).length;
  const unrest = [restarts && plural(restarts, "restart"), shaken && `a station's restart on ${plural(shaken, "link")}`];
  const lost = takeover?.hosts.filter((host) => host.state === "lost").length;
  const behind = takeover?.hosts.filter((host) => host.missed_upgrade).length;
  const lately = unrest.some(Boolean) && `${unrest.filter(Boolean).join(" and ")} in the last ${RECENT_S / 60} min`;
  const failing = network.links.filter((link) => has(link, "failing")).length, stalling = network.stalling.size;
  const worries = [
    lost && `${plural(lost, "host")} lost`,
    behind && `${plural(behind, "host")} not upgraded`,
    takeover?.trouble && "no host can be taken over",
    ...answer.overview.recorders.filter(({ state }) => !["up", "stopped"].includes(state)).map(({ name, state }) => `${name}: ${words(state)}`),
    failing && `orders failing on ${plural(failing, "link")}`,
    stalling && `repeated stalls of ${plural(stalling, "node")}`,
    lately,
  ].filter(Boolean);
  showHealth(worries.length && health !== "down" ? "overloaded" : colour, [text, ...worries].join(" · "));
}

/** It is reassuring only if links are known to serve. */
function headline({ overview: { health, links }, overdue }) {
  const isWell = health === "ok" || health === "maintenance";
  if (isWell && overdue.length) return ["overloaded", `Waiting for ${plural(overdue.length, "node")} to answer`];
  const isAllAway = health === "maintenance" && links.every((link) => PLANNED.includes(link.state));
  return isAllAway ? ["overloaded", "Planned work; no link serving"] : HEALTH[health];
}

function showStale(status) {
  showHealth(status ? "idle" : "down", status ? "Polling the nodes" : "The dashboard does not answer");
  document.body.classList.add("stale");
  hideTip();
}

function signIn(token, complaint = "Not signed in") {
  sessionStorage.token = token;
  byId("sign-in").hidden = Boolean(token);
  for (const part of document.querySelectorAll("main, #figures, #freshness")) part.hidden = !token;
  showHealth("idle", token ? "Connecting" : complaint);
}

/** The address that the command prints holds the token, which must not stay in the history. */
function takeToken() {
  const [, token] = location.hash.match(/^#token=(.*)/) ?? [];
  if (token === undefined) return;
  history.replaceState(null, "", location.pathname);
  signIn(token);
}

function showNetwork(answer) {
  const earlier = network;
  network = update(network, answer);
  if (network !== earlier) {
    byId("names").replaceChildren(...[...network.named.keys()].map((value) => html("option", { value })));
  }
  [shownAt, events] = [answer.time_s, answer.events];
  byId("freshness").textContent = [
    plural(answer.overview.nodes.length, "node"),
    plural(network.links.length, "link"),
    plural(new Set(answer.overview.nodes.map((node) => node.host)).size, "host"),
    `polled every ${number(answer.interval_s)} s`,
    clock(shownAt),
  ].join(" · ");
  trends.show(answer.history, answer.window_s);
  render();
  refreshSetbacks();
  if (network !== earlier) checkAddress();
  if (!earlier) refreshWindows();
  const states = `${answer.overview.recorders.map(({ state }) => state)}`;
  if (states !== storeStates) refreshLevels();
  storeStates = states;
}

function showHealth(colour, text) {
  set(byId("health"), { class: `pill ${colour}` }).textContent = text;
}

async function askLink(topic, take) {
  const link = selected();
  if (!link || link.links) return;
  const failed = ({ message }) => ({ failure: `Could not ask its ends: ${message}` });
  const answer = await get(`api/links/${encodeURIComponent(link.name)}${topic}`).catch(failed);
  if (link !== selected()) return;
  take(answer);
  renderFocus();
}

const refreshLink = () => askLink("", (answer) => (detail = answer));
const refreshWindows = () => askLink("/windows", (answer) => (windows = answer));

const filter = () => `${selected()?.name ?? ""} ${byId("filter").value}`.trim();

async function refreshSetbacks() {
  const asked = filter();
  const answer = await get(`api/refusals/${encodeURIComponent(asked)}`).catch(() => null);
  if (asked === filter()) showSetbacks(answer, asked);
}

const subject = () => [byId("span").value, byId("subject").value.trim()];

/** The store works hard for each answer, so it is asked seldom. */
async function refreshLevels() {
  const [span, name] = subject();
  const failed = ({ message }) => ({ notice: `Could not ask the record store: ${message}` });
  const answer = name ? await get(`api/levels/${span}/${encodeURIComponent(name)}`, LEVELS_MS).catch(failed) : null;
  if (`${subject()}` === `${[span, name]}`) showLevels(answer, name);
}

function changeSubject() {
  clearTimeout(typing);
  showLevels(subject()[1] ? { notice: "Asking the record store" } : null);
  typing = setTimeout(() => refreshLevels().then(() => byId("levels").scrollIntoView({ block: "nearest" })), TYPING_MS);
}

function find(text, open = (address) => location.assign(address)) {
  const names = text && network ? search(network, text) : [];
  if (names.length === 1) {
    open(`#${names[0]}`);
    byId("find").value = "";
  }
  const more = names.length > MAX_FOUND ? [`and ${number(names.length - MAX_FOUND)} more`] : [];
  const found = [`${names.length} names match “${text}”:`, ...names.slice(0, MAX_FOUND).map(anchor), ...more];
  const answer = names.length ? found : [`No node or link is called “${text}”`];
  byId("missing").replaceChildren(...(text && names.length !== 1 ? answer : []));
}

/** Another spelling of a name leaves no entry in the history, or Back would return to it. */
function checkAddress() {
  find(selected() ? "" : location.hash.slice(1), (address) => location.replace(address));
}

function render() {
  if (!network) return;
  const item = selected();
  map.show(network, item, only);
  for (const { state, chip } of chips) {
    const { length } = network.links.filter((link) => has(link, state));
    chip.lastChild.textContent = number(length);
    chip.hidden = (state in MARKS || PLANNED.includes(state) || ["refusing", "failing", "other_release"].includes(state)) && !length && state !== only;
    set(chip, { "aria-pressed": state === only });
  }
  const title = item?.links ? `Links of ${item.name}` : "Trouble first, then the busiest";
  byId("ranking").querySelector("h2").replaceChildren(title, html("small", {}, `means of ${network.window_s} s`));
  showRanking(network, item, only);
  showEvents(events, item, network.named);
  showHosts(network, only);
  renderFocus();
}

function renderFocus() {
  const item = selected(), panel = byId("focus");
  panel.hidden = !item;
  if (!item) return;
  patch(panel, ...(item.links ? nodePanel(item) : linkPanel(item, detail, windows)));
}

/** A hidden tab asks for nothing. */
async function repeat(refresh, every_ms = REFRESH_MS) {
  for (;;) {
    if (!document.hidden) await refresh();
    await new Promise((resolve) => setTimeout(resolve, every_ms));
  }
}

byId("legend").append(...chips.map(({ chip }) => chip));
byId("hosts").addEventListener("click", ({ target }) => target.dataset.trait && singleOut(target.dataset.trait));
byId("fit").addEventListener("click", () => map.fit());
byId("find").addEventListener("change", ({ target }) => find(target.value.trim()));
byId("find").addEventListener("input", () => find(""));
byId("filter").addEventListener("input", refreshSetbacks);
for (const id of ["subject", "span"]) byId(id).addEventListener("input", changeSubject);
byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(byId("token").value.trim());
  refreshNetwork();
});
addEventListener("hashchange", () => {
  takeToken();
  detail = windows = null;
  byId("focus").replaceChildren();
  if (!network) return;
  checkAddress();
  render();
  byId("focus").scrollIntoView({ block: "nearest" });
  refreshLink();
  refreshWindows();
  refreshSetbacks();
});
addEventListener("keydown", ({ key, target }) => key === "Escape" && !target.value && (location.hash = ""));
signIn(sessionStorage.token ?? "");
takeToken();
repeat(refreshNetwork);
repeat(refreshLink);
repeat(refreshWindows, WINDOWS_MS);
repeat(refreshLevels, LEVELS_MS);
