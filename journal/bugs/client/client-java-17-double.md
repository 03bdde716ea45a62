# On Java 17, the client refused valid doubles

**Found by** an independent model tester, with the case `java17_double_result`.

**Symptom.** 2^-24 and 2e23 threw "it would be rounded", after their commands had been applied.

**Cause.** The check compared the node's text with `Double.toString`, which is the shortest form only from Java 19 on.

**Fix.** The check and the arguments use Jackson's own shortest form. That alone failed the new table of values: Jackson writes the smallest double as 5.0E-324,
and a node as 4.9E-324. So the nearest number of two digits is accepted too.

**Test.** `ValueConformanceSuite` in `ClientConformanceIT.Java17`.
