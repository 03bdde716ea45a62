# A Retry-After in the form of a date counted as zero

**Found by** an independent model tester, who compared the code with RFC 9110.

**Symptom.** The TypeScript and Python clients would retry before the time that a proxy had named.

**Cause.** They parsed only seconds.

**Fix.** They subtract the response's `Date`, or else their own time.

**Test.** "waits for a Retry-After that is a date" in `client.test.ts`, and `test_reads_retry_after_that_is_date`.
