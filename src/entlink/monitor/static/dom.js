// Builds elements. A string only ever becomes a text node, so no name or message can become markup.

export const byId = (id) => document.getElementById(id);

export function html(tag, attributes = {}, ...children) {
  return fill(document.createElement(tag), attributes, children);
}

export function svg(tag, attributes = {}, ...children) {
  return fill(document.createElementNS(byId("map").namespaceURI, tag), attributes, children);
}

export function set(element, attributes) {
  for (const [name, value] of Object.entries(attributes)) {
    // The page's security policy allows styles only through the object model.
    if (name === "style") Object.entries(value).forEach((rule) => element.style.setProperty(...rule));
    else if (element.getAttribute(name) !== String(value)) element.setAttribute(name, value);
  }
  return element;
}

function fill(element, attributes, children) {
  set(element, attributes).append(...children.flat().filter((child) => child != null));
  return element;
}

export const words = (identifier) => identifier.replaceAll("_", " ");

export const pill = (state) => html("span", { class: `pill ${state}` }, words(state));

export const quiet = (text) => html("p", { class: "quiet" }, text);

/** A name that is too long for its line breaks after a colon or a slash, if that is enough. */
export const breakable = (name) => name.split(/(?<=[:/])/).flatMap((part, i) => (i ? [html("wbr"), part] : part));

export const anchor = (name) => html("a", { href: `#${name}`, draggable: false }, breakable(name));

export function figure(label, value, unit = "") {
  return html("div", {}, html("dt", {}, label), html("dd", {}, value, html("small", {}, unit)));
}

/** Gives `parent` these children by changing what it has, so that nothing jumps under the pointer.
 * Text that is selected, or that may be about to be, stays as it is. A state never does. */
export function patch(parent, ...children) {
  if (parent.matches(".pill")) return parent.replaceChildren(...children);
  if (parent.matches(":active")) return;
  const selection = getSelection();
  const isSelected = (node) => !selection.isCollapsed && selection.containsNode(node, true);
  const old = [...parent.childNodes];
  old.slice(children.length).forEach((node) => isSelected(node) || node.remove());
  children.forEach((fresh, index) => {
    const node = old[index];
    if (!node) return parent.append(fresh);
    if (node.isEqualNode(fresh)) return;
    if (node.nodeName !== fresh.nodeName || node.nodeType === Node.TEXT_NODE) {
      return isSelected(node) || node.replaceWith(fresh);
    }
    const isSameSubject = node.querySelector(".pill") && node.firstChild.isEqualNode(fresh.firstChild);
    if (node.matches("tr, .order") && isSelected(node) && !isSameSubject) return;
    for (const name of node.getAttributeNames()) fresh.hasAttribute(name) || node.removeAttribute(name);
    for (const { name, value } of fresh.attributes) {
      if (name === "style") node.style.cssText = value;
      else node.setAttribute(name, value);
    }
    patch(node, ...fresh.childNodes);
  });
}

/** Keeps a list's rows in their places while somebody points at it, or selects or tabs in it. */
export class SteadyList {
  #shown = new Map();
  #topic = null;

  constructor(element, keyOf) {
    Object.assign(this, { element, keyOf });
  }

  /** The items to draw. Another `topic` is another list, which may start afresh. */
  arrange(items, topic, limit) {
    const fresh = new Map(items.map((item) => [this.keyOf(item), item])), selection = getSelection();
    const selecting = !selection.isCollapsed && selection.containsNode(this.element, true);
    const held = selecting || this.element.matches(":hover, :has(:focus-visible)");
    const all = held && topic === this.#topic ? new Map([...this.#shown, ...fresh]) : fresh;
    [this.#shown, this.#topic] = [new Map([...all].slice(0, limit)), topic];
    return [...this.#shown.values()];
  }
}

/** Rows are [attributes, cells]. */
export function table(headings, rows) {
  const row = (tag, attributes, cells) => html("tr", attributes, cells.map((c) => html(tag, {}, c)));
  return html(
    "table",
    {},
    html("thead", {}, row("th", {}, headings)),
    html("tbody", {}, rows.map(([attributes, cells]) => row("td", attributes, cells))),
  );
}

export function showTip(event, ...children) {
  const tip = byId("tip");
  tip.replaceChildren(...children.filter((child) => child != null));
  tip.hidden = false;
  const beside = (at, size, room) => (at + size + 24 > room ? at - size - 14 : at + 14);
  tip.style.left = `${beside(event.clientX, tip.offsetWidth, innerWidth)}px`;
  tip.style.top = `${beside(event.clientY, tip.offsetHeight, innerHeight)}px`;
}

export function hideTip() {
  byId("tip").hidden = true;
}
