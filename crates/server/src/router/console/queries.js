// The panel of query shapes, as a function of what `$queryStats` gives.

import { count, duration, empty, html, quiet, table } from "./dom.js";

const HEADINGS = ["Query", "Plan", "Calls", "Time in all", "p50 ms", "p99 ms", "Keys", "Documents", "Groups", "Retries", "Lock waits"];

const pattern = (key) => `{${Object.entries(key).map(([path, kind]) => `${JSON.stringify(path)}: ${JSON.stringify(kind)}`).join(", ")}}`;

export function queries(shapes) {
  if (!shapes) return empty("Queries cannot be listed just now.");
  if (!shapes.length) return empty("This router has served no query yet.");
  return table(HEADINGS, shapes.map(({ key: { queryShape: { cmdNs, command, shape } }, metrics, planSummary, advice }) => {
    const { execCount, totalExecMicros: micros, retries, writeConflicts, lockWaits, lockWaitMicros } = metrics;
    const each = (name) => count(metrics[name].sum / Math.max(1, execCount));
    return [
      [html("div", {}, html("b", {}, command), ` ${cmdNs.db}.${cmdNs.coll}`), html("code", {}, shape)],
      [html("code", {}, planSummary ?? "–"), ...advice.map(advise)],
      count(execCount), duration(micros.sum / 1000), count(micros.p50 / 1000), count(micros.p99 / 1000),
      each("keysExamined"), each("docsExamined"), each("groupsAsked"), count(retries.sum + writeConflicts.sum),
      [count(lockWaits.sum), lockWaits.sum > 0 && quiet(` · ${duration(lockWaitMicros.sum / 1000)}`)],
    ];
  }));
}

function advise({ problem, suggestedIndex, shardKey }) {
  const words = {
    scansCollection: "Scans the collection.",
    examinesTooMany: "Examines far more than it finds.",
    asksEveryGroup: "Asks every group.",
  };
  return html("p", { class: "advice" }, html("b", { class: "toned warn" }, words[problem]),
    suggestedIndex && [" Try ", html("code", {}, `createIndex(${pattern(suggestedIndex)})`)],
    shardKey && [" Filter by ", html("code", {}, Object.keys(shardKey)[0]), ", or make the index on a field other than _id global."]);
}
