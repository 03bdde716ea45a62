# A subscriber kept a result that a deploy had changed

**Found by** a model's review of the code.

**Symptom.** If a new application version changed a query's result, a stream whose node had already restarted kept the old one until the next write.

**Cause.** The entry node read the query again from the new owner, but could not send the result: each event must have a higher version.

**Fix.** Another result for the same version from a later generation ends the streams with the retryable problem `result_changed`. Their clients reconnect and
get it.

**Cost.** Those streams reconnect, after 0.5-2 s. A nondeterministic query has that cost at each move of its cell.

**Rejected.** An event with a repeated `id`, which breaks a promise. Ending the streams at every difference: each reconnection to a nondeterministic query would
end all others.

**Not fixed.** A paused entry node can send nothing, so its subscribers still wait for their silence timeout. A shorter one needs more frequent comments, which
nodes of 0.4.0 do not send.

**Test.** `SubscriptionTest.endsSubscriptionWhenNewOwnerHasAnotherResultWithoutWrite`.
