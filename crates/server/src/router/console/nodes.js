// The table of nodes and the notice of certificates, as functions of the answer to `clusterStatus`.

import { bytes, count, duration, html, quiet, table } from "./dom.js";
import { LAG_WORTH_NOTING, nameOf, primaryOf } from "./panels.js";

const HEADINGS = ["Node", "State", "Machine", "Disk", "Processor", "Memory", "Behind by", "Up for", "Version", "Certificate"];
const DISK_WORTH_NOTING = 0.85;
const [EXPIRY_NEAR_MS, EXPIRY_IMMINENT_MS] = [30, 7].map((days) => days * 86_400_000);

const toned = (tone, words) => html(tone ? "b" : "span", { class: `toned ${tone}` }, words);

// Those in trouble come first.
export function nodes(groups, now) {
  const all = groups.flatMap((group) => group.members.map((member) => ({ group, member, state: stateOf(member) })));
  const rank = ({ state: [tone] }) => ["bad", "warn", ""].indexOf(tone);
  return table(HEADINGS, all.sort((a, b) => rank(a) - rank(b)).map(({ group, member, state }) => {
    const first = [[html("b", {}, nameOf(group, member.member)), " ", quiet(member.address)], toned(...state)];
    if (member.state === "unreachable") return [...first, ...HEADINGS.slice(2).map(() => quiet("–"))];
    const { machine, zone, emptied, disk_free_bytes: free, disk_size_bytes: size, certificate_error } = member;
    const used = size ? 1 - free / size : 0;
    const primary = primaryOf(group);
    const lag = primary && member !== primary ? Math.max(0, primary.majority_committed - member.applied) : null;
    const [expiryTone, expiryWords] = expiry(member.certificate_expiry_unix_s, now);
    return [...first,
      [machine, zone && quiet(` · ${zone}`), emptied && toned("warn", " emptied")],
      [toned(member.disk_full ? "bad" : used >= DISK_WORTH_NOTING ? "warn" : "", `${Math.floor(100 * used)}%`), quiet(` · ${bytes(free)} free`)],
      [member.cores_used.toFixed(2), quiet(" cores")],
      [bytes(member.resident_bytes), quiet(` of ${bytes(member.memory_bytes)}`)],
      [toned(lag >= LAG_WORTH_NOTING ? "warn" : "", count(lag)), lag !== null && quiet(lag === 1 ? " entry" : " entries")],
      duration(member.uptime_ms),
      [member.version, " ", quiet(member.commit.slice(0, 8))],
      certificate_error ? html("span", { title: certificate_error }, toned("bad", "reload failed")) : toned(expiryTone, expiryWords),
    ];
  }));
}

function stateOf({ state, disk_full, fallen_behind }) {
  if (state === "unreachable") return ["bad", state];
  if (disk_full) return ["bad", `${state}, disk full`];
  if (fallen_behind) return ["warn", "fallen behind"];
  return [state === "recovering" ? "warn" : "", state];
}

function expiry(unix_s, now) {
  if (!unix_s) return ["", "–"];
  const left = 1000 * unix_s - now;
  const tone = left < EXPIRY_IMMINENT_MS ? "bad" : left < EXPIRY_NEAR_MS ? "warn" : "";
  return [tone, left > 0 ? `expires in ${duration(left)}` : "has expired"];
}

// The properties of the notice in the header.
export function certificates(groups, routersExpiry, now) {
  const times = [routersExpiry, ...groups.flatMap((group) => group.members.map((it) => it.certificate_expiry_unix_s))].filter(Boolean);
  const [tone, words] = expiry(times.length && Math.min(...times), now);
  return { hidden: !times.length, className: `pill ${tone}`, textContent: `A certificate ${words}` };
}
