# Generated clients rounded decimals and could not decode rejections

> The [owner now quotes](../../decimal-quoting.md) the decimals.

**Found by** an independent model tester of clients.

**Symptom.** A Go client from openapi-generator 7.14 stored 131072.01 as 131072.02, and failed on each 409 with `unknown field "type"`.

**Cause.** The OpenAPI document gave `BigDecimal` no format, and its problem schema lacked the `type` member of a rejection.

**First fix.** The member is declared, and the format became `double`. These are the types that the generator chose:

| Schema | Go | Java | C# |
| --- | --- | --- | --- |
| `number`, also with the format `decimal` | `float32` | `BigDecimal` | `decimal` |
| `number` with the format `double` | `float64` | `Double` | `double` |
| `string` with the format `decimal` | `float64` | `BigDecimal` | `decimal` |
| No type | `interface{}` | `Object` | `Object` |

The third is false for results, which are JSON numbers, and quoting those would break existing clients. So no schema is exact everywhere, and the second has
the smallest worst case.

A generated client then rounded beyond 15 digits. A second attempt generated Go, Java, C#, Python and TypeScript from twelve schemas. Every `number`
became a binary floating-point type in Go, Python and TypeScript, also with the formats `decimal`, `decimal128` and `float64`, with `allOf`, and with
`x-go-type`. A union with `string` became a wrapper class. Only a `string` is exact in TypeScript and Python, so the node has to quote results.

**Fix.** The document describes a `BigDecimal` as a `string` without a format, and requires the header `Cell-Decimals: string` of each method that returns one. The entry node then
quotes the result's decimals (`DecimalQuoter`). Owners, idempotency records and clients without the header keep the form with numbers. Arguments could always be quoted.

**Test.** `ValueCodecTest.describesDecimalWithATypeThatKeepsEveryDigit`, which failed before, `DecimalQuoterTest`, `DecimalResultTest` and `CellApiTest.describesCommandsAndQueriesInOpenApi`.
None runs a generator. The test that required the format `double` is gone. On a real node, a generated Go client sent and received six amounts of up to 29 digits unchanged.
The Java, C#, Python and TypeScript generators chose their string types; those clients were not run.

**Cost.** A client that is generated anew has strings instead of numbers, and one more parameter. The entry node parses and copies such a result on its I/O thread, which was not timed.
It quotes only what its own version declares, so a client from a newer document can get a number until the deploy is complete.
