// The tables of nodes, shard moves and hot cells.

import { computeErrorRate, computeRequestRate } from "./charts.js";
import { compareText, createElement, escapeInvisible, formatBytes, formatCount, formatMillis, formatRate, formatTime, sumValues } from "./format.js";
import { lookUpCell } from "./lookup.js";

const MAX_NODE_ROWS = 100;
const MAX_MOVE_ROWS = 100;
const MAX_HOT_CELL_ROWS = 8;
/** A lease is renewed every second, and may be fenced after three. Its extension adds to both. */
const LATE_RENEWAL_MS = 2000;
const STATE_CLASSES = { ready: "ok", starting: "warning", draining: "warning", drained: "warning", stopped: "warning" };
const SEVERITY_ORDER = ["error", "warning", "ok"];
const VERSION_COLOR_COUNT = 4;

const versionClasses = new Map();

const hasDamage = (node) => node.gauges.damaged_shards > 0 || node.gauges.failed_recoveries > 0;
export const getStateClass = (node) => (hasDamage(node) ? "error" : (STATE_CLASSES[node.state] ?? "error"));

export function describeState(node) {
  if (node.state === "failed") return `failed at ${formatTime(node.failureDateSeconds)}`;
  const state = (node.storeUnavailable ?? node.state === "lease_lapsed") ? "store unavailable" : node.state.replace("_", " ");
  return hasDamage(node) ? `${state}, damaged data` : state;
}

/** A version keeps its color while the page is open. */
export function getVersionClass(version) {
  if (!versionClasses.has(version)) versionClasses.set(version, `series-${versionClasses.size % VERSION_COLOR_COUNT}`);
  return versionClasses.get(version);
}

const createColumn = (title, getValue, render = (value) => value) => ({ title, getValue, render });
const createNumericColumn = (title, getValue, render = formatCount) => ({ title, getValue, render, numeric: true });

/** An unreachable or failed node reports no figures. */
const createNodeColumn = (title, getValue, render = formatCount) =>
  createNumericColumn(
    title,
    (node) => getValue(node) || 0,
    (value, node) => (["unreachable", "failed"].includes(node.state) ? "–" : render(value, node)),
  );

const createLatencyColumn = (title, gauge) =>
  createNodeColumn(title, (node) => node.gauges[gauge] / 1000, (millis) => (millis ? formatMillis(millis) : "–"));

function renderMemory(fraction, node) {
  const meter = createElement("span", `meter ${fraction > 0.8 ? "warning" : "series-0"}`);
  meter.style.setProperty("--fill", `${100 * fraction}%`);
  meter.title = `${Math.round(100 * fraction)}% of ${formatBytes(node.memoryLimitBytes)}`;
  return createElement("span", "", formatBytes(node.residentBytes), meter);
}

function renderLeaseAge(millis, node) {
  const isLate = millis > LATE_RENEWAL_MS + (node.gauges.lease_extension_milliseconds || 0);
  return createElement("span", isLate ? "badge error" : "", `${(millis / 1000).toFixed(1)} s`);
}

const NODE_COLUMNS = [
  createColumn("Node", (node) => node.nodeId),
  createColumn(
    "State",
    (node) => `${SEVERITY_ORDER.indexOf(getStateClass(node))} ${node.state}`,
    (_, node) => createElement("span", `badge ${getStateClass(node)}`, describeState(node)),
  ),
  createColumn("Version", (node) => node.appVersion, (version) => createElement("span", `marker ${getVersionClass(version)}`, version)),
  createColumn("Zone", (node) => node.zone),
  createNumericColumn("Joined", (node) => node.startDateSeconds, formatTime),
  createNodeColumn("Lease age", (node) => node.gauges.lease_age_milliseconds, renderLeaseAge),
  createNodeColumn("Shards", (node) => node.ownedShardCount),
  createNodeColumn("Cells", (node) => node.residentCellCount),
  createNodeColumn("Memory", (node) => node.residentBytes / node.memoryLimitBytes, renderMemory),
  createNodeColumn("Requests/s", (node) => computeRequestRate(node, "command") + computeRequestRate(node, "query"), formatRate),
  createNodeColumn("Errors/s", computeErrorRate, (rate) => createElement("span", rate > 0 ? "badge error" : "", formatRate(rate))),
  createLatencyColumn("Command p50", "owner_command_p50_microseconds"),
  createLatencyColumn("Command p99", "owner_command_p99_microseconds"),
  createLatencyColumn("Query p99", "owner_query_p99_microseconds"),
];

const MOVE_COLUMNS = [
  createColumn("Time", (move) => move.dateSeconds, formatTime),
  createColumn("Shard", (move) => move.shard),
  createColumn("Source", (move) => move.sourceNodeId || "–"),
  createColumn("Target", (move) => move.targetNodeId || "–"),
  createColumn("Reason", (move) => move.reason),
];

function createLookupButton({ type, id }) {
  const button = createElement("button", "", "Look up");
  button.ariaLabel = escapeInvisible(`Look up ${type}/${id}`);
  button.addEventListener("click", () => lookUpCell(type, id));
  return button;
}

