// The service that one application or link got, as the record store has it.

import { anchor, breakable, byId, figure, html, patch, quiet, table, words } from "./dom.js";
import { clock, duration, number, percent } from "./numbers.js";

const HEADINGS = ["Application", "Link", "Asked", "Refused", "Fulfilled", "Failed", "Periods served", "Median wait", "p99"];

const periods = (level) => (level.periods_due ? `${number(level.periods_served)} of ${number(level.periods_due)}` : "–");
/** A percentile is its bucket's upper edge. */
const wait = (level, name) => (level.waits ? `${level.waits[name] < level.waits.max_ms ? "≤ " : ""}${duration(level.waits[name])}` : "–");

/** `answer` is null while nothing is asked, and has a `notice` in place of figures if there are none. */
export function showLevels(answer, name) {
  const card = byId("levels"), { since_s, read_s, total, parts, count, are_received, is_known, notice } = answer ?? {};
  const since = since_s && new Date(since_s * 1000).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "short" });
  card.querySelector("small").textContent = since ? `of ${total && are_received ? "orders to " : ""}${name} since ${since}, read at ${clock(read_s)}` : "";
  const body = card.querySelector(".scroll");
  const none = is_known ? `No orders of “${name}” are recorded for that time.` : `The network has no application or link “${name}”.`;
  if (!total) return patch(body, ...(answer ? [quiet(notice ?? none)] : []));
  const share = (part) => (total.asked ? percent(part / total.asked) : "");
  const rows = parts.map((level) => [
    {},
    [
      html("code", {}, breakable(`${level.node}/${level.app}`)),
      level.link ? anchor(level.link) : "–",
      ...[level.asked, level.refused, level.fulfilled, level.failed].map(number),
      periods(level),
      wait(level, "p50_ms"),
      wait(level, "p99_ms"),
    ],
  ]);
  patch(
    body,
    ...(["complete", "presumed"].includes(total.state) ? [] : [html("p", { class: "warning overloaded" }, "The store may lack some of these orders.")]),
    html(
      "dl",
      {},
      figure("Asked", number(total.asked)),
      ...["Refused", "Fulfilled", "Failed"].map((label) => figure(label, number(total[label.toLowerCase()]), share(total[label.toLowerCase()]))),
      figure("Open or unconfirmed", number(total.running + total.unconfirmed)),
      figure("Periods served", periods(total)),
      figure("Median wait", wait(total, "p50_ms")),
      figure("Longest wait", wait(total, "max_ms")),
    ),
    html("p", { class: "reasons" }, reasons("refused", total.refused_by), reasons("failed", total.failed_by)),
    table(HEADINGS, rows),
    quiet("An order that never reached its node is not counted."),
    ...(count > parts.length ? [quiet(`These are the busiest ${parts.length} of ${number(count)}.`)] : []),
  );
}

function reasons(outcome, counts) {
  const commonest = Object.entries(counts).sort(([, a], [, b]) => b - a);
  return commonest.map(([why, n]) => html("span", { class: `pill ${outcome}` }, `${number(n)} ${outcome}: ${words(why.replace(":", "/")) || "no reason given"}`));
}
