// A chart of some series over time, with a legend of their latest values.

import { hideTip, html, showTip, svg } from "./dom.js";
import { clock, number, sum } from "./numbers.js";

const PAD = { left: 42, right: 14, top: 8, bottom: 22 };
const TIME_STEPS_S = [5, 10, 15, 30, 60, 120, 300, 600, 1800, 3600, 21_600, 86_400];
const TIME_LABEL_PX = 90;

export class Chart {
  #times = [];
  #series = [];

  constructor(card, title, unit, { stacked = false, filled = stacked, empty = "" } = {}) {
    Object.assign(this, { unit, stacked, filled, empty });
    this.legend = html("div", { class: "keys" });
    this.root = svg("svg", { class: "plot", role: "img", "aria-label": `${title} over time` });
    const heading = html("h2", {}, title, html("small", {}, unit));
    card.append(html("div", { class: "bar" }, heading, this.legend), html("div", {}, this.root));
    this.root.addEventListener("pointermove", (event) => this.#inspect(event));
    this.root.addEventListener("pointerleave", hideTip);
    new ResizeObserver(() => this.#draw()).observe(this.root);
  }

  /** Each series has a `name`, a `colour` and `values`, in which null is a gap. */
  show(times, series) {
    [this.#times, this.#series] = [times, series];
    this.legend.replaceChildren(...series.map((one) => key(one, times.length - 1)));
    this.#draw();
  }

  #draw() {
    const { width, height } = this.root.getBoundingClientRect(), times = this.#times;
    const middle = { x: width / 2, y: height / 2, class: "middle" };
    if (times.length < 2) return this.root.replaceChildren(svg("text", middle, "Gathering data"));

    const bands = this.#bands();
    const step = roundStep(Math.max(1, ...bands.flatMap((band) => band.high)) / 4);
    const peak = Math.max(step, ...bands.flatMap((band) => band.high));
    const lines = Math.ceil(peak / step), span = times.at(-1) - times[0];
    const plotWidth = width - PAD.left - PAD.right, floor = height - PAD.bottom;
    const x = (this.x = (time) => PAD.left + ((time - times[0]) / span) * plotWidth);
    const y = (value) => floor - (value / (lines * step)) * (floor - PAD.top);

    const marks = [];
    for (let i = 0; i <= lines; i++) {
      const at = y(i * step);
      marks.push(svg("line", { x1: PAD.left, x2: width - PAD.right, y1: at, y2: at }));
      marks.push(svg("text", { x: PAD.left - 8, y: at + 4, class: "end" }, number(i * step)));
    }
    const every = TIME_STEPS_S.find((s) => (s / span) * plotWidth > TIME_LABEL_PX) ?? span;
    for (let time = Math.ceil(times[0] / every) * every; x(time) < width - 28; time += every) {
      marks.push(svg("text", { x: x(time), y: height - 5, class: "middle" }, clock(time)));
    }
    for (const { colour, low, high } of bands.reverse()) {
      const style = { "--colour": `var(--${colour})` };
      const points = (values) => values.map((value, i) => `${x(times[i])},${y(value)}`);
      const outline = [...points(high), ...points(low).reverse()].join(" ");
      // A run starts with a dash, so that a lone value shows.
      const moves = points(high).map((point, i) =>
        high[i] === null ? "" : high[i - 1] == null ? `M${point}m-2,0h4` : `L${point}`,
      );
      if (this.filled) marks.push(svg("polygon", { points: outline, style }));
      marks.push(svg("path", { d: moves.join(""), style }));
    }
    if (bands.every((band) => band.high.every((value) => !value))) {
      marks.push(svg("text", middle, this.empty));
    }
    this.root.replaceChildren(...marks);
  }

  #bands() {
    return this.#series.map(({ colour, values }, index) => {
      const below = this.stacked ? this.#series.slice(0, index) : [];
      const low = values.map((_, i) => sum(below.map((other) => other.values[i])));
      return { colour, low, high: values.map((value, i) => (value === null ? null : low[i] + value)) };
    });
  }

  #inspect(event) {
    if (this.#times.length < 2) return;
    const at = event.clientX - this.root.getBoundingClientRect().left;
    const distances = this.#times.map((time) => Math.abs(this.x(time) - at));
    const index = distances.indexOf(Math.min(...distances));
    const heading = html("b", {}, `${clock(this.#times[index])}, ${this.unit}`);
    showTip(event, heading, ...this.#series.map((one) => key(one, index)));
  }
}

function key({ name, colour, values }, index) {
  const value = values[index] == null ? "–" : number(values[index]);
  const style = { "--colour": `var(--${colour})` };
  return html("span", { class: "key", style }, name, html("b", {}, value));
}

/** The least of 1, 2 or 5 times a power of ten that is no smaller than `rough`. */
function roundStep(rough) {
  const power = 10 ** Math.floor(Math.log10(rough));
  return power * [1, 2, 5, 10].find((factor) => factor * power >= rough);
}
