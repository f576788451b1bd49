// Sums and how they are written.

export const sum = (values) => values.reduce((a, b) => a + b, 0);

/** The total of the `kind:REASON` counters. */
export function total(counters, kind) {
  return sum(Object.entries(counters).map(([key, n]) => (key.startsWith(`${kind}:`) ? n : 0)));
}

export function number(value) {
  return value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });
}

export function duration(ms) {
  const units = [["h", 3_600_000], ["min", 60_000], ["s", 1000]];
  const [unit, length] = units.find(([, length]) => ms >= 2 * length) ?? ["ms", 1];
  return `${number(ms / length)} ${unit}`;
}

/** Rounded, but never to a certainty that was not given. */
export function percent(chance) {
  if (chance > 0 && chance < 0.001) return "<0.1%";
  return chance > 0.999 && chance < 1 ? ">99.9%" : `${Number((100 * chance).toFixed(1))}%`;
}

export const clock = (time_s) => new Date(time_s * 1000).toLocaleTimeString("en-GB");

export const plural = (count, noun) => `${number(count)} ${noun}${count === 1 ? "" : "s"}`;
