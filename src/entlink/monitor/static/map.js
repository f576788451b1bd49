// The map. At a thousand links it stays readable by saying little about the healthy ones: they fade
// with their traffic, trouble is drawn on top, and a name is written only where there is room.

import { set, svg } from "./dom.js";
import { arrange } from "./layout.js";
import { has, isTrouble } from "./network.js";

const MAX_ZOOM = 16;
const NODE_REACH_PX = 9;
const LINK_REACH_PX = 6;
const DRAG_PX = 4;
const CROWD = 60; // with fewer links, nothing needs to fade
const LOUD_LINKS = 40; // with more in trouble, they fade too, and leave the eye to their nodes
const MAX_LINES = 1500; // more would hide each other, and take seconds to paint
const LABELS = 14; // at the widest view of a crowd, besides those of trouble and the selection
const LETTER_PX = 6.7;

export class NetworkMap {
  #view = { zoom: 1, x: 0, y: 0 };
  #network = null;
  #shapes = new Map();
  #drawn = [];
  #selected = null;
  #hovered = null;
  #pointer = null;
  #only = null;
  #drag = null;

  /** `on` has hover(item, event), select(item) and zoom(isZoomed). */
  constructor(root, on) {
    this.root = root;
    this.on = on;
    this.layers = { links: svg("g"), nodes: svg("g"), labels: svg("g") };
    root.append(...Object.values(this.layers));
    root.addEventListener("pointerdown", (event) => this.#press(event));
    root.addEventListener("pointermove", (event) => this.#move(event));
    root.addEventListener("pointerup", (event) => this.#release(event));
    root.addEventListener("pointerleave", (event) => this.#hover(null, event));
    root.addEventListener("wheel", (event) => this.#zoom(event), { passive: false });
    new ResizeObserver(() => this.#draw()).observe(root);
  }

  /** `only` is a link state or mark to single out, or null. */
  show(network, selected, only) {
    if (network !== this.#network) this.#build(network);
    [this.#selected, this.#only] = [selected, only];
    if (this.#hovered) this.on.hover(this.#hovered, this.#pointer);
    this.#draw();
  }

  fit() {
    this.#pan(1, 0, 0);
  }

  #build(network) {
    if (this.#hovered) this.on.hover(null);
    [this.#network, this.#hovered] = [network, null];
    arrange(network.nodes, network.links);
    this.#shapes.clear();
    for (const [kind, tag] of [["links", "line"], ["nodes", "circle"]]) {
      for (const item of network[kind]) this.#shapes.set(item, svg(tag, { "data-name": item.name }));
    }
    this.layers.nodes.replaceChildren(...network.nodes.map((node) => this.#shapes.get(node)));
  }

  #draw() {
    if (!this.#network) return;
    const { nodes, links } = this.#network, { zoom, x, y } = this.#view;
    const { width, height } = this.root.getBoundingClientRect();
    const crowded = links.length > CROWD;
    const margin = Math.max(26, crowded ? 0 : Math.min(width, height) / Math.max(4, links.length / 2));
    const shrink = Math.min(1, zoom * Math.sqrt(MAX_LINES / links.length));
    for (const node of nodes) {
      node.px = x + zoom * (margin + node.x * (width - 2 * margin));
      node.py = y + zoom * (margin + node.y * (height - 2 * margin));
      node.radius = crowded ? 1.1 * Math.sqrt(node.links.length) * zoom ** 0.35 * shrink : 7;
    }
    const focus = this.#hovered ?? this.#selected;
    const near = new Set(focus ? (focus.links ?? [focus]).flatMap((l) => [l, l.a, l.b]) : []);
    this.#drawLinks(near, Boolean(focus?.links), crowded, width, height);
    for (const node of nodes) {
      const marked = isTrouble(node) || node.restarted || near.has(node);
      set(this.#shapes.get(node), {
        cx: node.px,
        cy: node.py,
        r: Math.max(node.radius, near.has(node) ? 4.5 : marked ? 4.5 * shrink : 0),
        class: `${node.state}${node.restarted ? " restarted" : ""}${near.has(node) ? " near" : ""}`,
      });
    }
    this.#drawLabels(near, crowded ? LABELS * zoom ** 2 : Infinity, width, height);
  }

  #drawLinks(near, fadeOthers, crowded, width, height) {
    const { links } = this.#network;
    const top = Math.max(1, ...links.map((link) => link.pairs));
    const floor = crowded ? 0.17 * this.#view.zoom ** 0.4 : 0.6;
    const isLoud = (link) => isTrouble(link) || link.state === "overloaded" || link.restarted;
    const volume = Math.min(1, LOUD_LINKS / links.filter(isLoud).length) ** 0.7;
    const isSingled = (link) => near.has(link) || Boolean(this.#only && has(link, this.#only));
    const isInView = ({ px, py }) => px > 0 && px < width && py > 0 && py < height;
    const lengthOf = (link) => Math.hypot(link.a.x - link.b.x, link.a.y - link.b.y);
    const claim = (link) => 8 * near.has(link) + 4 * isSingled(link) + 2 * Boolean(isLoud(link)) + link.pairs / top - lengthOf(link);
    const fits = links.length <= MAX_LINES;
    this.#drawn = fits ? links : mostOf(links.filter(({ a, b }) => isInView(a) || isInView(b)), claim);
    const layers = [[], []];
    for (const link of this.#drawn) {
      const load = Math.sqrt(link.pairs / top);
      // A long line would otherwise take more of the eye than a short one with the same traffic.
      const weight = crowded ? Math.min(1, 0.15 / lengthOf(link)) ** 0.7 : 1;
      const singled = isSingled(link);
      const loud = singled || isLoud(link);
      const strength = singled ? 1 : loud ? volume : Math.min(1, floor * weight + 0.9 * load);
      const faded = !singled && (this.#only || fadeOthers);
      const shape = set(this.#shapes.get(link), {
        x1: link.a.px,
        y1: link.a.py,
        x2: link.b.px,
        y2: link.b.py,
        class: `${link.state}${has(link, "failing") ? " failing" : ""}${link.restarted && !isTrouble(link) ? " restarted" : ""}${link === this.#selected ? " chosen" : ""}`,
        opacity: faded ? 0.22 * strength : strength,
        "stroke-width": (crowded ? 0.8 : 2) + 1.8 * load + (loud ? 0.4 : 0),
      });
      layers[Number(Boolean(loud))].push(shape);
    }
    this.layers.links.replaceChildren(...layers.flat());
  }

  #drawLabels(near, quota, width, height) {
    const urgency = (node) => (near.has(node) ? 2 : Number(isTrouble(node) || node.restarted));
    const wanted = this.#network.nodes
      .filter(({ px, py }) => px > 0 && px < width && py > 0 && py < height)
      .sort((a, b) => urgency(b) - urgency(a) || b.links.length - a.links.length);
    const placed = [];
    for (const node of wanted) {
      if (placed.length >= quota && !urgency(node)) break;
      const half = (node.name.length * LETTER_PX) / 2;
      const x = Math.min(Math.max(node.px, half + 2), width - half - 2);
      const y = node.py - Math.max(node.radius, 4.5) - 5;
      const clashes = (l) => Math.abs(l.x - x) < l.half + half + 4 && Math.abs(l.y - y) < 14;
      if (!placed.some(clashes)) placed.push({ node, x, y, half });
    }
    const look = (node) => (near.has(node) ? "near" : isTrouble(node) ? node.state : "");
    const text = ({ node, x, y }) => svg("text", { x, y, class: look(node) }, node.name);
    this.layers.labels.replaceChildren(...placed.map(text));
  }

  #point(event) {
    const { left, top } = this.root.getBoundingClientRect();
    return [event.clientX - left, event.clientY - top];
  }

  #itemAt(event) {
    const [x, y] = this.#point(event), { nodes = [] } = this.#network ?? {};
    const shown = this.#drawn.filter((link) => has(link, this.#only));
    return (
      nearest(nodes, NODE_REACH_PX, (node) => Math.hypot(node.px - x, node.py - y)) ??
      nearest(shown, LINK_REACH_PX, (link) => distanceToLink(link, x, y))
    );
  }

  #press(event) {
    this.#drag = { from: this.#point(event), view: this.#view, moved: false };
    this.root.setPointerCapture(event.pointerId);
  }

  #move(event) {
    const drag = this.#drag;
    if (!drag) return this.#hover(this.#itemAt(event), event);
    const [dx, dy] = this.#point(event).map((at, axis) => at - drag.from[axis]);
    drag.moved ||= Math.hypot(dx, dy) > DRAG_PX;
    if (drag.moved) this.#pan(drag.view.zoom, drag.view.x + dx, drag.view.y + dy);
  }

  #release(event) {
    if (this.#drag && !this.#drag.moved) this.on.select(this.#itemAt(event));
    this.#drag = null;
  }

  #hover(item, event) {
    this.#pointer = event;
    this.on.hover(item, event);
    if (item === this.#hovered) return;
    this.#hovered = item;
    this.root.classList.toggle("pointing", Boolean(item));
    this.#draw();
  }

  #zoom(event) {
    event.preventDefault();
    const [x, y] = this.#point(event), old = this.#view;
    const zoom = Math.min(MAX_ZOOM, Math.max(1, old.zoom * Math.exp(-event.deltaY / 400)));
    this.#pan(zoom, x - ((x - old.x) * zoom) / old.zoom, y - ((y - old.y) * zoom) / old.zoom);
  }

  #pan(zoom, x, y) {
    const { width, height } = this.root.getBoundingClientRect();
    const within = (offset, size) => Math.min(0, Math.max(offset, size * (1 - zoom)));
    this.#view = { zoom, x: within(x, width), y: within(y, height) };
    this.on.zoom(zoom > 1);
    this.#draw();
  }
}

function mostOf(links, claim) {
  const ranked = links.map((link) => [claim(link), link]).sort(([a], [b]) => b - a);
  return ranked.slice(0, MAX_LINES).map(([, link]) => link);
}

function nearest(items, reach, distanceOf) {
  let best = null;
  for (const item of items) {
    const distance = distanceOf(item);
    if (distance < reach) [best, reach] = [item, distance];
  }
  return best;
}

function distanceToLink({ a, b }, x, y) {
  const dx = b.px - a.px, dy = b.py - a.py;
  const along = ((x - a.px) * dx + (y - a.py) * dy) / (dx * dx + dy * dy);
  const t = Math.min(1, Math.max(0, along));
  return Math.hypot(a.px + t * dx - x, a.py + t * dy - y);
}
