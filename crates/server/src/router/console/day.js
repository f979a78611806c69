// The last day, as a function of the router's history.

import { byId, duration, empty, html, quiet, show } from "./dom.js";
import { DAY, plot } from "./plot.js";

// A daily backup, and time for it to finish.
const BACKUP_OVERDUE_MS = 36 * 3_600_000;
const ARCHIVE_OVERDUE_MS = 60_000;
const STANDBY_OVERDUE_MS = 30_000;
const TROUBLES_SHOWN = 200;

export function showDay({ minutes, troubles, knows_backup, last_backup_unix_ms, archived_unix_ms, standby }, now) {
  const field = (name, tone, key) => ({ name, tone, value: (minute) => minute[key] });
  const draw = (id, series, isLogarithmic) => plot(byId(id), minutes, series, { isLogarithmic, scale: DAY });
  draw("day-throughput", [field("reads", "reads", "reads_per_s"), field("write statements", "writes", "statements_per_s"),
    field("failed here", "failures", "failures_per_s")]);
  draw("day-latency", ["reads", "writes", "commits"].map((name, place) => ({ name, tone: name, value: (minute) => minute.p99_ms[place] })), true);
  draw("day-nodes", [field("disk", "writes", "disk_percent"), field("memory", "commits", "memory_percent"), field("of a core", "reads", "processor_percent")]);
  draw("day-lag", [field("log entries", "reads", "lag_entries")]);
  show(byId("troubles"), listTroubles(troubles, now));

  const age = Math.max(1000, now - last_backup_unix_ms);
  const words = last_backup_unix_ms ? `Last backup ${duration(age)} ago` : "No backup on record";
  Object.assign(byId("backup"), { hidden: !knows_backup, className: `pill ${age > BACKUP_OVERDUE_MS ? "warn" : ""}`, textContent: words });
  const lag = Math.max(1000, now - archived_unix_ms);
  Object.assign(byId("archive"), { hidden: !archived_unix_ms, className: `pill ${lag > ARCHIVE_OVERDUE_MS ? "warn" : ""}`, textContent: `Archive ${duration(lag)} behind` });
  const isAmiss = standby?.state !== "following" || standby.lag_ms > STANDBY_OVERDUE_MS;
  Object.assign(byId("standby"), { hidden: !standby, className: `pill ${isAmiss ? "warn" : ""}`, textContent: standby ? describeStandby(standby) : "" });
}

function describeStandby({ state, lag_ms }) {
  if (state === "stopped") return "Read-only: handed over to its standby";
  const lag = lag_ms === null ? "" : `, ${duration(Math.max(1000, lag_ms))} behind`;
  return `Standby: ${state}${lag}`;
}

// Outages come first, so that a member that came and went all night does not bury one.
function listTroubles(troubles, now) {
  const ordered = troubles.toReversed().sort((a, b) => b.is_outage - a.is_outage).slice(0, TROUBLES_SHOWN);
  const items = ordered.map(({ what, is_outage, began_unix_ms: began, ended_unix_ms: ended }) => {
    const time = new Date(began).toLocaleString([], { weekday: "short", hour: "2-digit", minute: "2-digit", second: "2-digit", hourCycle: "h23" });
    const length = duration(Math.max(1000, (ended ?? now) - began));
    return html("li", { class: `row ${is_outage ? "bad" : "warn"}` }, html("i", { class: "dot" }),
      html(ended ? "span" : "b", {}, what), quiet(ended ? `${time}, for ${length}` : `since ${time}, ${length} so far`));
  });
  return items.length ? [html("ul", {}, items)] : empty("This router has seen no group or member in trouble.");
}
