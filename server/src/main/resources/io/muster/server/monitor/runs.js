// Python's runs, as their drivers report them.
import { badge, html, name, note, part, progress, quiet, show, table, time } from "./parts.js";

const SHOWN_CALLS = 5;
const date = (text) => new Date(text).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "medium" });
const whole = (number) => Math.round(number).toLocaleString("en");

function progressOf({ calls, calls_done, phase, trees, trees_done, seconds_left }) {
  if (phase == null) return calls > 0 ? progress(calls_done, calls, `${whole(calls_done)} of ${whole(calls)} calls`) : "no call yet";
  return [...progress(trees_done, trees, `${whole(trees_done)} of ${whole(trees)} trees, `), name(phase),
    seconds_left != null && `, about ${time(Math.ceil(seconds_left))} left`];
}

const callsTable = (calls) => table(calls, (call) => call.worker, [
  ["Call under way", "name first", (call) => name(call.function)],
  ["Worker", "name", (call) => name(call.worker)],
  ["Age", "number", (call) => time(call.seconds)],
]);

function failure(row, i) {
  return html("details", { "data-key": `${i} ${row.at}` },
    html("summary", {}, row.function ? name(row.function) : "The driver", ": ", html("span", { class: "error" }, name(row.error))),
    quiet(date(row.at), row.worker && ", on ", name(row.worker)),
    html("pre", {}, row.traceback),
    row.printed && html("div", {}, quiet("The last lines that it printed:"), html("pre", {}, row.printed)));
}

function run(row) {
  const title = html("h3", {}, name(row.name), " ", badge(row.state));
  const key = { "data-key": JSON.stringify([row.name, row.started]) };
  if (row.started == null) return html("article", key, title, note("Its driver's report cannot be read."));
  const facts = {
    Started: `${date(row.started)}${row.drivers > 1 ? `, and has had ${row.drivers} drivers` : ""}`,
    ...(row.ended == null ? { "Running for": time(row.seconds) }
      : { [row.state === "crashed" ? "Last heard" : "Ended"]: `${date(row.ended)}, after ${time(row.seconds)}` }),
    Progress: progressOf(row.progress),
    Workers: `${whole(row.workers)} asked for, ${whole(row.working)} working, ${whole(row.idle)} idle, ${whole(row.deaths)} dead`,
    Billed: `${whole(row.worker_seconds)} worker-seconds`,
    Errors: `${whole(row.error_count)}${row.error_count > row.errors.length ? `, of which ${row.errors.length} are kept` : ""}`,
  };
  const later = row.calls.slice(SHOWN_CALLS);
  return html("article", key,
    html("div", {}, title, html("dl", {}, Object.entries(facts).flatMap(([label, value]) => [html("dt", {}, label), html("dd", {}, value)]))),
    html("div", {}, callsTable(row.calls.slice(0, SHOWN_CALLS)),
      later.length > 0 && html("details", { "data-key": "later" }, html("summary", {}, `The next ${later.length} by age`), callsTable(later)),
      row.errors.map(failure)));
}

export function showWatched(listed) {
  const search = part("search").value.toLowerCase();
  const rows = listed?.rows.filter((row) => row.name.toLowerCase().includes(search));
  if (!listed) show("watched", note("Unknown: the directory, which keeps them, does not answer."));
  else if (!rows.length) show("watched", note(search ? "None has such a name." : "There has been no run in the last week."));
  else show("watched", rows.map(run), listed.more > 0 && note(`${listed.more} more runs are not shown. \`muster runs\` lists them.`));
}
