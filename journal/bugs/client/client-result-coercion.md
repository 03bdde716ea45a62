# The Java client read 19.90 as 19

**Found by** an independent model tester of the clients and the HTTP API.

**Symptom.** After a deploy had widened a `long` to `BigDecimal`, a client with the old record read 19.90 as 19. Likewise 1 became an
enum's second constant, 7 became `true`, and a `Map` result lost digits.

**Cause.** Jackson's default coercions.

**Fix.** Results have their own mapper without coercions. Jackson has no setting against rounding to a `double` or against taking a number
for a time, so `ExactScalars` reads those types. A number fits a `double` if that value's shortest decimal form is the same number.

**Test.** `ResultTypeTest`, of whose 28 cases 23 failed before.

**Cost.** A program that relied on a coercion gets `IllegalStateException`. In a `Map` result, a fraction is a `BigDecimal`, not a `Double`.
