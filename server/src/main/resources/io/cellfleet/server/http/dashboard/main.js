// Polls the fleet and renders it. While no node answers, the last snapshot stays, marked as stale.

import { UnauthorizedError, fetchSnapshot, getToken, setToken } from "./api.js";
import { computeStoreUtilization, updateCharts } from "./charts.js";
import { compareText, createElement, formatCount, formatTime, sumValues } from "./format.js";
import { getStateClass, getVersionClass, updateTables } from "./tables.js";

const MIN_POLL_INTERVAL_MS = 1000;
/** Each poll makes the serving node call every peer, so a large fleet is polled less often. */
const POLL_INTERVAL_MS_PER_NODE = 10;

const getElement = (id) => document.getElementById(id);
const content = document.querySelector("main");
let lastUpdateSeconds = null;

async function pollFleet() {
  let intervalMs = MIN_POLL_INTERVAL_MS;
  try {
    if (!document.hidden) {
      const snapshot = await fetchSnapshot();
      renderSnapshot(snapshot);
      intervalMs = Math.max(intervalMs, POLL_INTERVAL_MS_PER_NODE * snapshot.nodes.length);
    }
  } catch (error) {
    if (error instanceof UnauthorizedError) return showSignIn();
    console.warn(error);
    content.classList.add("stale");
    setBadge("connection", "warning", lastUpdateSeconds ? `Reconnecting · data from ${formatTime(lastUpdateSeconds)}` : "Connecting");
  }
  setTimeout(pollFleet, intervalMs);
}

function renderSnapshot({ servedBy, nodes, gate }) {
  nodes.sort((a, b) => compareText(a.nodeId, b.nodeId));
  updateCharts(nodes);
  renderGate(gate);
  renderOverview(nodes);
  updateTables(nodes);
  lastUpdateSeconds = Date.now() / 1000;
  content.hidden = false;
  content.classList.remove("stale");
  setBadge("connection", "ok", `Live from ${servedBy} · ${formatTime(lastUpdateSeconds)}`);
}

function renderGate({ open, reasons }) {
  setBadge("gate-state", open ? "ok" : "warning", open ? "open" : "closed");
  const lines = open ? ["The next node may be drained."] : reasons;
  getElement("gate-reasons").replaceChildren(...lines.map((line) => createElement("li", "", line)));
}

function renderOverview(nodes) {
  const versions = [...Map.groupBy(nodes, (node) => node.appVersion)].sort(([a], [b]) => compareText(a, b));
  getElement("versions").replaceChildren(
    ...versions.map(([version, members]) =>
      createElement("span", `marker ${getVersionClass(version)}`, `${version}: ${members.length} of ${nodes.length}`),
    ),
  );
  getElement("fleet-map").replaceChildren(
    ...nodes.map((node) => {
      const tile = createElement("span", node.state === "ready" ? getVersionClass(node.appVersion) : getStateClass(node));
      tile.title = `${node.nodeId}: ${node.state}, ${node.appVersion}`;
      return tile;
    }),
  );
  const sumField = (field) => sumValues(nodes, (node) => node[field]);
  getElement("totals").textContent = [
    `${formatCount(sumField("ownedShardCount"))} shards`,
    `${formatCount(sumField("residentCellCount"))} resident cells`,
    `${Math.round((100 * sumField("residentBytes")) / sumField("memoryLimitBytes"))}% of memory`,
    `${Math.round(100 * computeStoreUtilization(nodes))}% of one S3 prefix's request rate`,
  ].join(" · ");
}

function setBadge(id, className, text) {
  Object.assign(getElement(id), { className: `badge ${className}`, textContent: text });
}

function showSignIn() {
  content.hidden = true;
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
