# After a restore, a handler waited until its node restarted

**Found by** an independent model tester of the fixes of the schema check: `restored_result_waits`. It was a regression of [this fix](handler-drops-result-field.md).

**Symptom.** Another fleet's backup had a stored result without a field that the running version had added. Its handler failed with "The stored result lacks".

**Cause.** The restore recorded the field as omissible, but nodes read those paths only at their start.

**Fix.** After it has refused a result, a node reads `schema` again in the background, and the handler's next attempt uses that.

**Test.** `SchemaGuardTest.readsSchemaAgainAfterItHasRefusedResult`.

**Cost.** One failed attempt, and at most one read per second on a node that refuses results.

**Rejected on paper.** Notifying the nodes, which misses one that is cut off; and polling, which costs an idle fleet requests.
