import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import { FleetClient } from "../src/index.js";

/** Runs a test that passes only while `verifyFix` fails an assertion. */
function testExpectedFailure(name: string, verifyFix: (context: TestContext) => Promise<void>): Promise<void> {
  return test(name, (context) => assert.rejects(verifyFix(context), assert.AssertionError));
}

await testExpectedFailure("KI-41: refuses a result whose member cents has been renamed", async () => {
  const cell = new FleetClient("http://127.0.0.1:1", {
    fetch: () => Promise.resolve(Response.json({ amountCents: 500 }, { headers: { "Cell-Version": "1" } })),
  }).getCell("account", "alice");

  await assert.rejects(cell.sendQuery("getBalance"));
});

await testExpectedFailure("KI-44: leaves a silent node within 10 s", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const signals: (AbortSignal | null | undefined)[] = [];
  const cell = new FleetClient("http://127.0.0.1:1", {
    fetch: (_, request) => {
      signals.push(request?.signal);
      const body = new ReadableStream<Uint8Array>({
        start: (controller) => controller.enqueue(new TextEncoder().encode("id: 1\ndata: 7\n\n")),
      });
      return Promise.resolve(new Response(body, { headers: { "Content-Type": "text/event-stream" } }));
    },
  }).getCell("cart", "alice");
  const events = cell.subscribeToQuery("getTotal")[Symbol.asyncIterator]();
  await events.next();
  const nextEvent = events.next();
  await setImmediate();

  context.mock.timers.tick(10_000);

  const isClosed = signals[0]?.aborted;
  await Promise.all([events.return?.(undefined), nextEvent]);
  assert.equal(isClosed, true);
});
