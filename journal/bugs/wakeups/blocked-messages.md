# Messages for one receiver stopped all alarms and messages of their node

**Found by** an independent model tester of the protocol core.

**How it showed.** With one peer link cut and 6,000 messages waiting, 0 of 10 unrelated alarms fired in 70 s. One slow receiver
delayed them by 13 to 35 s.

**Cause.** All such commands passed one queue, in which they outlived their deadline and were routed all the same.

**Fix.** Alarms have their own budget, and one receiver gets a quarter of the commands in flight. A command that has expired, or
whose receiver's owner does not answer, fails at once and backs off.

**Test.** Both `firesAlarmAndDeliversMessageBeside…` methods of `BlockedAlarmTest` fail without it.

**Cost.** Alarms and messages can reserve 32 MiB each instead of together. One receiver has at most 256 small messages in flight
from a node, instead of 1,024.
