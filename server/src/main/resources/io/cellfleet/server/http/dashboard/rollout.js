// Shows the progress of `cellfleet rollout`. It is fetched apart from the fleet, because it waits for the store.

import { fetchRollout } from "./api.js";
import { formatTime } from "./format.js";

const element = document.getElementById("rollout");
let isFetching = false;

export async function updateRollout(nodes) {
  if (isFetching) return;
  isFetching = true;
  const text = await fetchRollout()
    .then((stored) => (stored && concernsFleet(stored.record, nodes) ? describeRollout(stored, nodes) : ""))
    .catch(() => "");
  isFetching = false;
  element.hidden = text === "";
  // Replacing an unchanged text would clear a selection in it.
  if (element.textContent !== text) element.textContent = text;
}

/** Other tools may have deployed since the record was written. */
function concernsFleet(record, nodes) {
  const recordedIds = new Set(record.nodes.flatMap(({ nodeId, successorId }) => [nodeId, successorId]));
  return nodes.some(({ nodeId, appVersion }) => recordedIds.has(nodeId) && [record.fromVersion, record.toVersion].includes(appVersion));
}

/** Returns an empty string for a rollout that has reached every node without a failure. */
function describeRollout({ updateTime, record }, nodes) {
  const { toVersion, rollback, state, stopReason } = record;
  if (state === "complete" || (state !== "stopped" && nodes.every((node) => node.appVersion === toVersion))) return "";
  const listIds = (predicate) => record.nodes.filter(({ phase }) => predicate(phase)).map(({ nodeId }) => nodeId);
  const replacingIds = listIds((phase) => phase === "replacing");
  return [
    `${rollback ? "Rollback" : "Rollout"} to ${toVersion}: ${state}`,
    `${listIds((phase) => phase === "done").length} of ${listIds((phase) => phase !== "skipped").length} nodes replaced`,
    ...(replacingIds.length > 0 ? [`at ${replacingIds.join(", ")}`] : []),
    `as of ${formatTime(Date.parse(updateTime) / 1000)}${stopReason ? `: ${stopReason}` : ""}`,
  ].join(", ");
}
