import assert from "node:assert/strict";
import { test } from "node:test";
import { type ClientOptions, FleetClient, FleetUnavailableError, OutcomeUnknownError } from "../src/index.js";

const STATUS = { hasLiveLease: true, isFinalized: true, dateSeconds: 1_000_000 };

function createToken(subject: string): string {
  return `e30.${Buffer.from(JSON.stringify({ sub: subject })).toString("base64url")}.signature`;
}

function createProblem(status: number, code: string): Response {
  return Response.json({ status, code, detail: "", retryable: status !== 401 }, { status });
}

/** Returns a cell whose attempts get `responses`, and then a result. `tokens` has the token of each attempt. */
function createCell(options: ClientOptions, responses: Response[] = []) {
  const tokens: (string | undefined)[] = [];
  const cell = new FleetClient("http://127.0.0.1:1", {
    ...options,
    fetch: (url, request) => {
      if ((url as string).endsWith("/fleet")) {
        return Promise.resolve(Response.json(STATUS));
      }
      tokens.push(new Headers(request?.headers).get("Authorization")?.replace("Bearer ", ""));
      return Promise.resolve(responses.shift() ?? Response.json(1, { headers: { "Cell-Version": "1" } }));
    },
  }).getCell("cart", "c1");
  return { cell, tokens };
}

function createProvider(...subjects: string[]): () => string {
  return () => createToken(subjects.shift() ?? "");
}

await test("repeats no command with the token of another subject, in the same call or a later one", async () => {
  const { cell, tokens } = createCell({ fetchToken: createProvider("guest-é?>", "alice") }, [
    createProblem(504, "reply_pending"),
    createProblem(401, "token_expired"),
  ]);

  const error = await cell.sendCommand("placeOrder").catch((cause: unknown) => cause);

  assert(error instanceof OutcomeUnknownError);
  assert.equal(error.code, "subject_changed");
  const repeat = cell.sendCommand("placeOrder", {}, { idempotencyKey: error.idempotencyKey });
  await assert.rejects(repeat, { name: "OutcomeUnknownError", code: "subject_changed" });
  assert(!tokens.includes(createToken("alice")));
  assert.equal((await cell.sendCommand("placeOrder")).value, 1);
});

await test("repeats a command with a new token of the same subject, and a query with any token", async () => {
  const { cell, tokens } = createCell({ fetchToken: createProvider("guest", "guest", "alice") }, [
    createProblem(401, "token_expired"),
    Response.json(1, { headers: { "Cell-Version": "1" } }),
    createProblem(401, "token_expired"),
  ]);

  await cell.sendCommand("placeOrder");
  await cell.sendQuery("getOrder");

  assert.deepEqual(tokens, ["guest", "guest", "guest", "alice"].map(createToken));
});

await test("calls fetchToken again if a call never settles", async () => {
  let callCount = 0;
  const fetchToken = () => (++callCount === 1 ? new Promise<string>(() => {}) : "token");
  const { cell } = createCell({ fetchToken, attemptTimeoutMs: 100 });

  assert.equal((await cell.sendQuery("getOrder")).value, 1);
});

await test("uses the token of a fetchToken that always exceeds the attempt timeout", async () => {
  const fetchToken = () => new Promise<string>((resolve) => setTimeout(resolve, 300, "token"));
  const { cell } = createCell({ fetchToken, attemptTimeoutMs: 100 });

  assert.equal((await cell.sendQuery("getOrder")).value, 1);
});

await test("names fetchToken as the cause of a request that was not sent", async () => {
  const { cell } = createCell({ fetchToken: () => Promise.reject(new Error("offline")), retryTimeoutMs: 0 });

  await assert.rejects(cell.sendQuery("getOrder"), FleetUnavailableError);
  await assert.rejects(cell.sendQuery("getOrder"), /was not sent, because fetchToken .* offline/);
});
