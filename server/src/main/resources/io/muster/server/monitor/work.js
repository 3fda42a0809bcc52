// What the runs are doing: namespaces, tasks and waits.
import { badge, chart, folded, html, name, note, objectName, part, progress, quiet, show, size, table, time } from "./parts.js";
import { showWatched } from "./runs.js";

const SHOWN = 8;
const LINES = 5;
const RUN_WIDTH = 340;
const HOLD_UPS = { dead: "died or went silent", slow: "was slow, but alive", late: "was late, and was not heard from again", failed: "failed at its task" };

const keyOf = (row) => [row.namespace, row.name];
const age = (millis) => time(millis == null ? null : Math.floor(millis / 1000) || millis / 1000);
const cut = (more, what, command) => more > 0 && note(`${more} more ${what} not shown. \`muster ${command}\` lists them.`);

function slowRound(round) {
  return html("li", {}, html("b", {}, time(round.seconds)), " ", name(round.object), round.type !== "tasks" && `, round ${round.round}`,
    quiet(` at ${new Date(round.ended).toLocaleString()}`),
    round.last.length > 0 && quiet("; last: ", name(round.last.join(", ")), ` by ${time(round.late_seconds)}`),
    quiet(`; workers: ${time(round.workers_seconds)}; uploads: ${time(round.uploads_seconds)}; commit: ${time(round.commit_seconds)}`),
    round.outage_seconds > 0 && `; an outage took ${time(round.outage_seconds)}`,
    Object.entries(round.hold_ups).flatMap(([holder, how]) => ["; ", name(holder), ` ${HOLD_UPS[how]}`]),
    Object.entries(round.troubles).map(([node, trouble]) => `; ${node} was ${trouble}`));
}

function run(row, width) {
  const latest = row.rounds[0];
  const lines = [...Map.groupBy(row.rounds, (point) => point.object)].slice(0, LINES).sort(([one], [other]) => `${one}`.localeCompare(other));
  const facts = {
    Memory: row.quota_bytes == null ? `${size(row.bytes)}, no quota` : `${size(row.bytes)} of ${size(row.quota_bytes)}`,
    "Expires in": row.seconds_left == null ? "never" : time(row.seconds_left),
    "Last round": latest ? `${time(row.last_seconds)}, ended ${latest.seconds_ago > 1 ? `${time(latest.seconds_ago)} ago` : "just now"}` : "none yet",
  };
  const series = Object.fromEntries(lines.map(([, points], i) => [`line-${i}`, points.map((point) => [point.seconds_ago, point.longest_seconds])]));
  return html("article", { "data-key": JSON.stringify(row.name) },
    html("h3", {}, row.name == null ? quiet("the default namespace") : name(row.name), " ",
      row.under_way && badge("running", "under way"), row.over_quota && badge("stuck", "over its quota")),
    html("dl", {}, Object.entries(facts).flatMap(([label, value]) => [html("dt", {}, label), html("dd", {}, value)])),
    latest && chart({ label: "round times", width, height: 104, series, format: time }),
    html("small", {}, lines.flatMap(([object], i) => [html("span", { class: `key line-${i}` }), object == null ? "sets of tasks" : name(object)])),
    row.slowest.length > 0 && html("details", { "data-key": "slowest" },
      html("summary", {}, "Slowest rounds"), html("ul", {}, row.slowest.map(slowRound))));
}

function showRuns(listed) {
  const search = part("search").value.toLowerCase();
  const runs = listed && { ...listed, rows: listed.rows.filter((row) => (row.name ?? "").toLowerCase().includes(search)) };
  const room = part("runs").clientWidth;
  const columns = Math.max(1, Math.min(Math.floor(room / RUN_WIDTH), runs?.rows.length ?? 1));
  const width = Math.floor((room + 24) / columns) - 24;
  part("runs").style.setProperty("--columns", columns);
  if (!runs) show("runs", note("Unknown: the directory, which lists them, does not answer."));
  else if (!runs.rows.length) show("runs", note(search ? "None has such a name." : "There are none."));
  else show("runs", runs.rows.map((row) => run(row, width)), cut(runs.more, "namespaces are", "namespace list"));
}

function task(row) {
  const state = row.error != null && row.state === "running" ? "retrying" : row.state;
  return html("li", { "data-key": row.task },
    html("b", {}, `${row.task} `), badge(state), " ", name(row.holders.join(", ")),
    quiet(` ${age(row.millis)}`, row.attempts > 1 && `, attempt ${row.attempts}`),
    row.error != null && html("div", { class: "error" }, name(row.error)));
}

function taskSet(set) {
  const unlisted = set.count - set.done - set.unclaimed - set.outstanding.length;
  return html("article", { "data-key": JSON.stringify(keyOf(set)) },
    html("h3", {}, objectName(set), " ",
      set.aborted != null && badge("stuck", "aborted"),
      set.failing > 0 && badge("failed", `${set.failing} failing`),
      set.lapsed > 0 && badge("lapsed", `${set.lapsed} lapsed`)),
    html("div", {}, progress(set.done, set.count, `${set.done} of ${set.count} done`),
      set.aborted == null && quiet(`, ${set.unclaimed} unclaimed, for ${age(set.millis)}`)),
    set.aborted != null && html("div", { class: "error" }, name(set.aborted)),
    html("ul", { "data-key": "tasks" }, folded(set.outstanding.map(task), SHOWN, "ul")),
    set.aborted == null && unlisted > 0 && note(`${unlisted} more are under way.`));
}

function missing(barrier) {
  if (barrier.arrived === 0) return "all parties";
  const unnamed = barrier.parties - barrier.arrived - barrier.missing.length;
  const names = barrier.missing.map((party, i) => html("span", {}, i > 0 && ", ", name(party)));
  return [...folded(names, SHOWN, "span"), unnamed > 0 && quiet(` ${unnamed} not named`)];
}

function showWaits(work, unknown) {
  const nobody = !work.barriers.rows.length && !work.others.rows.length && !work.unlisted;
  show("waits",
    unknown,
    work.whole && nobody && note("Nobody is waiting."),
    table(work.barriers.rows, keyOf, [
      ["Barrier or allreduce", "name first", objectName],
      ["Round", "number", (row) => row.round],
      ["Waited", "number", (row) => [age(row.millis), row.waiters === 0 && html("div", { class: "quiet" }, "nobody waits")]],
      ["Arrived", "", (row) => (row.arrived ? progress(row.arrived, row.parties, `${row.arrived} of ${row.parties}`) : `none, ${row.waiters} waiting`)],
      ["Missing", "name", missing],
    ]),
    cut(work.barriers.more, "barriers are", "barriers"),
    table(work.others.rows, keyOf, [
      ["Other object", "name first", objectName],
      ["Type", "", (row) => row.type],
      ["Waited", "number", (row) => age(row.millis)],
      ["Waiters", "number", (row) => row.waiters],
    ]),
    cut(work.others.more, "objects are", "barriers"));
}

export function showWork(work) {
  const incomplete = () => (!work.whole && note("Some groups do not answer, so what they hold is unknown."))
    || (work.unlisted > 0 && note(`${work.unlisted} more objects have waiters or tasks than the groups can list.`));
  showWatched(work.watched);
  showRuns(work.runs);
  showWaits(work, incomplete());
  show("tasks",
    incomplete() || (!work.tasks.rows.length && note("No set of tasks is under way.")),
    work.tasks.rows.map(taskSet),
    cut(work.tasks.more, "sets are", "barriers"));
}
