# A generated Python method subscribed instead of running its command

**Found by** an independent model tester, with the case `python_generated_name_collision`.

**Symptom.** With the query `newsletter`, `subscribe_to_newsletter()` returned a generator, and did not run the command `subscribeToNewsletter`.

**Cause.** A subscription's name was allocated before those of later methods.

**Fix.** The cell's methods get their names first. Two methods with one snake-case name, such as `getUrl` and `getURL`, are refused, because adding one could
redirect the calls of the other.

**Cost.** Such a cell needs `send_query` or `send_command`.

**Test.** Two tests of names in `test_generate.py`.
