# Generated clients rounded decimals and could not decode rejections

**Found by** an independent model tester of clients.

**Symptom.** A Go client from openapi-generator 7.14 stored 131072.01 as 131072.02, and failed on each 409 with `unknown field "type"`.

**Cause.** The OpenAPI document gave `BigDecimal` no format, and its problem schema lacked the `type` member of a rejection.

**Fix.** The member is declared, and the format is `double`. These are the types that the generator chose:

| Schema | Go | Java | C# |
| --- | --- | --- | --- |
| `number`, also with the format `decimal` | `float32` | `BigDecimal` | `decimal` |
| `number` with the format `double` | `float64` | `Double` | `double` |
| `string` with the format `decimal` | `float64` | `BigDecimal` | `decimal` |
| No type | `interface{}` | `Object` | `Object` |

The third is false for results, which are JSON numbers, and quoting those would break existing clients. So no schema is exact everywhere, and the second has
the smallest worst case.

**What remains.** A generated client rounds beyond 15 digits. A second attempt generated Go, Java, C#, Python and TypeScript from twelve schemas. Every `number`
became a binary floating-point type in Go, Python and TypeScript, also with the formats `decimal`, `decimal128` and `float64`, with `allOf`, and with
`x-go-type`. A union with `string` became a wrapper class. Only a `string` is exact in TypeScript and Python, so the node would have to quote results. That needs
a second form of each result: existing clients read numbers, and an idempotency record or an owner of an earlier release has only that form. It was not built.

**Test.** `ValueCodecTest.describesDecimalWithAFormatThatNoGeneratorMapsToAFloat` and `CellApiTest.describesCommandsAndQueriesInOpenApi`. Neither runs the generator.
`ValueCodecTest.describesDecimalWithATypeThatKeepsEveryDigit` is expected to fail.

**Cost.** A Java or C# client that is generated anew keeps 15 digits instead of all, unless it maps the format to a decimal type.
