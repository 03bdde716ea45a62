# The Python client missed a renamed member of a result

**Found by** a model's review of the manual, which had it as a caveat.

**How it showed.** After the application had renamed a member, a generated method returned a `TypedDict` without it, so `value.get("cents", 0)` read 0.

**Cause.** Only a type checker used the generated types.

**Fix.** The generated module has the schemas, and its classes check each result and event for the required members, at any depth. A missing one raises `ResultUnavailableError`, because the command has succeeded.
Unknown members and subtypes pass, as they must during a deploy.

**Rejected.** Reading the `TypedDict`s at run time: their quoted references resolve only if the module is registered, and a union has no discriminator.

**Cost.** One pass in Python over each result of a generated method. A client that is ahead of its application needs `Optional` members, as in Java. A renamed `Optional` is still missed (KI-41).

**Test.** `ResultMembersTest` in `test_generate.py`.
