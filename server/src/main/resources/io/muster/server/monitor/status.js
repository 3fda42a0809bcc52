// The cluster's health, traffic, nodes and groups, and the loop that refreshes the page.
import { badge, chart, count, html, name, note, objectName, part, quiet, show, size, table, time, withCode } from "./parts.js";
import { showWork } from "./work.js";

const REFRESH_MILLIS = 2000;
const HISTORY_MILLIS = 300_000;
const WATCH_MILLIS = 500;
const SILENCE_MILLIS = 2000;
const TYPING_MILLIS = 300;
const MOST_LINKS = 8;

let latest;
let latestAt;
let shown = [];
let chosenGroup;
let typing;

const sum = (rows, field) => (rows.some((row) => row[field] == null) ? null : rows.reduce((total, row) => total + row[field], 0));
const answers = (node) => node.bytes != null;
const groupName = (group) => (group.directory ? "directory" : group.id);
/** With no calls there is no latency, which is not the same as an unknown one. */
const latency = (seconds) => (seconds == null ? "–" : time(seconds));

function showSummary(view) {
  const now = view.history[0] ?? {};
  const groups = view.groups.filter((group) => !group.directory);
  const figures = {
    "Calls a second": count(now.rate),
    "Median latency": latency(now.median),
    "99th percentile": latency(now.tail),
    "Nodes up": `${view.nodes.filter(answers).length} of ${view.nodes.length}`,
    Objects: count(sum(groups, "objects")),
    "Waiting calls": count(sum(groups, "waiters")),
  };
  show("cluster", `${view.cluster_id}, seen from node ${view.node}`);
  show("verdict", badge(view.verdict.state), " ", view.verdict.text);
  const advice = view.advice.map((text) => `A group is stuck. ${text}`);
  const quotas = (view.work.runs?.rows ?? []).filter((run) => run.over_quota)
    .map((run) => html("li", {}, "namespace ", name(run.name), " is over its quota, so calls that add data to it are refused"));
  show("problems", quotas, [...view.warnings, ...advice, ...view.problems].map((problem) => html("li", {}, withCode(problem))));
  show("figures", Object.entries(figures).map(([label, value]) => html("div", {}, html("dt", {}, label), html("dd", {}, value))));
}

/** A node that dies takes its part of the history with it, so the page keeps what it has shown, and adds only what is newer. */
function remember(view) {
  const periodMillis = view.period_seconds * 1000;
  const newer = view.history.map((period, i) => ({ ...period, at: latestAt - i * periodMillis }))
    .filter((period) => period.at > (shown[0]?.at ?? 0) + periodMillis / 2);
  shown = [...newer, ...shown].filter((period) => latestAt - period.at < HISTORY_MILLIS);
}

function showHistory(id, fields, format) {
  const points = (field) => shown.map((period) => [(latestAt - period.at) / 1000, period[field]]);
  const series = Object.fromEntries(fields.map((field) => [field, points(field)]));
  show(id, chart({ label: id, width: part(id).clientWidth, height: 140, series, format }));
}

function describe(group) {
  return `Group ${groupName(group)}: ${group.state}, primary ${group.primary < 0 ? "none" : group.primary}, `
    + `on nodes ${group.voters.join(", ")}, objects: ${count(group.objects)}`;
}

function showGroups(groups) {
  const states = Object.entries(Object.groupBy(groups, (group) => group.state));
  const chosen = groups.find((group) => group.id === chosenGroup);
  show("group-states", states.map(([state, rows]) => `${rows.length} ${state}`).join(", "));
  show("groups", groups.map((group) => html("button",
    { class: `group ${group.state}`, "data-key": group.id, "aria-label": describe(group), "aria-pressed": group === chosen })));
  show("group-detail", chosen ? describe(chosen) : "Choose a group to see its replicas.");
  const moves = ["moving", "splitting", "queued"].flatMap((state) => groups.filter((group) => group.state === state));
  show("moves", table(moves, groupName, [
    ["Group", "first", groupName],
    ["State", "", (group) => badge(group.state)],
    ["From nodes", "", (group) => group.voters.join(", ")],
    ["To nodes", "", (group) => group.target.join(", ")],
  ]) || note("No group is moving."));
}

