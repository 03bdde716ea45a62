# A new handler refused the previous version's result for good

**Found by** an independent model tester of the fixes of the schema check: `new_handler_waits_forever`. It was a regression of [this fix](handler-drops-result-field.md).

**Symptom.** Version 2 added a plain field to a result, or removed one with `@Replaces`, and added a second handler for it. Of 17 calls during the deploy, 9 stayed pending.

**Cause.** What a result may lack or drop was recorded for each handler, so a new one had no history. And new handlers were compared with the previous result only if no old handler remained.

**Fix.** A new handler of a method inherits the omissible and the abandoned members of its other handlers. Each new handler is compared with the previous result, and only these differences pass.

**Test.** `PendingWorkSchemaTest`: `givesPreviousVersionsResultToNewHandler` and `refusesNewHandlerThatWouldDropWhatOnlyAnotherClassRetains`.

**Cost.** The stored field `abandoned_outcome_paths`.

**Rejected on paper.** Refusing each such deploy, which 0.4.0 served. Deriving the abandoned members from the running version's annotations: a later version without the old handler would strand the results again.
