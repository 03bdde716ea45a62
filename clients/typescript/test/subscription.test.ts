import assert from "node:assert/strict";
import { test } from "node:test";
import { FleetClient } from "../src/index.js";

const EXPIRED = { status: 401, code: "token_expired", detail: "", retryable: false };
const INVALID = { ...EXPIRED, code: "invalid_token" };

/** Returns an event stream that stays open after `text`, until its request is aborted. */
function createStream(text: string, request?: RequestInit): Response {
  const body = new ReadableStream<Uint8Array>({
    start(controller) {
      controller.enqueue(new TextEncoder().encode(text));
      request?.signal?.addEventListener("abort", () => controller.error(request.signal?.reason));
    },
  });
  return new Response(body, { headers: { "Content-Type": "text/event-stream" } });
}

await test("fetches a new token when that of a stream or a query has expired", async () => {
  let tokenCount = 0;
  const responses = [
    (request?: RequestInit) => createStream(`event: problem\ndata: ${JSON.stringify(EXPIRED)}\n\n`, request),
    (request?: RequestInit) => createStream("id: 1\ndata: 7\n\n", request),
    () => Response.json(EXPIRED, { status: 401 }),
    () => Response.json(8, { headers: { "Cell-Version": "2" } }),
  ];
  const tokens: (string | null)[] = [];
  const cell = new FleetClient("http://127.0.0.1:1", {
    fetchToken: () => Promise.resolve(`token${++tokenCount}`),
    fetch: (_, request) => {
      tokens.push(new Headers(request?.headers).get("Authorization"));
      return Promise.resolve(responses.shift()?.(request) ?? Response.error());
    },
  }).getCell("cart", "alice");

  for await (const event of cell.subscribeToQuery("getTotal")) {
    assert.deepEqual(event, { version: 1, value: 7 });
    break;
  }
  assert.equal((await cell.sendQuery("getTotal")).value, 8);
  assert.deepEqual(tokens, ["Bearer token1", "Bearer token2", "Bearer token2", "Bearer token3"]);
});

await test("fetches a new token when its key is removed, but fails at once if no token was ever accepted", async () => {
  let tokenCount = 0;
  const responses = [
    () => Response.json(INVALID, { status: 401 }),
    (request?: RequestInit) =>
      createStream(`id: 1\ndata: 7\n\nevent: problem\ndata: ${JSON.stringify(INVALID)}\n\n`, request),
    (request?: RequestInit) => createStream("id: 2\ndata: 8\n\n", request),
  ];
  const cell = new FleetClient("http://127.0.0.1:1", {
    fetchToken: () => Promise.resolve(`token${++tokenCount}`),
    fetch: (_, request) => Promise.resolve(responses.shift()?.(request) ?? Response.error()),
  }).getCell("cart", "alice");

  await assert.rejects(cell.sendQuery("getTotal"), { code: "invalid_token" });
  for await (const event of cell.subscribeToQuery("getTotal")) {
    if (event.value === 8) {
      break;
    }
  }
  assert.equal(tokenCount, 3);
});

for (const ending of ["an abort", "leaving the loop"]) {
  await test(`closes the connection and ends without an error after ${ending}`, async () => {
    const signals: (AbortSignal | null | undefined)[] = [];
    const controller = new AbortController();
    const cell = new FleetClient("http://127.0.0.1:1", {
      fetch: (_, request) => {
        signals.push(request?.signal);
        return Promise.resolve(createStream("id: 1\ndata: 7\n\n", request));
      },
    }).getCell("cart", "alice");

    for await (const event of cell.subscribeToQuery("getTotal", {}, { signal: controller.signal })) {
      assert.equal(event.value, 7);
      if (ending === "leaving the loop") {
        break;
      }
      setTimeout(() => controller.abort());
    }

    assert.deepEqual(
      signals.map((signal) => signal?.aborted),
      [true],
    );
  });
}

await test("closes the connection at return() while next() is pending", async () => {
  let signal: AbortSignal | null | undefined;
  const events = new FleetClient("http://127.0.0.1:1", {
    fetch: (_, request) => {
      signal = request?.signal;
      return Promise.resolve(createStream("id: 1\ndata: 7\n\n", request));
    },
  })
    .getCell("cart", "alice")
    .subscribeToQuery("getTotal");
  await events.next();
  const pendingEvent = events.next();

  const completion = events.return();

  assert.equal(signal?.aborted, true);
  assert.deepEqual([(await pendingEvent).done, (await completion).done], [true, true]);
});

for (const blocksEventLoop of [false, true]) {
  await test(`skips the results that arrive while the consumer is busy, with blocksEventLoop=${blocksEventLoop}`, async () => {
    let sendResult!: (version: number) => void;
    const body = new ReadableStream<Uint8Array>({
      start(controller) {
        sendResult = (version) => controller.enqueue(new TextEncoder().encode(`id: ${version}\ndata: ${version}\n\n`));
        sendResult(1);
      },
    });
    const cell = new FleetClient("http://127.0.0.1:1", {
      fetch: () => Promise.resolve(new Response(body, { headers: { "Content-Type": "text/event-stream" } })),
    }).getCell("cart", "alice");

    const versions = [];
    for await (const { version } of cell.subscribeToQuery("getTotal")) {
      versions.push(version);
      if (version > 1) {
        break;
      }
      [2, 3, 4].forEach(sendResult);
      if (blocksEventLoop) {
        Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 50);
      } else {
        await new Promise((resolve) => setTimeout(resolve));
      }
    }

    assert.deepEqual(versions, [1, 4]);
  });
}
