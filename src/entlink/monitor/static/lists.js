// The foot of the page: whose orders were refused or failed, and what has happened.

import { SteadyList, anchor, breakable, byId, html, patch, pill, quiet, table } from "./dom.js";
import { clock, duration, number, percent, plural } from "./numbers.js";

const MAX_ROWS = 500;

const why = ({ reason, cause, limit }) => (cause ? `${reason}/${limit ?? cause}` : (reason ?? "no reason given"));
const scroller = (id) => byId(id).querySelector(".scroll");
const setbacks = new SteadyList(scroller("setbacks"), (g) => [g.node, g.app, g.link, g.outcome, why(g)].join());
const events = new SteadyList(scroller("events"), (e) => [e.time_s, e.subject, e.kind].join());

/** `answer` is null if there was none. */
export function showSetbacks(answer, filter) {
  const { groups = [], count = 0, silent = [] } = answer ?? {};
  const notes = [
    filter && `for ${filter}`,
    count > groups.length && `the latest ${groups.length} of ${number(count)} kinds`,
    "of the last day, or since each node started",
    silent.length && `${plural(silent.length, "silent node")} may have more`,
  ];
  byId("setbacks").querySelector("small").textContent = notes.filter(Boolean).join(" · ");
  const rows = setbacks.arrange(groups, filter, MAX_ROWS).map((group) => {
    const [last] = group.recent;
    const fate = `${group.outcome}: ${why(group)}`;
    const cells = [
      html("div", {}, html("code", {}, breakable(`${group.node}/${group.app}`)), receivers(group)),
      group.link ? anchor(group.link) : "–",
      html("span", { class: `why ${group.outcome}`, title: group.meaning ?? "" }, fate),
      number(group.count),
      ...(last
        ? [duration(1000 * last.age_s), html("code", {}, breakable(last.order)), asked(last.terms), percent(last.chance)]
        : ["long", "–", "–", "–"]),
    ];
    return [{}, cells];
  });
  const headings = ["Application", "Link", "Outcome", "Orders", "Ago", "Latest", "It asked for", "Chance"];
  patch(setbacks.element, rows.length ? table(headings, rows) : quiet(answer ? nothing(silent, filter) : "Unknown"));
}

const receivers = ({ receivers }) => (receivers.length ? html("small", {}, `→ ${receivers.join(", ")}`) : null);

function nothing(silent, filter) {
  const none = silent.length ? "None at the nodes that answer" : "None";
  const namesAnOrder = /\/\S+\//.test(filter);
  return namesAnOrder ? `${none}. Only each line's latest order is searched, so try \`entlink explain\`.` : none;
}

/** All of them, or those that concern the `selected` node or link. */
export function showEvents(all, selected, named) {
  const near = selected && [selected, ...(selected.links ?? [selected.a, selected.b])];
  const names = new Set(near?.map((item) => item.name));
  const own = all.filter((event) => !selected || names.has(event.subject));
  const rows = events.arrange(own, selected?.name, MAX_ROWS).map(({ time_s, subject, kind, detail }) => [
    {},
    [clock(time_s), named.has(subject) ? anchor(subject) : html("code", {}, subject), html("div", {}, pill(kind), detail && html("small", {}, detail))],
  ]);
  patch(events.element, rows.length ? table(["Time", "Where", "What"], rows) : quiet("None"));
}

function asked({ mode, pairs, together, min_fidelity, deadline_ms, period_ms }) {
  const kind = mode === "measure" ? "measured" : together ? "together" : "stored";
  const when = period_ms ? `every ${duration(period_ms)}` : `in ${duration(deadline_ms)}`;
  return `${number(pairs)} ${kind}, fidelity ${min_fidelity}, ${when}`;
}
