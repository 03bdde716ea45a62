// @ts-check
// Calls a fleet from a browser with nothing but fetch and EventSource. The package @cellfleet/client does this and more.
import { NodeSelector, sleep } from "./nodes.js";

const ATTEMPT_TIMEOUT_MS = 12_000;
const RETRY_TIMEOUT_MS = 120_000;
const RETRY_DELAY_MS = 200;
const RETRYABLE_STATUSES = [429, 503, 504];

/** All tabs of a browser share six HTTP/1.1 connections to a node. Two must remain for the other requests. */
const MAX_STREAMS_PER_NODE = 4;
const POLL_INTERVAL_MS = 500;

/** @typedef {{ token: string, nodeUrls: string[] }} Session */
/** @typedef {import("./nodes.js").Node} Node */

export class CommandError extends Error {
  /**
   * @param {string} code A node's or a cell's error code, or `outcome_unknown`.
   * @param {string} message
   */
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

export class Fleet {
  #session;
  #fetchSession;
  #handleConnection;
  #nodes;
  /** @type {Set<string>} */
  #stalePaths = new Set();
  /** Dispatches `command` after each command of this page, which starts the next poll at once. */
  #events = new EventTarget();
  #commandCount = 0;

  /**
   * @param {Session} session
   * @param {() => Promise<Session>} fetchSession Asks the shop's backend for a new token.
   * @param {(isLive: boolean, nodeUrl: string) => void} handleConnection `isLive` is true while all subscriptions are current.
   */
  constructor(session, fetchSession, handleConnection) {
    this.#session = session;
    this.#fetchSession = fetchSession;
    this.#handleConnection = handleConnection;
    this.#nodes = new NodeSelector(session.nodeUrls, () => this.#reportConnection());
  }

  /**
   * Returns once the command is applied, or throws a `CommandError`. All attempts have one idempotency key, so it applies
   * at most once.
   *
   * @param {string} path `TYPE/ID/METHOD`, percent-encoded
   * @param {object} argument
   */
  async sendCommand(path, argument) {
    const headers = { "Idempotency-Key": crypto.randomUUID() };
    const deadlineMs = Date.now() + RETRY_TIMEOUT_MS;
    while (Date.now() < deadlineMs) {
      // With keepalive, a reload does not cancel the attempt.
      const reply = await this.#sendRequest(this.#nodes.node, path, { method: "POST", headers, body: JSON.stringify(argument), keepalive: true });
      // `applied` marks a command whose result is still pending, or has expired.
      if (reply?.status === 200 || reply?.body.applied) {
        this.#commandCount++;
        this.#events.dispatchEvent(new Event("command"));
        return;
      }
      if (reply && !RETRYABLE_STATUSES.includes(reply.status)) {
        throw new CommandError(reply.body.code, reply.body.detail);
      }
      await sleep(RETRY_DELAY_MS);
    }
    throw new CommandError("outcome_unknown", "The fleet has not answered, so the change may or may not have been made.");
  }

  /**
   * Follows a query for as long as the page is open: with a stream if the node has a connection to spare, or else by polling.
   *
   * @param {string} path `TYPE/ID/METHOD`, percent-encoded
   * @param {(result: any) => void} handleResult
   */
  async subscribeToQuery(path, handleResult) {
    this.#setStale(path, true);
    for (;;) {
      const node = this.#nodes.node;
      const commandCount = this.#commandCount;
      // This also renews an expired token, which an EventSource cannot tell from other errors.
      const reply = await this.#sendRequest(node, path, {});
      if (reply?.status === 200) {
        handleResult(reply.body);
        this.#setStale(path, false);
        if (!(await runWithStreamLock(node, () => this.#readStream(node, path, handleResult)))) {
          if (commandCount === this.#commandCount) {
            await waitForEvent(this.#events, "command", POLL_INTERVAL_MS);
          }
          continue;
        }
      }
      this.#setStale(path, true);
      await sleep(RETRY_DELAY_MS * (1 + Math.random()));
    }
  }

  /**
   * Returns when the stream has ended, when its first event is late, or when another node is selected.
   *
   * @param {Node} node
   * @param {string} path
   * @param {(result: any) => void} handleResult
   */
  async #readStream(node, path, handleResult) {
    if (node.signal.aborted) {
      return;
    }
    const source = new EventSource(`${node.url}/v1/cells/${path}?access_token=${this.#session.token}`);
    const listener = new AbortController();
    await new Promise((resolve) => {
      const timer = setTimeout(resolve, ATTEMPT_TIMEOUT_MS);
      node.signal.addEventListener("abort", resolve, { signal: listener.signal });
      source.onerror = resolve;
      source.onmessage = (event) => {
        clearTimeout(timer);
        handleResult(JSON.parse(event.data));
      };
    });
    listener.abort();
    source.close();
  }

  /**
   * Makes one attempt. Returns nothing if the node has not answered, or if the token had expired.
   *
   * @param {Node} node
   * @param {string} path
   * @param {RequestInit} options
   * @returns {Promise<{ status: number, body: any } | undefined>}
   */
  async #sendRequest(node, path, options) {
    const response = await fetch(`${node.url}/v1/cells/${path}`, {
      ...options,
      headers: { ...options.headers, Authorization: `Bearer ${this.#session.token}` },
      cache: "no-store",
      signal: AbortSignal.any([node.signal, AbortSignal.timeout(ATTEMPT_TIMEOUT_MS)]),
    }).catch(() => undefined);
    const body = await response?.json().catch(() => undefined);
    if (response?.status === 401) {
      this.#session = await this.#fetchSession().catch(() => this.#session);
    }
    return response && body && body.code !== "token_expired" ? { status: response.status, body } : undefined;
  }

  /**
   * @param {string} path
   * @param {boolean} isStale
   */
  #setStale(path, isStale) {
    if (isStale) {
      this.#stalePaths.add(path);
    } else {
      this.#stalePaths.delete(path);
    }
    this.#reportConnection();
  }

  #reportConnection() {
    this.#handleConnection(this.#nodes.isResponsive && this.#stalePaths.size === 0, this.#nodes.node.url);
  }
}

/**
 * Runs `action` with one of the node's stream locks, which all tabs share. Returns false if none is free.
 *
 * @param {Node} node
 * @param {() => Promise<void>} action
 */
async function runWithStreamLock(node, action) {
  for (let index = 0; index < MAX_STREAMS_PER_NODE; index++) {
    const name = `stream ${index} of ${node.url}`;
    if (await navigator.locks.request(name, { ifAvailable: true }, (lock) => lock && action().then(() => true))) {
      return true;
    }
  }
  return false;
}

/**
 * Returns at the next event of `type`, or after `timeoutMs`.
 *
 * @param {EventTarget} target
 * @param {string} type
 * @param {number} timeoutMs
 */
async function waitForEvent(target, type, timeoutMs) {
  const listener = new AbortController();
  await Promise.race([sleep(timeoutMs), new Promise((resolve) => target.addEventListener(type, resolve, { signal: listener.signal }))]);
  listener.abort();
}
