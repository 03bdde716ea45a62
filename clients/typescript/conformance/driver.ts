// Makes one call for each line of standard input, and prints its outcome. ClientDriver.java defines both formats.
import { createInterface } from "node:readline";
import * as cellfleet from "@cellfleet/client";
import { isInteger, parse, stringify } from "lossless-json";

interface Invocation {
  url: string;
  apiToken: string;
  retryTimeoutMs: bigint;
  attemptTimeoutMs: bigint;
  isCommand: boolean;
  cellId: string;
  method: string;
  argument: object;
  idempotencyKey: string;
  expectedVersion: bigint;
  expectsAbsence: boolean;
  lastEventVersion: bigint;
}

// A subclass precedes its base class.
const ERROR_KINDS = [
  ["PRECONDITION_FAILED", cellfleet.PreconditionFailedError],
  ["REJECTED", cellfleet.CellRejectedError],
  ["INVALID", cellfleet.InvalidRequestError],
  ["FAILED", cellfleet.CellFailedError],
  ["UNAVAILABLE", cellfleet.FleetUnavailableError],
  ["UNKNOWN", cellfleet.OutcomeUnknownError],
  ["APPLIED_WITHOUT_RESULT", cellfleet.ResultUnavailableError],
  ["ILLEGAL_ARGUMENT", TypeError],
] as const;

/** Appends the events of a subscription to `events`. */
async function invokeMethod(invocation: Invocation, events: object[]): Promise<object> {
  const client = new cellfleet.FleetClient(invocation.url, {
    apiToken: invocation.apiToken,
    retryTimeoutMs: Number(invocation.retryTimeoutMs),
    attemptTimeoutMs: Number(invocation.attemptTimeoutMs),
  });
  let cell = client.getCell("conformance", invocation.cellId).withBigIntegers();
  if (invocation.expectedVersion >= 0) {
    cell = cell.withExpectedVersion(Number(invocation.expectedVersion));
  } else if (invocation.expectsAbsence) {
    cell = cell.withExpectedAbsence();
  }
  if (invocation.lastEventVersion >= 0) {
    for await (const { version, value, rejection } of cell.subscribeToQuery(invocation.method, invocation.argument)) {
      events.push(rejection ? { version, code: rejection.code } : { version, value });
      if (version >= invocation.lastEventVersion) {
        return {};
      }
    }
  }
  return invocation.isCommand
    ? cell.sendCommand(invocation.method, invocation.argument, {
        idempotencyKey: invocation.idempotencyKey || undefined,
      })
    : cell.sendQuery(invocation.method, invocation.argument);
}

function describeError(error: cellfleet.CellError): object {
  const kind = ERROR_KINDS.find(([, errorClass]) => error instanceof errorClass)?.[0];
  const idempotencyKey = error instanceof cellfleet.OutcomeUnknownError ? error.idempotencyKey : "";
  return { kind, code: error.code, idempotencyKey, message: String(error) };
}

for await (const line of createInterface({ input: process.stdin })) {
  const invocation = parse(line, null, (text) => (isInteger(text) ? BigInt(text) : Number(text))) as Invocation;
  const events: object[] = [];
  const outcome = await invokeMethod(invocation, events).then(
    (reply) => ({ kind: "SUCCESS", ...reply }),
    describeError,
  );
  console.log(stringify({ ...outcome, events }));
}
