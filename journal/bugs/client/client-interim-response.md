# The Java client returned another request's result after a 1xx response

**Found by** an independent model tester of the clients and the HTTP API.

**Symptom.** Behind a proxy that sent `100 Continue` unasked, 20 of 20 applied commands were reported as not applied, and 10-15 of 20
queries returned the result of another cell's command.

**Cause.** Any response ended the exchange and returned the connection to the pool, where the next request got the final response.

**Fix.** Interim responses are skipped. A 101, or a response while no request is pending, closes the connection.

**Test.** `ConnectionPoolsTest.skipsInterimResponses`, which fails without the fix.

**Cost.** None.
