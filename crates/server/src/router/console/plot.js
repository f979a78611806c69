// A plot of the last minutes with each series' latest value above it, or of the last day with each one's highest.

import { count, html, show, svg } from "./dom.js";

// A plot grows by `step_ms` up to `span_ms`. Points further apart than `gap_ms` are not joined: nothing is known of the time between.
export const MINUTES = {
  step_ms: 30_000, span_ms: 180_000, gap_ms: 5000,
  label: (time, ago) => `${ago / 1000} s ago`,
  headline: (values) => values.at(-1),
};
export const DAY = {
  step_ms: 600_000, span_ms: 86_400_000, gap_ms: 90_000,
  label: (time) => new Date(time).toLocaleTimeString([], { hour: "2-digit", minute: "2-digit", hourCycle: "h23" }),
  headline: (values) => (values.some((value) => value !== null) ? Math.max(...values) : null),
};
const [HEIGHT, LEFT, TOP, BOTTOM] = [116, 36, 6, 16];

// Each point has `unix_ms`. Each series is {name, tone, value(point)}, and a value may be null.
// On a logarithmic scale, one slow second does not flatten the others.
export function plot(element, points, series, { isLogarithmic = false, scale = MINUTES } = {}) {
  const width = element.clientWidth;
  const end = points.at(-1)?.unix_ms ?? 0;
  const known = end - (points[0]?.unix_ms ?? 0);
  const span = Math.min(scale.span_ms, Math.ceil(known / scale.step_ms || 1) * scale.step_ms);
  const shown = points.filter((point) => point.unix_ms >= end - span);
  const most = Math.max(1, ...series.flatMap((one) => shown.map((point) => one.value(point) ?? 0)));
  const { ticks, fraction } = isLogarithmic ? logarithmic(most) : linear(most);
  const x = (time) => (width - 2 - ((end - time) / span) * (width - 2 - LEFT)).toFixed(1);
  const y = (value) => (HEIGHT - BOTTOM - fraction(value) * (HEIGHT - BOTTOM - TOP)).toFixed(1);

  const grid = ticks.flatMap((value) => [
    svg("line", { x1: LEFT, x2: width, y1: y(value), y2: y(value) }),
    svg("text", { x: LEFT - 6, y: y(value), dy: 3, "text-anchor": "end" }, count(value)),
  ]);
  const times = [[span, "start"], [span / 2, "middle"], [0, "end"]].map(([ago, anchor]) =>
    svg("text", { x: x(end - ago), y: HEIGHT - 2, "text-anchor": anchor }, ago ? scale.label(end - ago, ago) : "now"));
  const lines = series.map(({ tone, value }) => {
    const steps = shown.filter((point) => value(point) !== null).map((point, place, drawn) => {
      const isJoined = place > 0 && point.unix_ms - drawn[place - 1].unix_ms < scale.gap_ms;
      return `${isJoined ? "L" : "M"}${x(point.unix_ms)},${y(value(point))}${isJoined ? "" : "h0"}`;
    });
    return svg("path", { class: tone, d: steps.join("") });
  });
  const legend = series.map(({ name, tone, value }) =>
    html("div", { class: tone }, html("b", {}, count(scale.headline(shown.map(value)))), html("span", {}, name)));
  show(element, [html("div", { class: "legend" }, legend), svg("svg", { "aria-hidden": true }, grid, times, lines)]);
}

function linear(most) {
  const power = 10 ** Math.floor(Math.log10(most));
  const top = power * [1, 2, 3, 4, 6, 8, 10].find((step) => step * power >= most);
  return { ticks: [0, top / 2, top], fraction: (value) => value / top };
}

// From a tenth.
function logarithmic(most) {
  const decades = Math.ceil(Math.log10(most)) + 1;
  const ticks = Array.from({ length: decades + 1 }, (_, decade) => 10 ** (decade - 1));
  return { ticks, fraction: (value) => Math.max(0, Math.log10(value) + 1) / decades };
}
