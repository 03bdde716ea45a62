import assert from "node:assert/strict";
import { test } from "node:test";
import { RetryBudget } from "../src/retry-budget.js";

function exhaustBudget(budget: RetryBudget): number {
  let retryCount = 0;
  while (budget.tryAcquireRetry()) {
    retryCount++;
  }
  return retryCount;
}

await test("permits a burst, and then a tenth of the calls and ten retries per second", () => {
  let timeMs = 0;
  const budget = new RetryBudget(() => timeMs);
  assert.equal(exhaustBudget(budget), 200);
  for (let index = 0; index < 55; index++) {
    budget.recordCall();
  }
  assert.equal(exhaustBudget(budget), 5);
  timeMs += 2_000;
  assert.equal(exhaustBudget(budget), 20);
  timeMs += 3_600_000;
  assert.equal(exhaustBudget(budget), 200);
});
