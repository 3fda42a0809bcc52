// The page's building blocks. Everything from the cluster enters as a text node, never as markup.
const CHART = { left: 56, top: 8, bottom: 20 };
const UNKNOWN = "unknown";

const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
export const count = (number) => (number == null ? UNKNOWN : compact.format(number));

export function time(seconds) {
  if (seconds == null) return UNKNOWN;
  if (seconds < 1) return `${count(seconds * 1000)} ms`;
  if (seconds < 120) return `${count(seconds)} s`;
  const minutes = Math.floor(seconds / 60);
  const hours = Math.floor(minutes / 60);
  if (hours === 0) return `${minutes} min ${Math.floor(seconds % 60)} s`;
  return hours < 48 ? `${hours} h ${minutes % 60} min` : `${Math.floor(hours / 24)} d ${hours % 24} h`;
}

export function size(bytes) {
  if (bytes == null) return UNKNOWN;
  const power = bytes < 2 ** 20 ? 1 : bytes < 2 ** 30 ? 2 : 3;
  return `${(bytes / 1024 ** power).toFixed(1)} ${["", "KiB", "MiB", "GiB"][power]}`;
}

function fill(element, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children.flat().filter((child) => child != null && child !== false && child !== ""));
  return element;
}

export const part = (id) => document.getElementById(id);
export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
export const badge = (state, text = state) => html("span", { class: `badge ${state}` }, text);
export const quiet = (...children) => html("span", { class: "quiet" }, ...children);
export const withCode = (text) => text.split("`").map((piece, i) => (i % 2 ? html("code", {}, piece) : piece));
export const note = (text) => html("p", { class: "quiet" }, withCode(text));
export const name = (text) => html("bdi", {}, text);
export const objectName = (row) => [row.namespace != null && quiet(name(row.namespace), " / "), name(row.name)];
export const progress = (value, max, text) => [html("progress", { value, max }), html("span", { class: "figure" }, text)];

/** Shows the first few items, and the rest on a click. */
export function folded(items, shown, tag) {
  const rest = items.slice(shown);
  return [
    ...items.slice(0, shown),
    rest.length > 0 && html("details", { "data-key": "rest" }, html("summary", {}, `${rest.length} more`), html(tag, {}, rest)),
  ];
}

/** Changes only what differs, so that the reader's selection, focus and opened lists outlast a refresh. */
function patch(parent, wanted) {
  const keyOf = (node) => node.dataset?.key;
  const keys = new Set(wanted.map(keyOf));
  const keyed = new Map();
  for (const old of [...parent.childNodes].filter(keyOf)) {
    if (keys.has(keyOf(old))) keyed.set(keyOf(old), old);
    else old.remove();
  }
  let next = parent.firstChild;
  for (const fresh of wanted) {
    const old = keyOf(fresh) ? keyed.get(keyOf(fresh)) : next && !keyOf(next) && next.nodeName === fresh.nodeName && next;
    keyed.delete(keyOf(fresh));
    if (old && old === next) next = next.nextSibling;
    else parent.insertBefore(old || fresh, next);
    if (old) update(old, fresh);
  }
  while (next) {
    const surplus = next;
    next = next.nextSibling;
    surplus.remove();
  }
}

function update(old, fresh) {
  if (old.nodeType === Node.TEXT_NODE) {
    if (old.data !== fresh.data) old.data = fresh.data;
    return;
  }
  old.getAttributeNames().filter((each) => each !== "open" && !fresh.hasAttribute(each)).forEach((each) => old.removeAttribute(each));
  [...fresh.attributes].forEach(({ name, value }) => old.getAttribute(name) !== value && old.setAttribute(name, value));
  patch(old, [...fresh.childNodes]);
}

export const show = (id, ...children) => patch(part(id), [...html("div", {}, ...children).childNodes]);

/** A column is its heading, its class, and a function from a row to its cell. On a narrow screen each row is a card. */
export function table(rows, keyOf, columns) {
  const head = html("tr", {}, columns.map(([heading, kind]) => html("th", { class: kind }, heading)));
  const body = rows.map((row) => html("tr", { "data-key": JSON.stringify(keyOf(row)) },
    columns.map(([heading, kind, cell]) => html("td", { class: kind, "data-label": heading }, cell(row)))));
  return rows.length > 0 && html("table", { "data-key": columns[0][0] }, html("thead", {}, head), html("tbody", {}, body));
}

/** Each series is a class and its points, which are an age in seconds and a value, or null for a gap. */
export function chart({ label, width, height, series, format }) {
  const points = Object.values(series).flat();
  const seconds = 60 * Math.max(1, Math.ceil(Math.max(0, ...points.map(([age]) => age)) / 60));
  const highest = Math.max(0, ...points.map(([, value]) => value ?? 0)) || 1;
  const magnitude = 10 ** Math.floor(Math.log10(highest));
  const ceiling = magnitude * [1, 2, 4, 6, 8, 10].find((step) => step * magnitude >= highest);
  const x = (age) => width - 3 - ((width - 3 - CHART.left) * age) / seconds;
  const y = (value) => CHART.top + (height - CHART.top - CHART.bottom) * (1 - value / ceiling);
  const tick = (value) => (format === time && value >= 120 ? `${count(value / 60)} min` : format(value));
  const rules = [0, ceiling / 2, ceiling].flatMap((value) => [
    svg("line", { x1: CHART.left, x2: width, y1: y(value), y2: y(value) }),
    svg("text", { x: CHART.left - 6, y: y(value) + 4, "text-anchor": "end" }, tick(value)),
  ]);
  const ages = [[seconds, "start", `${seconds / 60} min ago`], [0, "end", "now"]].map(([age, anchor, text]) =>
    svg("text", { x: x(age), y: height - 4, "text-anchor": anchor }, text));
  const lines = Object.entries(series).map(([kind, own]) => {
    const steps = own.map(([age, value], i) => (value == null ? "" : `${own[i - 1]?.[1] == null ? "M" : "L"}${x(age)},${y(value)}h0`));
    return svg("path", { class: kind, d: steps.join("") });
  });
  return svg("svg", { width, height, role: "img", "aria-label": label }, rules, ages, lines);
}
