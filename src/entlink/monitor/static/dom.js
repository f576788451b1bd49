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
    else element.setAttribute(name, value);
  }
  return element;
}

function fill(element, attributes, children) {
  set(element, attributes).append(...children.flat().filter((child) => child != null));
  return element;
}

export const words = (identifier) => identifier.replaceAll("_", " ");

export const pill = (state) => html("span", { class: `pill ${state}` }, words(state));

export function figure(label, value, unit = "") {
  return html("div", {}, html("dt", {}, label), html("dd", {}, value, html("small", {}, unit)));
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
