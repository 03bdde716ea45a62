// Polls the fleet and renders it. While no node answers, the last snapshot stays, marked as stale.

import { UnauthorizedError, fetchSnapshot, getToken, setToken } from "./api.js";
import { computeStoreUtilization, interruptCharts, updateCharts } from "./charts.js";
import { compareText, createElement, formatCount, formatTime, sumValues } from "./format.js";
import { hideOutsiderNotice, showOutsiderNotice } from "./outsider.js";
import { updateRollout } from "./rollout.js";
import { describeState, getStateClass, getVersionClass, updateTables } from "./tables.js";

const MIN_POLL_INTERVAL_MS = 1000;
/** Each poll makes the serving node call every peer, so a large fleet is polled less often. */
const POLL_INTERVAL_MS_PER_NODE = 10;
/** The data is stale once the next snapshot is this late, even if its request is still pending. */
const STALE_TIMEOUT_MS = 3000;
const MAX_NAMED_FAILURES = 5;
/** Nodes count no further. */
const MAX_FAILURE_COUNT = 10;
const FAILED_NODE_ADVICE = "The errors of a failed node are not counted here. If it still runs, its own page shows them and their cause.";

const getElement = (id) => document.getElementById(id);
const content = document.querySelector("main");
let lastUpdateSeconds = null;
let staleTimer = null;

async function pollFleet() {
  let intervalMs = MIN_POLL_INTERVAL_MS;
  try {
    if (!document.hidden) {
      const snapshot = await fetchSnapshot();
      renderSnapshot(snapshot);
      void updateRollout(snapshot.nodes);
      // A snapshot from one of --dashboard-origins says nothing about this page's own node.
      if (snapshot.baseUrl === "") hideOutsiderNotice();
      else void showOutsiderNotice();
      intervalMs = Math.max(intervalMs, POLL_INTERVAL_MS_PER_NODE * snapshot.nodes.length);
      clearTimeout(staleTimer);
      staleTimer = setTimeout(markStale, intervalMs + STALE_TIMEOUT_MS);
    }
  } catch (error) {
    if (error instanceof UnauthorizedError) return showSignIn();
    console.warn(error);
    markStale();
    await showOutsiderNotice();
  }
  setTimeout(pollFleet, intervalMs);
}

function markStale() {
  if (!lastUpdateSeconds) return setBadge("connection", "warning", "Connecting");
  content.classList.add("stale");
  setBadge("connection", "error", `Reconnecting · data from ${formatTime(lastUpdateSeconds)}`);
  setBadge("gate-state", "warning", "unknown");
  getElement("gate-reasons").replaceChildren();
  interruptCharts();
}

function renderSnapshot({ servedBy, nodes, failures, problems, gate }) {
  const liveNodeIds = new Set(nodes.map((node) => node.nodeId));
  const failedNodes = failures
    .filter((failure) => !failure.rejoined && !liveNodeIds.has(failure.nodeId))
    .map((failure) => ({ ...failure, state: "failed", gauges: {}, counters: {}, hotCells: [], recentMoves: [] }));
  const allNodes = [...nodes, ...failedNodes].sort((a, b) => compareText(a.nodeId, b.nodeId));
  updateCharts(nodes);
  renderAlerts(problems, failures);
  renderGate(describeGate(gate, nodes, servedBy));
  renderOverview(nodes);
  renderFleetMap(allNodes);
  updateTables(allNodes);
  lastUpdateSeconds = Date.now() / 1000;
  content.hidden = false;
  content.classList.remove("stale");
  setBadge("connection", "ok", `Live from ${servedBy} · ${formatTime(lastUpdateSeconds)}`);
}

function renderAlerts(problems, failures) {
  const latestFirst = failures.toSorted((a, b) => b.failureDateSeconds - a.failureDateSeconds);
  const alerts = [
    ...problems.map((problem) => createElement("li", "error", problem)),
    ...createFailureAlerts("error", "Failed", latestFirst.filter((failure) => !failure.rejoined)),
    ...(failures.some((failure) => !failure.rejoined) ? [createElement("li", "warning", FAILED_NODE_ADVICE)] : []),
    ...createFailureAlerts("warning", "Failed and rejoined", latestFirst.filter((failure) => failure.rejoined)),
  ];
  const list = Object.assign(createElement("ul", "", ...alerts), { id: "alerts" });
  // Replacing an unchanged list would clear a selection in it.
  if (!list.isEqualNode(getElement("alerts"))) getElement("alerts").replaceWith(list);
}

