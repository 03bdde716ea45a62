// @ts-check
// Calls a fleet from a browser with nothing but fetch and EventSource. The package @cellfleet/client does this and more.

const ATTEMPT_TIMEOUT_MS = 12_000;
const RETRY_TIMEOUT_MS = 30_000;
const RETRY_DELAY_MS = 200;
const RETRYABLE_STATUSES = [429, 503, 504];

/** @typedef {{ token: string, nodeUrls: string[] }} Session */

/** Without a load balancer, each retry goes to the next node. */
export class Fleet {
  #session;
  #fetchSession;
  #streamCount = 0;

  /**
   * @param {Session} session
   * @param {() => Promise<Session>} fetchSession Asks the shop's backend for a new token.
   */
  constructor(session, fetchSession) {
    this.#session = session;
    this.#fetchSession = fetchSession;
  }

  /**
   * Returns the command's result. All attempts have one idempotency key, so it applies at most once.
   *
   * @param {string} path `TYPE/ID/METHOD`, percent-encoded
   * @param {object} argument
   * @returns {Promise<any>}
   */
  async sendCommand(path, argument) {
    const idempotencyKey = crypto.randomUUID();
    const deadlineMs = Date.now() + RETRY_TIMEOUT_MS;
    for (let nodeIndex = 0; Date.now() < deadlineMs; nodeIndex++) {
      const response = await fetch(this.#formatUrl(nodeIndex, path), {
        method: "POST",
        headers: { Authorization: `Bearer ${this.#session.token}`, "Idempotency-Key": idempotencyKey },
        body: JSON.stringify(argument),
        signal: AbortSignal.timeout(ATTEMPT_TIMEOUT_MS),
      }).catch(() => undefined);
      const body = await response?.json().catch(() => undefined);
      if (body?.code === "token_expired") {
        await this.#renewSession();
      } else if (response && body && !RETRYABLE_STATUSES.includes(response.status)) {
        if (!response.ok) {
          throw new Error(body.detail);
        }
        return body;
      }
      await sleep(RETRY_DELAY_MS);
    }
    throw new Error("The fleet has not answered, so the outcome is unknown");
  }

  /**
   * Follows a query for as long as the page is open.
   *
   * @param {string} path `TYPE/ID/METHOD`, percent-encoded
   * @param {(result: any) => void} handleResult
   * @param {(isLive: boolean) => void} handleConnection
   */
  async subscribeToQuery(path, handleResult, handleConnection) {
    // A browser opens only six HTTP/1.1 connections to each node. So the streams start on different nodes, and one
    // that gets no connection in time tries the next node.
    for (let nodeIndex = this.#streamCount++; ; nodeIndex++) {
      const source = new EventSource(`${this.#formatUrl(nodeIndex, path)}?access_token=${this.#session.token}`);
      await new Promise((resolve) => {
        const timer = setTimeout(resolve, ATTEMPT_TIMEOUT_MS);
        source.onerror = resolve;
        source.onmessage = (event) => {
          clearTimeout(timer);
          handleResult(JSON.parse(event.data));
          handleConnection(true);
        };
      });
      // An EventSource gives up after any status but 200, such as the 401 for an expired token.
      const isRefused = source.readyState === EventSource.CLOSED;
      source.close();
      handleConnection(false);
      if (isRefused) {
        await this.#renewSession();
      }
      await sleep(RETRY_DELAY_MS * (1 + Math.random()));
    }
  }

  async #renewSession() {
    this.#session = await this.#fetchSession().catch(() => this.#session);
  }

  /**
   * @param {number} nodeIndex
   * @param {string} path
   */
  #formatUrl(nodeIndex, path) {
    const { nodeUrls } = this.#session;
    return `${nodeUrls[nodeIndex % nodeUrls.length]}/v1/cells/${path}`;
  }
}

/** @param {number} delayMs */
function sleep(delayMs) {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}
