// The panel of collections, as a function of what `balancerStatus` gives.

import { bytes, count, empty, html, quiet, svg, table } from "./dom.js";

const HEADINGS = ["Collection", "Shard key", "Data, by group", "Requests a second, by group"];
// With more groups than this, only the largest share is named.
const NAMED_MAX = 6;
const BAR_WIDTH = 10;
const BAR_HEIGHT = 22;

export function collections(status, groups) {
  if (!status) return empty("Collections cannot be listed just now.");
  if (!status.collections.length) return empty("There is no collection yet.");
  const names = groups.map(({ name }) => name).filter((name) => name !== "catalog");
  const rows = status.collections.map(({ ns, key, groups: shares }) => [
    html("b", {}, ns),
    [key ? html("code", {}, key) : quiet("Not sharded"), ...status.jumbo.filter((it) => it.ns === ns).map(jumbo)],
    spread(names, shares, "bytes", bytes, "reads"),
    spread(names, shares, "requestsPerSecond", count, "writes"),
  ]);
  const others = status.collectionsLeftOut ? empty(`${count(status.collectionsLeftOut)} more are less busy, or smaller.`) : [];
  return [...table(HEADINGS, rows), ...others];
}

function jumbo({ key, shard, problem, advice }) {
  return html("p", { class: "advice" }, html("b", { class: "toned warn" }, "Jumbo: "),
    key ? html("code", {}, key) : "One value", ` in ${shard} ${problem}. ${advice ?? ""}`);
}

// Every group has a bar, so that one which holds nothing shows as a gap.
function spread(names, shares, field, format, tone) {
  const all = names.map((name) => ({ name, value: shares.find(({ group }) => group === name)?.[field] ?? 0 }));
  const total = all.reduce((sum, { value }) => sum + value, 0);
  const most = Math.max(1, ...all.map(({ value }) => value));
  const bars = all.map(({ name, value }, place) => {
    const height = Math.max(1, Math.round((BAR_HEIGHT * value) / most));
    const shape = { x: place * BAR_WIDTH, y: BAR_HEIGHT - height, width: BAR_WIDTH - 2, height };
    return svg("rect", { ...shape, class: value ? "" : "none" }, svg("title", {}, `${name}: ${format(value)}`));
  });
  const width = all.length * BAR_WIDTH;
  const chart = svg("svg", { viewBox: `0 0 ${width} ${BAR_HEIGHT}`, width, height: BAR_HEIGHT, preserveAspectRatio: "none" }, bars);
  const held = all.filter(({ value }) => value);
  const named = held.length > NAMED_MAX ? [held.find(({ value }) => value === most)] : held;
  const parts = named.map(({ name, value }) => `${name} ${Math.round((100 * value) / total)}%`).join(" · ");
  return html("div", { class: `spread ${tone}` }, chart,
    html("span", {}, html("b", {}, format(total)), " ", quiet(named === held ? parts : `in ${held.length} groups, most in ${parts}`)));
}
