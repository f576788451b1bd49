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

export const clock = (time_s) => new Date(time_s * 1000).toLocaleTimeString("en-GB");

export const plural = (count, noun) => `${number(count)} ${noun}${count === 1 ? "" : "s"}`;
