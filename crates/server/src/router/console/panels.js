// Each panel, as a function of the answer to `clusterStatus`.

import { bytes, count, duration, empty, html, quiet } from "./dom.js";

export const LAG_WORTH_NOTING = 1000;
const HOT_DOCUMENTS_MAX = 10;

// A place in a group, as `waybill cluster` names its first holder: member 1 of g0 is g0-a.
const letter = (member) => (member <= 26 ? String.fromCharCode(96 + member) : String(member));
export const nameOf = (group, member) => `${group.name}-${letter(member)}`;

// A primary that has been replaced may not know it yet.
export function primaryOf(group) {
  return group.members.filter((member) => member.state === "primary").sort((a, b) => b.term - a.term)[0];
}

function toneOf(group) {
  if (!primaryOf(group) || group.refusal || primaryOf(group).refuses_writes) return "bad";
  return group.members.some((member) => member.state === "unreachable" || member.waiting_for) ? "warn" : "good";
}

export function verdict(groups) {
  const named = (test) => {
    const names = groups.filter(test).map((group) => group.name);
    return names.length > 4 ? `${names.length} groups` : names.join(", ");
  };
  const troubles = [
    ["bad", "No primary in", (group) => !primaryOf(group)],
    ["bad", "This router refuses the nodes of", (group) => group.refusal],
    ["bad", "No room for writes in", (group) => primaryOf(group)?.refuses_writes],
    ["bad", "Handed over to its standby, and read-only for good:", (group) => primaryOf(group)?.stopped],
    ["warn", "Serving, with a member down or catching up in", (group) => toneOf(group) === "warn"],
  ];
  for (const [tone, words, test] of troubles) {
    if (named(test)) return [tone, `${words} ${named(test)}`];
  }
  return ["good", "Every group is serving"];
}

export function summary(groups) {
  const serving = groups.map(primaryOf).filter(Boolean);
  const prepared = serving.reduce((sum, primary) => sum + primary.prepared, 0);
  return `${serving.length} of ${groups.length} have a primary · ${count(prepared)} prepared`;
}

export function groupTiles(groups) {
  return groups.map((group) => {
    const primary = primaryOf(group);
    const most = (field) => Math.max(0, ...group.members.map((member) => member[field] ?? 0));
    const figure = (name, value, tone = "") => html("span", { class: tone }, `${name} `, html("b", {}, count(value)));
    const members = group.members.map(({ member, address, state, waiting_for }) => {
      const title = `${nameOf(group, member)} at ${address}: ${state}${waiting_for ? `, waiting for ${waiting_for}` : ""}`;
      return html("i", { class: `member ${state}`, title }, letter(member));
    });
    const lag = most("lag_entries");
    const figures = [
      primary ? figure("term", primary.term) : html("span", { class: "bad" }, "no primary"),
      primary?.refuses_writes ? html("span", { class: "bad" }, "no room") : primary && figure("lag", lag, lag >= LAG_WORTH_NOTING ? "warn" : ""),
      figure(groups.length > 12 ? "prep" : "prepared", primary?.prepared ?? most("prepared")),
    ];
    return html("div", { class: `group ${toneOf(group)}`, "data-group": group.name, title: group.refusal ?? "" },
      html("h3", {}, html("span", {}, group.name), members),
      html("div", { class: "figures", title: "Lag is in log entries. Prepared transactions await their outcome." }, figures));
  });
}

export function hotDocuments(groups) {
  const heat = (hot) => hot.waits + hot.conflicts + hot.shares;
  const all = groups.flatMap((group) => (primaryOf(group)?.hot ?? []).map((hot) => ({ ...hot, group: group.name })));
  all.sort((a, b) => b.waiting - a.waiting || heat(b) - heat(a));
  if (!all.length) return empty("No document has been contended in the last few seconds.");
  const rows = all.slice(0, HOT_DOCUMENTS_MAX).map((hot) => html("tr", {},
    html("td", {}, html("div", { title: hot.id }, quiet("_id "), html("code", {}, hot.id)),
      html("div", { title: hot.namespace }, quiet(`${hot.group} · ${hot.namespace}`))),
    html("td", {}, !heat(hot) && quiet("–"), ["waits", "conflicts", "shares"].filter((kind) => hot[kind]).map((kind) =>
      html("div", {}, count(hot[kind]), " ", quiet(hot[kind] === 1 ? kind.slice(0, -1) : kind)))),
    parties(hot.holders, hot.holding),
    parties(hot.waiters, hot.waiting)));
  const header = html("tr", {}, ["Document", "Lately", "Held by", "Waiting"].map((name) => html("th", {}, name)));
  return [html("table", {}, html("thead", {}, header), html("tbody", {}, rows))];
}

