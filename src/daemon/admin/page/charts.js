// The charts, and the way that figures are written.

export const count = (value) => Math.round(value).toLocaleString("en-US");
const short = (value) => String(Number(value.toPrecision(value < 1 ? 2 : 3)));
const rate = (value) => (value >= 1000 ? `${short(value / 1000)}k` : value < 1 ? short(value) : count(value));
export const milliseconds = (ms) => (ms >= 1000 ? `${short(ms / 1000)} s` : `${short(ms)} ms`);
export const clock = (unixMs) => new Date(unixMs).toLocaleTimeString("en-GB");
export function bytes(value) {
  const power = Math.min(3, Math.floor(Math.log10(Math.max(value, 1)) / 3));
  return `${short(value / 1000 ** power)} ${["B", "kB", "MB", "GB"][power]}`;
}

export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

const quantiles = (name) => ({ [`${name}_p50_ms`]: "median", [`${name}_p99_ms`]: "p99" });
const CHARTS = [
  { title: "Responses", format: rate, fields: { responses_per_s: "a second" } },
  { title: "Hold time", format: milliseconds, fields: quantiles("output_hold") },
  { title: "Backup's lag", format: milliseconds, fields: quantiles("backup_lag") },
  { title: "Miscompares", format: rate, fields: { miscompares_per_s: "a second" } },
  { title: "Checkpoint pauses", format: milliseconds, fields: quantiles("checkpoint_pause") },
  { title: "Held bytes", format: bytes, emptyTop: 1000, fields: { held_bytes: "waiting to leave" } },
  {
    title: "What the slowest 1% of responses wait for", format: milliseconds, className: "wide",
    fields: Object.fromEntries(["server", "twin", "checkpoint", "disks", "total"].map((stage) => [`${stage}_wait_p99_ms`, stage])),
  },
];
const LINE_COLOURS = ["blue", "violet", "good", "warn", "faint"];
const HEIGHT = 138;
const LEAST_SPAN_S = 30;
const GAP_AFTER_MS = 2500;

const colour = (name) => () => getComputedStyle(document.body).getPropertyValue(`--${name}`).trim();
let marks = [];
let span = [0, LEAST_SPAN_S];

function drawMarks({ ctx, bbox, valToPos }) {
  ctx.save();
  ctx.lineWidth = devicePixelRatio;
  ctx.setLineDash([4, 3]);
  for (const { unix_ms, kind } of marks) {
    const x = Math.round(valToPos(unix_ms / 1000, "x", true)) + 0.5;
    if (x < bbox.left) continue;
    ctx.strokeStyle = colour(kind === "switchover" ? "blue" : "warn")();
    ctx.beginPath();
    ctx.moveTo(x, bbox.top);
    ctx.lineTo(x, bbox.top + bbox.height);
    ctx.stroke();
  }
  ctx.restore();
}

// Shows the point under the pointer, or else the latest if it is recent.
function showReading({ fields, format }, reading, { cursor, data }) {
  const recent = data[0].at(-1) > span[1] - GAP_AFTER_MS / 1000;
  const index = cursor.idx ?? (recent ? data[0].length - 1 : -1);
  reading.replaceChildren(...Object.values(fields).flatMap((label, series) => {
    const value = data[series + 1][index];
    const figure = element("b", {}, value == null ? "–" : format(value));
    figure.style.color = `var(--${LINE_COLOURS[series]})`;
    return [figure, label];
  }));
}

function makeChart(chart) {
  const reading = element("p");
  const holder = element("div");
  const card = element("div", { className: `card chart ${chart.className ?? ""}` }, element("h3", {}, chart.title), reading, holder);
  document.getElementById("charts").append(card);
  const axis = { stroke: colour("faint"), font: "11px Inter, system-ui, sans-serif", ticks: { show: false } };
  const lines = Object.keys(chart.fields).map((_, index) => {
    const stroke = colour(LINE_COLOURS[index]);
    const points = { size: 3, show: false, filter: alone };
    return { stroke, width: 1.75, points, fill: index ? null : () => `${stroke()}22` };
  });
  const read = (plot) => showReading(chart, reading, plot);
  const plot = new uPlot({
    width: 200,
    height: HEIGHT,
    padding: [8, 22, 0, 0],
    legend: { show: false },
    cursor: { y: false, drag: { x: false }, sync: { key: "all" } },
    scales: { x: { range: () => span }, y: { range: (_, least, most) => [0, (most || chart.emptyTop || 1) * 1.1] } },
    series: [{}, ...lines],
    axes: [
      { ...axis, size: 24, space: 75, grid: { show: false }, values: (_, all) => all.map((s) => clock(s * 1000)) },
      { ...axis, size: 56, space: 22, grid: { stroke: colour("line"), width: 1 }, values: (_, all) => all.map(chart.format) },
    ],
    hooks: { draw: [drawMarks, read], setCursor: [read] },
  }, [[], ...lines.map(() => [])], holder);
  new ResizeObserver(() => plot.setSize({ width: holder.clientWidth, height: HEIGHT })).observe(holder);
  return plot;
}

// A value between two gaps has no line, so it is drawn as a dot.
function alone({ data }, series) {
  const values = data[series];
  return [...values.keys()].filter((i) => values[i] != null && values[i - 1] == null && values[i + 1] == null);
}

const plots = CHARTS.map(makeChart);

export function drawCharts(points, events, nowMs) {
  marks = events.filter(({ kind }) => ["failover", "switchover", "alone"].includes(kind));
  span = [Math.min(nowMs / 1000 - LEAST_SPAN_S, (points[0]?.unix_ms ?? nowMs) / 1000), nowMs / 1000];
  const rows = points.flatMap((point, index) =>
    point.unix_ms - points[index - 1]?.unix_ms > GAP_AFTER_MS ? [{ unix_ms: point.unix_ms - 1 }, point] : [point]);
  CHARTS.forEach(({ fields }, index) => plots[index].setData([
    rows.map((row) => row.unix_ms / 1000),
    ...Object.keys(fields).map((field) => rows.map((row) => row[field] ?? null)),
  ]));
}
