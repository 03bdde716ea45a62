# BigInt.prototype.toJSON turned a long into a string

**Found by** an independent model tester, with the case `typescript_bigint_to_json`.

**Symptom.** In an application that defines this common method, a `bigint` argument got 400.

**Cause.** The encoder called `toJSON` on any value.

**Fix.** It does so only for an object that is no array. It also keeps the sign of -0.

**Test.** "ignores a toJSON method of the prototype of bigint" in `encoding.test.ts`.
