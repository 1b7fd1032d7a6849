// Builds elements. Strings become text nodes, so no value is ever parsed as markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

export const getElement = (id) => document.getElementById(id);

export const formatCount = (count) => Number(count).toLocaleString("en-US");

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.filter((child) => child || child === 0));
  return element;
}

export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS(SVG_NAMESPACE, tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children.filter(Boolean));
  return element;
}

export const createNote = (text) => createElement("p", { className: "note" }, text);

/** `tone` is "good", "warning", "bad" or empty. */
export const createBadge = (text, tone = "") =>
  createElement("span", { className: `badge ${tone}` }, text);

/** `headers` have a `name` and a `className`; `rows` are `tr` elements. */
export function createTable(headers, rows) {
  const cells = headers.map(({ name, className = "" }) =>
    createElement("th", { className: className === "code" ? "" : className, scope: "col" }, name),
  );
  const head = createElement("thead", {}, createElement("tr", {}, ...cells));
  const table = createElement("table", {}, head, createElement("tbody", {}, ...rows));
  return createElement("div", { className: "table-frame" }, table);
}

export function createBanner(tone, title, summary, details, ...controls) {
  const paragraphs = details.filter(Boolean).map((detail) => createElement("p", {}, detail));
  const text = createElement("div", {}, createElement("strong", {}, title), summary, ...paragraphs);
  return createElement("div", { className: `toolbar banner ${tone}` }, text, ...controls);
}

export function createErrorCard({ message, hint, sqlstate }) {
  const banner = createBanner("bad", "Error", message, [hint], sqlstate && createBadge(sqlstate));
  return createElement("section", { className: "card error", role: "alert" }, banner);
}
