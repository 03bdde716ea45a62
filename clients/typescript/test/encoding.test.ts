import assert from "node:assert/strict";
import { test } from "node:test";
import { decodeJson, encodeJson, encodeQuery, encodeSegment } from "../src/encoding.js";

await test("encodes equal arguments as equal bytes in any order of members", () => {
  assert.equal(
    encodeJson({ b: [1n, null], c: undefined, a: new Date(0) }),
    '{"a":"1970-01-01T00:00:00.000Z","b":[1,null]}',
  );
});

await test("refuses values that JSON.stringify would replace silently", () => {
  for (const value of [NaN, Infinity, new Map([["a", 1]]), new Set([1]), [undefined], () => 1, new Date(NaN)]) {
    assert.throws(() => encodeJson({ value }), /The argument has|Invalid time/);
  }
});

await test("writes a number that may have been rounded with an exponent, which a node refuses as a long", () => {
  assert.equal(encodeJson([2 ** 53 - 1, 2 ** 53]), "[9007199254740991,9.007199254740992e+15]");
});

await test("repeats the query parameter of an array, and refuses a nested object", () => {
  assert.equal(
    encodeQuery({ tags: ["a b", "c+d"], none: [], note: null, flag: false }),
    "?flag=false&none%5B%5D&tags=a%20b&tags=c%2Bd",
  );
  assert.throws(() => encodeQuery({ nested: {} }), TypeError);
});

await test("ignores a toJSON method of the prototype of bigint", (context) => {
  Object.defineProperty(BigInt.prototype, "toJSON", { value: () => "text", configurable: true });
  context.after(() => Reflect.deleteProperty(BigInt.prototype, "toJSON"));
  assert.equal(encodeJson({ cents: 2450n }), '{"cents":2450}');
  assert.equal(encodeQuery({ cents: 2450n }), "?cents=2450");
});

await test("keeps the map key __proto__ of a result with a large integer", () => {
  assert.deepEqual(Object.entries(decodeJson('{"__proto__":9007199254740993}', true) as object), [
    ["__proto__", 9007199254740993n],
  ]);
});

await test("refuses an id that would address another cell or route", () => {
  for (const id of ["", ".", "..", "\ud800", undefined as unknown as string]) {
    assert.throws(() => encodeSegment("id", id), TypeError);
  }
});

await test("never rounds an integer of a result", () => {
  const text = "[9007199254740991,9007199254740993,1.0E20]";
  assert.deepEqual(decodeJson(text, true), [9007199254740991, 9007199254740993n, 1e20]);
  assert.throws(() => decodeJson(text, false), /9007199254740993 does not fit a number/);
});
