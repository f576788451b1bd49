// A link's coming days: one row a day, in which each window is as tall as its part of the link.

import { breakable, html, quiet } from "./dom.js";
import { number, plural } from "./numbers.js";

const DAYS = 7;
const MAX_LISTED = 20;
const MAX_DRAWN = 300;

const day = (at) => at.toLocaleDateString("en-GB", { weekday: "short", day: "numeric", month: "short" });
const hour = (at) => at.toLocaleTimeString("en-GB", { hour: "2-digit", minute: "2-digit" });
const span = ({ start, end }) => `${day(start)} ${hour(start)} to ${day(end) === day(start) ? "" : `${day(end)} `}${hour(end)}`;
const terms = (w) => `${number(w.pairs_per_s)} pairs/s, ${plural(w.qubits, "qubit")}`;
const percent = (part) => `${100 * part}%`;

/** `answer` is null until an end has answered, or has only a `failure`. */
export function calendar(answer, calibration) {
  const now = new Date();
  const all = (answer?.windows ?? []).map((w) => ({ ...w, start: new Date(w.start), end: new Date(w.end) }));
  const coming = all.filter((w) => !w.ended && w.end > now);
  const heading = html("h3", {}, `Coming days${answer?.windows ? `: ${plural(coming.length, "window")}` : ""}${answer?.are_recorded ? ", as last recorded" : ""}`);
  if (!coming.length) return [heading, quiet(answer?.windows ? "Nothing is reserved." : (answer?.failure ?? "Asking the link"))];
  const rate = calibration.emitters * calibration.attempt_hz * calibration.success_prob;
  const drawn = stacked(coming.slice(0, MAX_DRAWN), (w) => Math.max(w.pairs_per_s / rate, w.qubits / calibration.qubits));
  const midnight = (days) => new Date(now.getFullYear(), now.getMonth(), now.getDate() + days);
  const rows = Array.from({ length: DAYS }, (_, n) => row(drawn, midnight(n), midnight(n + 1), now));
  const hours = html("span", { class: "hours quiet" }, ["00", "06", "12", "18"].map((text) => html("span", {}, text)));
  const listed = coming.slice(0, MAX_LISTED).map((w) =>
    html("div", { class: "order" }, html("code", {}, breakable(w.name)), html("span", { class: "quiet" }, terms(w)), quiet(span(w))),
  );
  const more = coming.length > MAX_LISTED ? [quiet(`and ${number(coming.length - MAX_LISTED)} more`)] : [];
  return [heading, html("div", { class: "days" }, ...rows, html("span"), hours), html("div", { class: "windows scroll" }, listed, more)];
}

/** The windows come by their starts. Each lies on those before it that it overlaps. */
function stacked(windows, partOf) {
  const placed = [];
  for (const w of windows) {
    const part = partOf(w), below = placed.filter((other) => other.end > w.start);
    const floors = [0, ...below.map((other) => other.floor + other.part)].sort((a, b) => a - b);
    const isFree = (floor) => below.every((other) => floor + part <= other.floor || other.floor + other.part <= floor);
    placed.push({ ...w, part, floor: floors.find(isFree) });
  }
  return placed;
}

function row(windows, from, until, now) {
  const at = (time) => Math.min(Math.max((time - from) / (until - from), 0), 1);
  const bars = windows.filter((w) => w.start < until && w.end > from).map((w) => {
    const style = { left: percent(at(w.start)), width: percent(at(w.end) - at(w.start)), bottom: percent(w.floor), height: percent(w.part) };
    return html("i", { style, title: `${w.name}: ${terms(w)}, ${span(w)}` });
  });
  const past = html("b", { style: { width: percent(at(now)) } });
  return [html("span", { class: "quiet" }, day(from)), html("span", { class: "day" }, past, bars)];
}