const HOT_CELL_COLUMNS = [
  createColumn("Cell", (cell) => `${cell.type}/${cell.id}`, (name) => createElement("bdi", "", escapeInvisible(name))),
  createColumn("Owner", (cell) => cell.owner),
  createNumericColumn("Requests/s", (cell) => cell.requestsPerSecond),
  createColumn("State", (cell) => cell, createLookupButton),
];

/** By default, the nodes that are not ready come first. */
let order = { column: NODE_COLUMNS[1], descending: false };
let nodes = [];
const MOVE_RETENTION_MS = 60_000;
const retainedMoves = new Map();

const filterInput = document.getElementById("filter");
const nodeTable = createTable("nodes", NODE_COLUMNS, createSortButton, "No node matches the filter");
const moveTable = createTable("moves", MOVE_COLUMNS, (column) => column.title, "No shard has moved");
const hotCellTable = createTable("hot-cells", HOT_CELL_COLUMNS, (column) => column.title, "No requests");
filterInput.addEventListener("input", renderNodes);

export function updateTables(latestNodes) {
  nodes = latestNodes;
  renderNodes();
  renderMoves();
  renderHotCells();
}

function renderMoves() {
  const moves = collectMoves();
  renderRows(moveTable, moves.slice(0, MAX_MOVE_ROWS));
  const prefix = moves.length > MAX_MOVE_ROWS ? `the latest ${MAX_MOVE_ROWS} of ` : "";
  document.getElementById("move-count").textContent = `${prefix}${moves.length} in the last minute`;
}

/** Replacing the rows would clear the selection of an id before it can be copied, or take the focus from a button. */
function renderHotCells() {
  const selection = getSelection();
  const paused = hotCellTable.body.contains(document.activeElement) || (!selection.isCollapsed && hotCellTable.body.contains(selection.anchorNode));
  document.getElementById("hot-cells-paused").hidden = !paused;
  if (paused) return;
  const pendingCount = sumValues(nodes, (node) => node.gauges.pending_requests);
  hotCellTable.emptyMessage = pendingCount > 0 ? `Waiting requests: ${formatCount(pendingCount)}` : "No requests";
  const hotCells = nodes.flatMap((node) => node.hotCells.map((cell) => ({ ...cell, owner: node.nodeId })));
  renderRows(hotCellTable, hotCells.sort((a, b) => b.requestsPerSecond - a.requestsPerSecond).slice(0, MAX_HOT_CELL_ROWS));
}

/** Only its source reports a handoff, so the page retains the moves of a node that has drained and exited. */
function collectMoves() {
  const now = performance.now();
  const reported = new Map(nodes.flatMap((node) => node.recentMoves).map((move) => [JSON.stringify(move), move]));
  for (const [key, move] of reported) {
    if (!retainedMoves.has(key)) retainedMoves.set(key, { ...move, firstSeenMs: now });
  }
  for (const [key, move] of retainedMoves) {
    if (!reported.has(key) && now - move.firstSeenMs > MOVE_RETENTION_MS) retainedMoves.delete(key);
  }
  return [...retainedMoves.values()].sort((a, b) => b.dateSeconds - a.dateSeconds);
}

function createTable(id, columns, renderHeading, emptyMessage) {
  const headings = columns.map((column) => createElement("th", column.numeric ? "numeric" : "", renderHeading(column)));
  const body = createElement("tbody", "");
  document.getElementById(id).append(createElement("thead", "", createElement("tr", "", ...headings)), body);
  return { columns, headings, body, emptyMessage };
}

function createSortButton(column) {
  const button = createElement("button", "", column.title);
  button.addEventListener("click", () => {
    order = { column, descending: column === order.column ? !order.descending : Boolean(column.numeric) };
    renderNodes();
  });
  return button;
}

function renderNodes() {
  const terms = filterInput.value.toLowerCase().split(/\s+/);
  const { column, descending } = order;
  const compareValues = column.numeric ? (a, b) => a - b : compareText;
  const matches = nodes
    .filter((node) => terms.every((term) => `${node.nodeId} ${describeState(node)} ${node.appVersion} ${node.zone}`.toLowerCase().includes(term)))
    .sort((a, b) => (descending ? -1 : 1) * compareValues(column.getValue(a), column.getValue(b)));
  const rows = matches.slice(0, MAX_NODE_ROWS);
  renderRows(nodeTable, rows);
  nodeTable.headings.forEach((heading, index) => {
    heading.ariaSort = NODE_COLUMNS[index] !== column ? null : descending ? "descending" : "ascending";
  });
  document.getElementById("node-count").textContent = rows.length < nodes.length ? `${rows.length} of ${nodes.length} shown` : nodes.length;
}

function renderRows({ columns, body, emptyMessage }, items) {
  const renderCell = (column, item) => createElement("td", column.numeric ? "numeric" : "", column.render(column.getValue(item), item));
  const rows = items.map((item) => columns.map((column) => renderCell(column, item)));
  if (rows.length === 0) rows.push([Object.assign(createElement("td", "empty", emptyMessage), { colSpan: columns.length })]);
  body.replaceChildren(...rows.map((cells) => createElement("tr", "", ...cells)));
}
