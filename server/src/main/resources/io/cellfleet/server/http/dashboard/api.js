// Reads the admin API: from the node that served the page or, while that one is down or not
// ready, from one of its --dashboard-origins. The token lasts as long as the browser tab.

const TOKEN_KEY = "cellfleet-admin-token";
const TIMEOUT_MS = 5000;

/** The first URL is the one that gave the latest snapshot. The empty one is the page's own. */
let baseUrls = null;

export class UnauthorizedError extends Error {}

export const getToken = () => sessionStorage.getItem(TOKEN_KEY);
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token.trim());

/** Returns {servedBy, nodes, gate}, or throws if no node answers. */
export async function fetchSnapshot() {
  baseUrls ??= ["", ...(await fetchJson("dashboard/origins.json")).map((origin) => `${origin}/`)];
  let snapshot = null;
  for (const baseUrl of baseUrls) {
    try {
      snapshot = await fetchFromNode(baseUrl);
    } catch (error) {
      if (error instanceof UnauthorizedError) throw error;
      continue;
    }
    baseUrls = [baseUrl, ...baseUrls.filter((other) => other !== baseUrl)];
    if (snapshot.nodes.some((node) => node.nodeId === snapshot.servedBy && node.state === "ready")) break;
  }
  if (!snapshot) throw new Error("No node answers");
  return snapshot;
}

async function fetchFromNode(baseUrl) {
  const [fleet, gate] = await Promise.all([
    fetchJson(`${baseUrl}v1/fleet`),
    fetchJson(`${baseUrl}v1/fleet/rollout-gate`),
  ]);
  if (!fleet.nodes || !gate.reasons) throw new Error(fleet.detail ?? gate.detail);
  return { ...fleet, gate };
}

async function fetchJson(url) {
  const response = await fetch(url, {
    headers: getToken() ? { Authorization: `Bearer ${getToken()}` } : {},
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
  if (response.status === 401) throw new UnauthorizedError();
  return response.json();
}
