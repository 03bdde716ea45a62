// Calls ConformanceCell through the types that were generated from the node's OpenAPI document.
import assert from "node:assert/strict";
import { FleetClient, InvalidRequestError, ResultUnavailableError } from "@cellfleet/client";
import type { paths } from "./schema.js";

const client = new FleetClient<paths>(process.argv[2], { apiToken: process.argv[3] });
const cell = client.getCell("conformance", "typed TypeScript");
const scalars = { integer: 2n ** 63n - 1n, decimal: "19.90", real: 0.5, flag: true, text: "a", tags: ["b"] };

const count: number = (await cell.sendCommand("incrementCount")).value.count;
assert.equal(count, 1);
assert.equal((await cell.withExpectedVersion(1).sendQuery("getCount")).value.count, 1);

const counts: (number | undefined)[] = [];
for await (const event of cell.subscribeToQuery("getCount")) {
  if (counts.push(event.value?.count) === 2) {
    break;
  }
  await cell.sendCommand("incrementCount");
}
assert.deepEqual(counts, [1, 2]);

const forest = await cell.withBigIntegers().sendCommand("echoForest", { trees: [{ "@type": "Leaf", scalars }] });
assert.deepEqual(forest.value.trees[0]["@type"] === "Leaf" && forest.value.trees[0].scalars, scalars);

// @ts-expect-error With withBigIntegers, an integer may be a bigint.
const integer: number = (await cell.withBigIntegers().sendQuery("echoScalars", scalars)).value.integer;
assert.equal(integer, scalars.integer);
await assert.rejects(cell.sendQuery("echoScalars", scalars), ResultUnavailableError);
await assert.rejects(cell.sendQuery("echoScalars", { ...scalars, integer: 2 ** 53 }), InvalidRequestError);

// @ts-expect-error The argument is required.
await assert.rejects(cell.sendCommand("rejectCommand"), InvalidRequestError);
// @ts-expect-error The member has another type.
await assert.rejects(cell.sendCommand("rejectCommand", { code: 1 }), InvalidRequestError);
// @ts-expect-error The method has no argument.
await assert.rejects(cell.sendQuery("getCount", { limit: 1 }), InvalidRequestError);
// @ts-expect-error The method is a command.
await assert.rejects(cell.sendQuery("incrementCount"), InvalidRequestError);
// @ts-expect-error The application has no such type.
client.getCell("conformanse", "a");
