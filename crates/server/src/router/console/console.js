// Asks the router for an overview once a second, and shows it.

import { collections } from "./collections.js";
import { showDay } from "./day.js";
import { byId, show } from "./dom.js";
import { certificates, nodes } from "./nodes.js";
import * as panels from "./panels.js";
import { MINUTES, plot } from "./plot.js";
import { queries } from "./queries.js";

const PERIOD_MS = 1000;
const PATIENCE_MS = 5000;
const EVENTS_MAX = 60;

let cluster = "";
// Null while the catalog cannot say.
let balancer = { moves: [], outOfPlace: [], jumbo: [], collections: [] };
// The cluster's rates come from the growth of its primaries' counts, so they begin when the page is opened.
let lastCounts = new Map();
let clusterRates = [];
// Members forget their events when they restart. The page does not.
let events = new Map();

// Resolved against the origin, because `fetch` refuses an address that has a login in it.
async function call(path, options) {
  const response = await fetch(new URL(path, location.origin + location.pathname), options);
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}

async function refresh() {
  const started = Date.now();
  try {
    if (!document.hidden) render(await call("api/overview", { signal: AbortSignal.timeout(PATIENCE_MS) }), started);
  } catch (error) {
    const isSilent = error instanceof TypeError || error.name === "TimeoutError";
    announce("bad", isSilent ? "This router is not answering; what is shown is old" : error.message);
    document.querySelector("main").className = "stale";
  }
  setTimeout(refresh, Math.max(100, started + PERIOD_MS - Date.now()));
}

async function refreshMoves() {
  if (!document.hidden) balancer = await call("api/moves").catch(() => null);
  setTimeout(refreshMoves, 2 * PERIOD_MS);
}

async function refreshQueries() {
  if (!document.hidden) show(byId("queries"), queries(await call("api/queries").catch(() => null)));
  setTimeout(refreshQueries, 3 * PERIOD_MS);
}

// If this fails, so does the overview, which says why.
async function refreshDay() {
  const day = !document.hidden && await call("api/history").catch(() => null);
  if (day) showDay(day, Date.now());
  setTimeout(refreshDay, (day ? 5 : 1) * PERIOD_MS);
}

function render({ cluster: name, router, version, user, seconds, groups, lines, certificate_expiry_unix_s }, now) {
  cluster = name;
  noteRates(groups, now);
  noteEvents(groups, now);
  document.querySelector("main").className = "";
  announce(...panels.verdict(groups));
  byId("identity").textContent = `${cluster} · router ${router} · version ${version}${user ? ` · ${user}` : ""}`;
  byId("owner").hidden = !user;

  const series = (tones, value) => tones.map((tone) => ({ name: tone, tone, value: (point) => value(point[tone]) }));
  plot(byId("cluster-plot"), clusterRates, [
    { name: "reads", tone: "reads", value: (point) => point.reads },
    { name: "write statements", tone: "writes", value: (point) => point.statements },
  ]);
  plot(byId("router-plot"), seconds, [
    ...series(["reads", "writes", "commits"], (rate) => rate.per_s),
    { name: "failed", tone: "failures", value: (point) => point.failures_per_s },
  ]);
  plot(byId("latency-plot"), seconds, series(["reads", "writes", "commits"], (rate) => rate.p99_ms), { isLogarithmic: true });

  byId("groups-summary").textContent = panels.summary(groups);
  byId("groups").className = groups.length > 12 ? "" : "few";
  show(byId("groups"), panels.groupTiles(groups));
  show(byId("nodes"), nodes(groups, now));
  Object.assign(byId("certificates"), certificates(groups, certificate_expiry_unix_s, now));
  show(byId("collections"), collections(balancer, groups));
  show(byId("hot"), panels.hotDocuments(groups));
  show(byId("lines"), panels.lines(lines, groups));
  show(byId("work"), panels.work(groups, balancer?.moves, balancer?.outOfPlace));
  show(byId("events"), panels.events([...events.values()], now));
}

function announce(tone, words) {
  Object.assign(byId("verdict"), { className: `pill ${tone}`, textContent: words });
  document.title = tone === "good" ? "Waybill" : `Waybill: ${words}`;
}

function noteRates(groups, now) {
  const counts = new Map(groups.map((group) => [group.name, panels.primaryOf(group)]));
  const point = { unix_ms: now, reads: 0, statements: 0 };
  for (const [group, latest] of counts) {
    const last = lastCounts.get(group);
    if (!latest || last?.term !== latest.term || latest.uptime_ms <= last.uptime_ms) continue;
    for (const field of ["reads", "statements"]) {
      point[field] += Math.round((1000 * (latest[field] - last[field])) / (latest.uptime_ms - last.uptime_ms));
    }
  }
  if (lastCounts.size) clusterRates = [...clusterRates.filter(({ unix_ms }) => now - unix_ms <= MINUTES.span_ms), point];
  lastCounts = counts;
}

// A member gives times by its own uptime, so that a wrong wall clock cannot put them out of order.
function noteEvents(groups, now) {
  for (const group of groups) {
    for (const { member, uptime_ms, events: reported = [] } of group.members) {
      for (const event of reported) {
        const name = panels.nameOf(group, member);
        const key = `${name} ${event.kind} ${event.term} ${event.at_ms}`;
        if (!events.has(key)) events.set(key, { ...event, name, time: now - (uptime_ms - event.at_ms) });
      }
    }
  }
  events = new Map([...events].sort(([, a], [, b]) => b.time - a.time).slice(0, EVENTS_MAX));
}

async function lookUp(submission) {
  submission.preventDefault();
  const answer = (tone, words) => Object.assign(byId("answer"), { className: `pill ${tone}`, textContent: words });
  const id = byId("transaction").value.trim().match(/^(@?[0-9a-f-]{32,36})[\s:,/]+(\d+)$/i);
  if (!id) return answer("warn", "Give the session's UUID, a colon, and the transaction's number.");
  answer("", "Asking…");
  try {
    const options = { method: "POST", headers: { "Waybill-Cluster": cluster } };
    const owner = new TextEncoder().encode(byId("owner").value.trim());
    if (owner.length) options.headers["Waybill-User"] = btoa(String.fromCharCode(...owner));
    const action = submission.submitter === byId("settle") ? "" : "/look";
    const { status } = await call(`api/transactions/${id[1]}:${id[2]}${action}`, options);
    const tones = { committed: "good", aborted: "bad", pending: "warn", unsettled: "warn" };
    const reasons = { pending: "a group that is needed has no primary", unsettled: "no commit of it is known so far" };
    answer(tones[status], status in reasons ? `${status}: ${reasons[status]}` : status);
  } catch (error) {
    answer("warn", error.message);
  }
}

byId("lookup").addEventListener("submit", lookUp);
// With logins, the groups know a session by an ID other than its client's, which `@` marks.
byId("hot").addEventListener("click", ({ target }) => {
  if (!target.dataset.transaction) return;
  byId("transaction").value = (byId("owner").hidden ? "" : "@") + target.dataset.transaction;
  byId("answer").textContent = "";
  byId("answer").className = "";
  byId("transaction").focus();
});
refresh();
refreshMoves();
refreshQueries();
refreshDay();
