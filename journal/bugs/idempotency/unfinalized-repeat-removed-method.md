# Before finalization, the repeat of an applied command got a final 404

**Found by** an independent model tester of the operator's tools (`unfinalized_repeat_removed_method`).

**How it showed.** A keyed command got 200, a deploy renamed its method, and the repeat within 2 minutes got 404 `unknown_method`, which says that it was not applied.

**Cause.** Before finalization the entry node answered alone, because an owner of 0.3.0 ignores a forwarded refusal and would run a handler that no client may call.

**Fix.** That danger exists only if the application has a method of that name. Otherwise the request goes to the owner, which replays the reply or refuses.

**Test.** `MethodRefusalsTest.letsOwnerReplayCommandOfRemovedMethodBeforeFinalization`.

**Cost.** An owner of 0.3.0 answers a keyed command for an unknown method with 503 `method_unavailable` instead of 404.

**Limit.** Before finalization, a command that has become a query or a handler still gets its 405 or 404 without the owner.