function parties(some, total) {
  const shown = some.slice(0, total > 3 ? 2 : 3);
  const lines = shown.map(({ kind, transaction, for_ms }) => html("div", {},
    transaction && html("button", { class: "link", title: `${kind} ${transaction}`, "data-transaction": transaction },
      transaction.replace(/^(.{4}).*:/, "$1…:")),
    " ", quiet(`${transaction && kind === "transaction" ? "" : kind} ${duration(for_ms)}`)));
  return html("td", {}, total ? lines : quiet("–"), total > shown.length && quiet(`and ${total - shown.length} more`));
}

// The router knows only the group of a contended document. That group's primary says which has the longest queue.
export function lines(all, groups) {
  const items = all.toSorted((a, b) => b.waiting - a.waiting).map(({ cause, group, waiting, wait_ms }) => {
    const owner = groups.find(({ name }) => name === group);
    const hot = cause === "document" && owner && primaryOf(owner)?.hot?.[0];
    const why = {
      router: "This router is full",
      network: "The network is slow",
      group: `Group ${group} is full`,
      document: `Reruns, over a document in ${group}`,
    }[cause];
    return html("li", {},
      html("div", { class: "row" }, html("b", {}, why), quiet(`${count(waiting)}, for ${duration(wait_ms)}`)),
      hot && quiet(`Its hottest is ${hot.namespace}, _id ${hot.id}`));
  });
  return items.length ? [html("ul", {}, items)] : empty("Nothing is being held back.");
}

export function work(groups, moves, outOfPlace) {
  const item = (title, side, fraction, detail, secondsLeft) => html("li", {},
    html("div", { class: "row" }, html("b", {}, title), quiet(side)),
    Number.isFinite(fraction) && html("progress", { value: fraction }),
    quiet(detail + (secondsLeft ? `, about ${duration(1000 * secondsLeft)} left` : "")));
  const members = groups.flatMap((group) => group.members.filter((member) => member.waiting_for).map((member) => {
    const { resync, progress, state, waiting_for } = member;
    const name = nameOf(group, member.member);
    const fraction = progress ? progress.done / progress.total : null;
    if (!resync) return item(name, state, fraction, `Waiting for ${waiting_for}`);
    const { done_bytes: done, total_bytes: total, donor } = resync;
    const detail = `${bytes(done)} of ${bytes(total)}`;
    return item(`${name} is resyncing`, `from ${nameOf(group, donor)}`, done / total, detail, progress?.seconds_left);
  }));
  const ranges = moves?.map(({ ns, from, to, phase, bytesCopied, fraction, secondsLeft }) =>
    item(ns, `${from} → ${to}`, fraction, `${phase}: ${bytes(bytesCopied ?? 0)}`, secondsLeft));
  const misplaced = (outOfPlace ?? []).map(({ ns, min, max, zone, group }) =>
    item(`${ns} is out of place`, `on ${group}`, null, `${JSON.stringify(min)} to ${JSON.stringify(max)} belongs in key zone ${zone}`));
  const items = [...members, ...misplaced, ...(ranges ?? [html("li", {}, quiet("Moves cannot be listed just now."))])];
  return items.length ? [html("ul", {}, items)] : empty("Nothing is being copied.");
}

export function events(newestFirst, now) {
  const items = newestFirst.map(({ name, kind, term, operations, time }) => {
    const [tone, words] = {
      elected: ["good", `elected in term ${term}`],
      stepped_down: ["", "stepped down"],
      rolled_back: ["warn", `rolled back ${count(operations)} unacknowledged ${operations === 1 ? "write" : "writes"}`],
      resynced: ["reads", "finished a resync"],
    }[kind] ?? ["", kind];
    return html("li", { class: `row ${tone}` }, html("i", { class: "dot" }),
      html("span", {}, html("b", {}, name), ` ${words}`), quiet(`${duration(Math.max(1000, now - time))} ago`));
  });
  return items.length ? [html("ul", {}, items)] : empty("None yet.");
}
