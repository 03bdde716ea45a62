# The Python client sent an enum's name in a query

**Found by** an independent model tester, with the case `python_enum_query`.

**Symptom.** For a member of a `(str, Enum)` class, a command sent `north` and a query `Depot.NORTH`.

**Cause.** `urlencode` calls `str`, and `json.dumps` does not.

**Fix.** A query's parameters come from the argument's JSON, so the two forms cannot differ.

**Cost.** The parameters are now sorted by name.

**Test.** `test_sends_value_of_enum_member_in_query_as_in_command`.