const describeRepetition = (count) => (count > 1 ? ` (${count}${count >= MAX_FAILURE_COUNT ? " or more" : ""} times in the last hour)` : "");

function createFailureAlerts(className, title, failures) {
  const names = failures.slice(0, MAX_NAMED_FAILURES).map((failure) => `${failure.nodeId} at ${formatTime(failure.failureDateSeconds)}${describeRepetition(failure.failureCount)}`);
  const suffix = failures.length > names.length ? ` and ${failures.length - names.length} more` : "";
  return names.length > 0 ? [createElement("li", className, `${title}: ${names.join(", ")}${suffix}`)] : [];
}

/** Only a ready node evaluates the gate, and it may have done so before it listed `nodes`. */
function describeGate({ open, reasons }, nodes, servedBy) {
  const readyNodes = nodes.filter((node) => node.state === "ready");
  const drainingNodes = nodes.filter((node) => node.state === "draining");
  if (open && drainingNodes.length > 0) return { state: "closed", lines: drainingNodes.map((node) => `Node ${node.nodeId} is draining`) };
  if (readyNodes.length === 0) return { state: "closed", lines: [`No node is ready, as far as ${servedBy} can tell.`] };
  if (open) return { state: "open", lines: ["The next node may be drained."] };
  if (readyNodes.some((node) => node.nodeId === servedBy)) return { state: "closed", lines: reasons };
  return { state: "unknown", lines: [`${servedBy} is not ready. Open the page of another node, such as ${readyNodes[0].nodeId}.`] };
}

function renderGate({ state, lines }) {
  setBadge("gate-state", state === "open" ? "ok" : "warning", state);
  getElement("gate-reasons").replaceChildren(...lines.map((line) => createElement("li", "", line)));
}

function renderOverview(nodes) {
  const versions = [...Map.groupBy(nodes, (node) => node.appVersion)].sort(([a], [b]) => compareText(a, b));
  getElement("versions").replaceChildren(
    ...versions.map(([version, members]) =>
      createElement("span", `marker ${getVersionClass(version)}`, `${version}: ${members.length} of ${nodes.length}`),
    ),
  );
  const sumField = (field) => sumValues(nodes, (node) => node[field]);
  getElement("totals").textContent = [
    `${formatCount(sumField("ownedShardCount"))} shards`,
    `${formatCount(sumField("residentCellCount"))} resident cells`,
    `${Math.round((100 * sumField("residentBytes")) / sumField("memoryLimitBytes"))}% of memory`,
    `${Math.round(100 * computeStoreUtilization(nodes))}% of one S3 prefix's request rate`,
  ].join(" · ");
}

function renderFleetMap(nodes) {
  getElement("fleet-map").replaceChildren(
    ...nodes.map((node) => {
      const stateClass = getStateClass(node);
      const tile = createElement("span", stateClass === "ok" ? getVersionClass(node.appVersion) : stateClass);
      tile.title = `${node.nodeId}: ${describeState(node)}, ${node.appVersion}`;
      return tile;
    }),
  );
}

function setBadge(id, className, text) {
  Object.assign(getElement(id), { className: `badge ${className}`, textContent: text });
}

function showSignIn() {
  clearTimeout(staleTimer);
  content.hidden = true;
  hideOutsiderNotice();
  getElement("cell").replaceChildren();
  getElement("lookup-status").replaceChildren();
  getElement("sign-in").hidden = false;
  getElement("token-message").textContent = getToken() ? "The node refused this token." : "Enter the value of CELLFLEET_ADMIN_TOKEN.";
  getElement("token").focus();
  setBadge("connection", "warning", "Token required");
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(getElement("token").value);
  event.target.reset();
  event.target.hidden = true;
  pollFleet();
});

pollFleet();