function showNodes(nodes) {
  const known = (cell) => (node) => (answers(node) ? cell(node) : quiet("unknown"));
  show("nodes", table(nodes.toSorted((one, other) => (one.state === "up") - (other.state === "up")), (node) => node.id, [
    ["Node", "name first", (node) => [html("b", {}, node.id), " at ", node.address, node.zone && quiet(` in ${node.zone}`)]],
    ["State", "", (node) => badge(node.state)],
    ["Replicas", "number", (node) => node.replicas],
    ["Leads", "number", (node) => node.primaries],
    ["Data", "number", known((node) => size(node.bytes))],
    ["Calls/s", "number", known((node) => count(node.now?.rate))],
    ["99th percentile", "number", known((node) => latency(node.now?.tail))],
  ]));
}

function showAll(view) {
  showSummary(view);
  showWork(view.work);
  showHistory("rate", ["rate"], count);
  showHistory("latency", ["tail", "median"], time);
  showNodes(view.nodes);
  show("hottest", table(view.hottest, (hot) => [hot.namespace, hot.name], [
    ["Object", "name first", objectName],
    ["Type", "", (hot) => hot.type],
    ["Calls/s", "number", (hot) => count(hot.rate)],
  ]) || note("No calls just now."));
  showGroups(view.groups);
}

// A relative address would carry along a password from the page's own, which fetch refuses.
async function ask(path, millis) {
  const response = await fetch(new URL(path, location.origin + location.pathname), { signal: AbortSignal.timeout(millis) });
  if (!response.ok) throw new Error(await response.text());
  return response;
}

function showSilence(failure) {
  const why = failure.name === "TimeoutError" ? "" : ` (${failure.message.trim()})`;
  const age = latest ? `, so what is shown is ${time(Math.round((Date.now() - latestAt) / 1000))} old` : "";
  const links = (latest?.nodes ?? []).filter((node) => node.id !== latest.node && node.http)
    .toSorted((one, other) => answers(other) - answers(one)).slice(0, MOST_LINKS)
    .flatMap((node, i) => [i > 0 && ", ", html("a", { href: `${location.protocol}//${node.http}/` }, `node ${node.id}`)]);
  show("verdict", badge("down", "no answer"), ` This node does not answer${why}${age}. Try the page of `, links.length ? links : "another node", ".");
  document.body.classList.add("stale");
}

async function load() {
  const search = part("search").value;
  try {
    const view = await (await ask(`status.json?${new URLSearchParams({ search })}`, 10_000)).json();
    if (search !== part("search").value) return;
    latest = view;
    latestAt = Date.now();
    remember(latest);
    showAll(latest);
    document.body.classList.remove("stale");
  } catch (failure) {
    showSilence(failure);
  }
}

async function refresh() {
  await load();
  setTimeout(refresh, REFRESH_MILLIS);
}

/** The data may take seconds when other nodes are down, so this node's own silence is found by a quicker question. */
async function watch() {
  await ask("health", SILENCE_MILLIS).catch(showSilence);
  setTimeout(watch, WATCH_MILLIS);
}

// The rows at hand are filtered at once. The node then finds those that were cut from the list.
part("search").addEventListener("input", () => {
  if (latest) showWork(latest.work);
  clearTimeout(typing);
  typing = setTimeout(load, TYPING_MILLIS);
});
for (const event of ["pointerover", "focusin", "click"]) {
  part("groups").addEventListener(event, ({ target }) => {
    if (!target.dataset.key) return;
    chosenGroup = Number(target.dataset.key);
    showGroups(latest.groups);
  });
}
addEventListener("resize", () => latest && !document.body.classList.contains("stale") && showAll(latest));
refresh();
watch();
