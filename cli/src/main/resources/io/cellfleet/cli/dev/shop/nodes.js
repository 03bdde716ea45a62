// @ts-check
// Does the job of a load balancer's health check. A paused node closes no connection, so only a probe can detect it.

const PROBE_INTERVAL_MS = 1_000;
/** After this time without an answer, the other nodes are probed too. */
const FAILOVER_DELAY_MS = 1_000;
const PROBE_TIMEOUT_MS = 12_000;

/** @typedef {{ url: string, signal: AbortSignal }} Node `signal` aborts when another node is selected. */

/** Selects one node for all requests of the page, and keeps it until another one answers and it does not. */
export class NodeSelector {
  #urls;
  #url;
  #handleChange;
  #selection = new AbortController();
  #isResponsive = true;

  /**
   * @param {string[]} urls
   * @param {() => void} handleChange Runs when `node` or `isResponsive` may have changed.
   */
  constructor(urls, handleChange) {
    this.#urls = urls;
    this.#url = urls[Math.floor(Math.random() * urls.length)];
    this.#handleChange = handleChange;
    this.#monitorNodes();
  }

  /** @returns {Node} */
  get node() {
    return { url: this.#url, signal: this.#selection.signal };
  }

  get isResponsive() {
    return this.#isResponsive;
  }

  async #monitorNodes() {
    for (;;) {
      const url = await this.#findReadyNode();
      if (url && url !== this.#url) {
        this.#selection.abort();
        this.#selection = new AbortController();
        this.#url = url;
      }
      this.#setResponsive(url !== undefined);
      await sleep(PROBE_INTERVAL_MS);
    }
  }

  /** Returns the selected node's URL if it is ready in time, or else that of the first node that is ready, if any. */
  async #findReadyNode() {
    const round = new AbortController();
    const signal = AbortSignal.any([round.signal, AbortSignal.timeout(PROBE_TIMEOUT_MS)]);
    try {
      const probe = probeNode(this.#url, signal);
      if (await Promise.race([probe.catch(() => undefined), sleep(FAILOVER_DELAY_MS)])) {
        return this.#url;
      }
      this.#setResponsive(false);
      const otherProbes = this.#urls.filter((url) => url !== this.#url).map((url) => probeNode(url, signal));
      return await Promise.any([probe, ...otherProbes]).catch(() => undefined);
    } finally {
      round.abort();
    }
  }

  /** @param {boolean} isResponsive */
  #setResponsive(isResponsive) {
    this.#isResponsive = isResponsive;
    this.#handleChange();
  }
}

/**
 * Returns `url`, or throws unless its node is ready.
 *
 * @param {string} url
 * @param {AbortSignal} signal
 */
async function probeNode(url, signal) {
  // With the cache, the browser would queue the probe behind another tab's.
  const response = await fetch(`${url}/readyz`, { signal, cache: "no-store" });
  const body = await response.text();
  if (!response.ok) {
    throw new Error(`${url}/readyz answered status=${response.status}: ${body}`);
  }
  return url;
}

/** @param {number} delayMs */
export function sleep(delayMs) {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}
