// The headline figures and the three charts, from the history of the whole network.

import { Chart } from "./chart.js";
import { byId, figure, patch, words } from "./dom.js";
import { number, sum } from "./numbers.js";

const NAMED_REASONS = 3;
/** These reasons have the colour of the link's state. Each other one gets a spare colour. */
const REASON_COLOURS = { overloaded: "overloaded", link_down: "down", link_dark: "dark", link_noisy: "rose", catching_up: "catching_up" };
const SPARE_COLOURS = ["sand", "lime", "text"];

const all = (rates) => sum(Object.values(rates));
const ifKnown = (read) => (sample) => (sample.known ? read(sample) : null);

export class Trends {
  #goodput = new Chart(byId("goodput"), "Goodput", "orders/s", { filled: true });
  #refusals = new Chart(byId("refusals"), "Refusals", "per s", { stacked: true, empty: "None" });
  #waits = new Chart(byId("waits"), "Waits", "ms, stored orders", { empty: "None fulfilled" });

  show(history, window_s = 0) {
    const times = history.map((sample) => sample.time_s);
    const series = (name, colour, read) => ({ name, colour, values: history.map(ifKnown(read)) });
    this.#goodput.show(times, [
      series("fulfilled", "busy", (sample) => sample.fulfilled),
      series("failed", "down", (sample) => all(sample.failed)),
    ]);

    const reasons = commonestReasons(history), named = reasons.slice(0, NAMED_REASONS);
    const count = (sample, some) => sum(some.map((reason) => sample.refused[reason] ?? 0));
    const others = series("other", "idle", (sample) => count(sample, reasons.slice(NAMED_REASONS)));
    this.#refusals.show(times, [
      ...named.map((r, i) => series(words(r), REASON_COLOURS[r] ?? SPARE_COLOURS[i], (s) => count(s, [r]))),
      ...(reasons.length > NAMED_REASONS ? [others] : []),
    ]);

    const percentiles = [["median", "busy"], ["p90", "catching_up"], ["p99", "rose"]];
    const wait = ([name, colour], i) => series(name, colour, (s) => s.wait_ms?.[i] ?? null);
    this.#waits.show(times, percentiles.map(wait));
    if (history.length) showFigures(history.at(-1), overWindow(history, window_s));
  }
}

/** Measured pairs and failures come in bursts, so one sample has none and the next too many. */
function overWindow(history, window_s) {
  const last = history.at(-1);
  const recent = history.filter((s) => s === last || (s.known && s.time_s > last.time_s - window_s));
  const pairs = sum(recent.map((sample) => sample.pairs)) / recent.length;
  const kept = sum(recent.map((sample) => sample.fulfilled));
  const ended = kept + sum(recent.map((sample) => sample.broken));
  return { window_s, pairs, kept, ended, isPartial: recent.some((sample) => sample.left_out) };
}

function commonestReasons(history) {
  const totals = new Map();
  for (const [reason, rate] of history.flatMap((sample) => Object.entries(sample.refused))) {
    totals.set(reason, (totals.get(reason) ?? 0) + rate);
  }
  return [...totals.keys()].sort((a, b) => totals.get(b) - totals.get(a));
}

function showFigures({ known, fulfilled, refused, failed, wait_ms, left_out }, mean) {
  const rate = (label, value, unit, isPartial = left_out) =>
    known ? figure(label, `${isPartial ? "≥ " : ""}${number(value)}`, unit) : figure(label, "unknown");
  patch(
    byId("figures"),
    rate("Fulfilled", fulfilled, "orders/s"),
    rate(`Delivered, ${mean.window_s} s`, mean.pairs, "pairs/s", mean.isPartial),
    rate("Refused", all(refused), "orders/s"),
    figure("Promises kept", known && mean.ended ? String(Math.floor(1000 * (mean.kept / mean.ended)) / 10) : "–", `% in ${mean.window_s} s`),
    figure("Median wait", wait_ms ? number(wait_ms[0]) : "–", "ms"),
  );
}
