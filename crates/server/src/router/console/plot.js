// A plot of the last three minutes, with each series' latest value above it.

import { count, html, show, svg } from "./dom.js";

const SPAN_MS_MIN = 30_000;
export const SPAN_MS_MAX = 180_000;
// Points further apart than this are not joined: nothing is known of the time between.
const GAP_MS = 5000;
const [HEIGHT, LEFT, TOP, BOTTOM] = [116, 36, 6, 16];

// Each point has `unix_ms`. Each series is {name, tone, value(point)}, and a value may be null.
// On a logarithmic scale, one slow second does not flatten the others.
export function plot(element, points, series, isLogarithmic = false) {
  const width = element.clientWidth;
  const end = points.at(-1)?.unix_ms ?? 0;
  const known = end - (points[0]?.unix_ms ?? 0);
  const span = Math.min(SPAN_MS_MAX, Math.ceil(known / SPAN_MS_MIN || 1) * SPAN_MS_MIN);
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
    svg("text", { x: x(end - ago), y: HEIGHT - 2, "text-anchor": anchor }, ago ? `${ago / 1000} s ago` : "now"));
  const lines = series.map(({ tone, value }) => {
    const steps = shown.filter((point) => value(point) !== null).map((point, place, drawn) => {
      const isJoined = place > 0 && point.unix_ms - drawn[place - 1].unix_ms < GAP_MS;
      return `${isJoined ? "L" : "M"}${x(point.unix_ms)},${y(value(point))}${isJoined ? "" : "h0"}`;
    });
    return svg("path", { class: tone, d: steps.join("") });
  });
  const legend = series.map(({ name, tone, value }) =>
    html("div", { class: tone }, html("b", {}, count(shown.length ? value(shown.at(-1)) : null)), html("span", {}, name)));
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
