// Fleet-wide time series. Their history exists only in this page.

import { createElement, formatBytes, formatMillis, formatRate, sumValues } from "./format.js";

const HISTORY_MS = 120_000;
/**
 * Spans more than the 10 s for which a request waits. During an outage, a few clients' errors
 * arrive that far apart, and a shorter window would show none between them.
 */
const RATE_SNAPSHOT_COUNT = 12;
const GAUGE_WINDOW_SECONDS = 2;
export const ERROR_STATUSES = [429, 500, 503, 504];

const snapshots = [];
/** Samples are connected only within a segment. A period without data starts the next one. */
let segmentIndex = 0;

const sumGauge = (name) => (nodes) => sumValues(nodes, (node) => node.gauges[name]);
const findMaxGauge = (nodes, name) => Math.max(...nodes.map((node) => node.gauges[name] ?? 0));
const findMaxMillis = (name) => (nodes) => findMaxGauge(nodes, name) / 1000;
const sumRequestRate = (kind) => (nodes) => sumValues(nodes, (node) => computeRequestRate(node, kind));
/** A latency of 0 means that there was no request to measure. */
const formatLatency = (millis) => (millis > 0 ? formatMillis(millis) : "–");
const sumRate = (name) => (nodes) => sumValues(nodes, (node) => computeRate(node, name));

/** Compares within one incarnation, because a restart resets a node's counters. */
function computeRate(node, name) {
  const first = snapshots.find((snapshot) => snapshot.counters.get(node.incarnation)?.[name] !== undefined);
  const last = snapshots.at(-1);
  if (!first || first === last || node.counters[name] === undefined) return 0;
  return (1000 * (node.counters[name] - first.counters.get(node.incarnation)[name])) / (last.timeMs - first.timeMs);
}

/** The rate gauge is rounded down, which hides light traffic. */
export const computeRequestRate = (node, kind) =>
  (node.gauges[`owner_${kind}_responses`] ?? 0) / GAUGE_WINDOW_SECONDS;

/** Errors count at the node that the client called, because a request may reach no owner. */
export const computeErrorRate = (node) => sumValues(ERROR_STATUSES, (status) => computeRate(node, `responses_${status}`));

const charts = [
  createChart("Requests per second", formatRate, [
    { label: "commands", className: "series-0", getValue: sumRequestRate("command") },
    { label: "queries", className: "series-1", getValue: sumRequestRate("query") },
    {
      label: "errors",
      className: "error",
      getValue: (nodes) => sumValues(nodes, computeErrorRate),
    },
  ]),
  createChart("p99 latency of the slowest owner", formatLatency, [
    { label: "commands", className: "series-0", getValue: findMaxMillis("owner_command_p99_microseconds") },
    { label: "queries", className: "series-1", getValue: findMaxMillis("owner_query_p99_microseconds") },
    { label: "longest wait", className: "warning", getValue: (nodes) => findMaxGauge(nodes, "pending_request_age_milliseconds") },
  ]),
  createChart("Store requests per second", formatRate, [
    { label: "writes", className: "series-0", getValue: sumRate("store_completed_writes") },
    { label: "reads", className: "series-1", getValue: sumRate("store_completed_reads") },
    { label: "throttled", className: "warning", getValue: sumRate("store_throttles") },
    { label: "failed", className: "error", getValue: sumRate("store_failures") },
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
    chart.samples.push({ timeMs, segmentIndex, values: chart.series.map((series) => series.getValue(nodes)) });
    renderChart(chart);
  }
}

/** Ends the lines at the latest sample, and keeps rates from spanning the period without data. */
export function interruptCharts() {
  segmentIndex++;
  snapshots.length = 0;
  charts.forEach(renderChart);
}

function renderChart({ panel, format, series, samples }) {
  const nowMs = performance.now();
  const segments = Map.groupBy(samples, (sample) => sample.segmentIndex);
  const current = segments.get(segmentIndex)?.at(-1);
  const peak = Math.max(...samples.flatMap((sample) => sample.values));
  const legend = series.map(({ label, className }, index) =>
    createElement(
      "div",
      "",
      createElement("strong", "", current ? format(current.values[index]) : "–"),
      createElement("span", `marker ${className}`, label),
    ),
  );
  const lines = series.flatMap(({ className }, index) =>
    [...segments.values()].map((segment) => {
      const points = segment
        .filter(({ timeMs }) => nowMs - timeMs <= HISTORY_MS)
        .map(({ timeMs, values }) => [100 * (1 - (nowMs - timeMs) / HISTORY_MS), 100 * (1 - values[index] / (peak || 1))]);
      const line = document.createElementNS("http://www.w3.org/2000/svg", "polyline");
      line.setAttribute("class", className);
      line.setAttribute("points", points.join(" "));
      return line;
    }),
  );
  panel.querySelector(".legend").replaceChildren(...legend);
  panel.querySelector("svg").replaceChildren(...lines.reverse());
  panel.querySelector(".scale").textContent = `peak ${format(peak)}`;
}
