# A query's empty Optional list arrived as an absent one

**Found by** an independent model tester, with the case `query_optional_empty_list`.

**Symptom.** A filter with an empty list returned every item, in all three clients. The test kit encoded it in the same way.

**Cause.** A query string had no form for an empty list.

**Fix.** The parameter `name[]` without a value is one. The clients send it for every empty list, because they do not know the member's type.

**Cost.** A node of 0.4.0 answers it with 400, also as the owner in a mixed fleet, so nodes must be upgraded first. Other clients must send the form themselves.

**Rejected.** Refusing such a query at a node's start, which would stop working applications. `name=`, which is a list with an empty string. A header, which an
`EventSource` cannot send.

**Test.** `DomainTypeCodecTest.queryStringDistinguishesEmptyCollectionFromAbsentOne`, and the empty lists of `ValueConformanceSuite`.
