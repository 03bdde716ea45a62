// Reads the admin API: from the node that served the page or, while that one is down or not
// ready, from one of its --dashboard-origins. The token lasts as long as the browser tab.

const TOKEN_KEY = "cellfleet-admin-token";
const TIMEOUT_MS = 5000;
/** Exceeds the 10 s within which a node answers. */
const LOOKUP_TIMEOUT_MS = 12_000;
/** How long a snapshot from a node that is not ready is held back for one from a ready node. */
const READY_NODE_TIMEOUT_MS = 1500;

/** The first URL is the one that gave the latest snapshot. The empty one is the page's own. */
let baseUrls = null;

export class UnauthorizedError extends Error {}

export const getToken = () => sessionStorage.getItem(TOKEN_KEY);
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token.trim());

/** Returns {servedBy, nodes, failures, problems, gate}, or throws if no node answers. */
export async function fetchSnapshot() {
  baseUrls ??= ["", ...(await fetchJson("dashboard/origins.json", TIMEOUT_MS)).map((origin) => `${origin}/`)];
  const snapshots = [];
  const fetchFromReadyNode = async (baseUrl) => {
    const snapshot = await fetchFromNode(baseUrl, snapshots.length > 0 ? READY_NODE_TIMEOUT_MS : TIMEOUT_MS);
    snapshots.push(snapshot);
    if (snapshot.nodes.some((node) => node.nodeId === snapshot.servedBy && node.state === "ready")) return snapshot;
    throw new Error(`Node ${snapshot.servedBy} is not ready`);
  };
  const fetchFromAny = (urls) =>
    Promise.any(urls.map(fetchFromReadyNode)).catch(({ errors }) => {
      if (errors.some((error) => error instanceof UnauthorizedError)) throw new UnauthorizedError();
    });
  const snapshot = (await fetchFromAny(baseUrls.slice(0, 1))) ?? (await fetchFromAny(baseUrls.slice(1))) ?? snapshots[0];
  if (!snapshot) throw new Error("No node answers");
  baseUrls = [snapshot.baseUrl, ...baseUrls.filter((other) => other !== snapshot.baseUrl)];
  return snapshot;
}

/** Returns the description of the cell in `parameters`, or throws an error with the node's reason. */
export async function fetchCell(parameters) {
  const cell = await fetchJson(`${baseUrls[0]}v1/fleet/cell?${new URLSearchParams(parameters)}`, LOOKUP_TIMEOUT_MS);
  if (cell.detail) throw new Error(cell.detail);
  return cell;
}

/** Returns the document that `cellfleet rollout` has stored last, or null. It comes from the bucket. */
export const fetchRollout = async () => (await fetchJson(`${baseUrls[0]}v1/fleet/rollout`, TIMEOUT_MS)).document ?? null;

/** Returns the report of the node that served the page, which has one even outside the fleet. */
export const fetchOwnReport = () => fetchJson("v1/node", READY_NODE_TIMEOUT_MS);

async function fetchFromNode(baseUrl, timeoutMs) {
  const [fleet, gate] = await Promise.all([
    fetchJson(`${baseUrl}v1/fleet`, timeoutMs),
    fetchJson(`${baseUrl}v1/fleet/rollout-gate`, timeoutMs),
  ]);
  if (!fleet.nodes || !gate.reasons) throw new Error(fleet.detail ?? gate.detail);
  return { ...fleet, gate, baseUrl };
}

async function fetchJson(url, timeoutMs) {
  const response = await fetch(url, {
    headers: getToken() ? { Authorization: `Bearer ${getToken()}` } : {},
    signal: AbortSignal.timeout(timeoutMs),
  });
  if (response.status === 401) throw new UnauthorizedError();
  return response.json();
}
