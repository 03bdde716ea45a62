// Fleet-wide time series. Their history exists only in this page.

import { createElement, formatBytes, formatCount, formatMillis, sumValues } from "./format.js";

const HISTORY_MS = 120_000;
/** Nodes cache the fleet's description, so a rate over a single poll would fluctuate. */
const RATE_SNAPSHOT_COUNT = 5;

const snapshots = [];

const sumGauge = (name) => (nodes) => sumValues(nodes, (node) => node.gauges[name]);
const findMaxMillis = (name) => (nodes) => Math.max(...nodes.map((node) => node.gauges[name] ?? 0)) / 1000;
const sumRate = (name) => (nodes) => sumValues(nodes, (node) => computeRate(node, name));

/** Compares within one incarnation, because a restart resets a node's counters. */
function computeRate(node, name) {
  const first = snapshots.find((snapshot) => snapshot.counters.get(node.incarnation)?.[name] !== undefined);
  const last = snapshots.at(-1);
  if (!first || first === last || node.counters[name] === undefined) return 0;
  return (1000 * (node.counters[name] - first.counters.get(node.incarnation)[name])) / (last.timeMs - first.timeMs);
}

const charts = [
  createChart("Requests per second", formatCount, [
    { label: "commands", className: "series-0", getValue: sumGauge("owner_command_rate") },
    { label: "queries", className: "series-1", getValue: sumGauge("owner_query_rate") },
    {
      label: "errors",
      className: "error",
      getValue: (nodes) => sumRate("owner_failures")(nodes) + sumRate("owner_refusals")(nodes),
    },
  ]),
  createChart("p99 latency of the slowest owner", formatMillis, [
    { label: "commands", className: "series-0", getValue: findMaxMillis("owner_command_p99_microseconds") },
    { label: "queries", className: "series-1", getValue: findMaxMillis("owner_query_p99_microseconds") },
  ]),
  createChart("Store requests per second", formatCount, [
    { label: "writes", className: "series-0", getValue: sumRate("store_writes") },
    { label: "reads", className: "series-1", getValue: sumRate("store_reads") },
    { label: "throttled", className: "error", getValue: sumRate("store_throttles") },
  ]),
  createChart("Memory", formatBytes, [
    { label: "resident", className: "series-0", getValue: (nodes) => sumValues(nodes, (node) => node.residentBytes) },
    { label: "working set", className: "series-1", getValue: sumGauge("working_set_bytes") },
  ]),
];

/** S3's documented request rates for one prefix. */
const S3_WRITES_PER_SECOND = 3500;
const S3_READS_PER_SECOND = 5500;

/** Returns the fraction of S3's write or read rate that the fleet uses, whichever is higher. */
export const computeStoreUtilization = (nodes) =>
  Math.max(sumRate("store_writes")(nodes) / S3_WRITES_PER_SECOND, sumRate("store_reads")(nodes) / S3_READS_PER_SECOND);

function createChart(title, format, series) {
  const panel = document.getElementById("chart-template").content.firstElementChild.cloneNode(true);
  panel.querySelector("h2").textContent = title;
  document.getElementById("charts").append(panel);
  return { panel, format, series, samples: [] };
}

export function updateCharts(nodes) {
  const timeMs = performance.now();
  snapshots.push({ timeMs, counters: new Map(nodes.map((node) => [node.incarnation, node.counters])) });
  if (snapshots.length > RATE_SNAPSHOT_COUNT) snapshots.shift();
  for (const chart of charts) {
    chart.samples = chart.samples.filter((sample) => timeMs - sample.timeMs <= HISTORY_MS);
    chart.samples.push({ timeMs, values: chart.series.map((series) => series.getValue(nodes)) });
    renderChart(chart);
  }
}

function renderChart({ panel, format, series, samples }) {
  const latest = samples.at(-1);
  const peak = Math.max(...samples.flatMap((sample) => sample.values));
  const legend = series.map(({ label, className }, index) =>
    createElement("div", "", createElement("strong", "", format(latest.values[index])), createElement("span", `marker ${className}`, label)),
  );
  const lines = series.map(({ className }, index) => {
    const points = samples.map(({ timeMs, values }) => [
      100 * (1 - (latest.timeMs - timeMs) / HISTORY_MS),
      100 * (1 - values[index] / (peak || 1)),
    ]);
    const line = document.createElementNS("http://www.w3.org/2000/svg", "polyline");
    line.setAttribute("class", className);
    line.setAttribute("points", points.join(" "));
    return line;
  });
  panel.querySelector(".legend").replaceChildren(...legend);
  panel.querySelector("svg").replaceChildren(...lines.reverse());
  panel.querySelector(".scale").textContent = `peak ${format(peak)}`;
}
