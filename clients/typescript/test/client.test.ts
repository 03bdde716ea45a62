import assert from "node:assert/strict";
import { test } from "node:test";
import { FleetClient, FleetUnavailableError, OutcomeUnknownError, ResultUnavailableError } from "../src/index.js";

/** Returns a cell whose commands `handleCommand` answers. */
function createCell(handleCommand: (request: RequestInit) => Promise<Response>, retryTimeoutMs?: number) {
  const status = { hasLiveLease: true, isFinalized: true, dateSeconds: 1_000_000 };
  const client = new FleetClient("http://127.0.0.1:1/", {
    retryTimeoutMs,
    fetch: (_, request) =>
      request?.method === "POST" ? handleCommand(request) : Promise.resolve(Response.json(status)),
  });
  return client.getCell("cart", "alice");
}

await test("sends no command whose signal is already aborted", async () => {
  let attemptCount = 0;
  const cell = createCell(() => Promise.reject(new Error(`attempt ${++attemptCount}`)));
  await assert.rejects(cell.sendCommand("addItem", {}, { signal: AbortSignal.abort() }), FleetUnavailableError);
  assert.equal(attemptCount, 0);
});

await test("reports an unknown outcome and the key if the abort follows an attempt", async () => {
  const controller = new AbortController();
  const keys: (string | null)[] = [];
  const cell = createCell(({ headers, signal }) => {
    keys.push(new Headers(headers).get("Idempotency-Key"));
    controller.abort();
    return Promise.reject(signal?.reason as Error);
  });
  const error = await cell.sendCommand("addItem", {}, { signal: controller.signal }).catch((cause: unknown) => cause);
  assert(error instanceof OutcomeUnknownError);
  assert.deepEqual(keys, [error.idempotencyKey]);
});

await test("starts no retry after a suspension that only the wall clock shows", async (context) => {
  let attemptCount = 0;
  const cell = createCell(() => {
    const resumeTimeMs = Date.now() + 600_000;
    context.mock.method(Date, "now", () => resumeTimeMs);
    return Promise.reject(new Error(`attempt ${++attemptCount}`));
  });
  await assert.rejects(cell.sendCommand("addItem"), OutcomeUnknownError);
  assert.equal(attemptCount, 1);
});

await test("limits the retries of concurrent calls to the budget", async () => {
  const callCount = 1_000;
  let attemptCount = 0;
  const startMs = performance.now();
  const cell = createCell(() => Promise.resolve(new Response(`attempt ${++attemptCount}`, { status: 502 })), 1_000);
  await Promise.all(Array.from({ length: callCount }, () => assert.rejects(cell.sendCommand("addItem"))));
  const maxRetryCount = 200 + callCount / 10 + (performance.now() - startMs) / 100;
  assert(attemptCount - callCount <= maxRetryCount, `attemptCount=${attemptCount}`);
});

await test("reports success without a result if an integer does not fit a number", async () => {
  const cell = createCell(() =>
    Promise.resolve(new Response('{"id":9007199254740993}', { headers: { "Cell-Version": "1" } })),
  );
  await assert.rejects(cell.sendCommand("addItem"), ResultUnavailableError);
  assert.deepEqual((await cell.withBigIntegers().sendCommand("addItem")).value, { id: 9007199254740993n });
});

await test("waits for a Retry-After that is a date", async () => {
  let attemptCount = 0;
  const headers = { Date: "Thu, 04 Mar 2027 09:30:00 GMT", "Retry-After": "Thu, 04 Mar 2027 09:31:00 GMT" };
  const cell = createCell(() => Promise.resolve(new Response(`attempt ${++attemptCount}`, { status: 503, headers })));
  await assert.rejects(cell.sendCommand("addItem"));
  assert.equal(attemptCount, 1);
});

await test("refuses invalid settings without printing the token", () => {
  assert.throws(() => new FleetClient("localhost:8080"), /url must have the form/);
  assert.throws(() => new FleetClient("http://localhost", { retryTimeoutMs: 90_001 }), /retryTimeoutMs=90001/);
  assert.throws(() => new FleetClient("http://localhost", { apiToken: "a\nb" }), /^TypeError: apiToken must [\w ]+$/);
});
