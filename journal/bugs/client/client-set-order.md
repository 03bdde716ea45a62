# The Java client reordered sets

**Found by** an independent model tester, with the case `java_client_set_order`.

**Symptom.** `[XS,S,M,L,XL,XXL]` was read in hash order, and written back sorted.

**Cause.** Jackson reads a `Set` as a `HashSet`. The client sorted an argument's set unless its serializer's type was ordered, which a view or a sealed element
type hides.

**Fix.** A result's set is a `LinkedHashSet`. An argument's is sorted only if the instance's spliterator is unordered. Enum constants are then in the order of
declaration, so a view of an `EnumSet` keeps its order.

**Cost.** Such an argument has other bytes than in 0.4.0, so a repeat of its key across the client's upgrade gets 422.

**Rejected.** Never sorting, because `Set.of` has another order in each process, and a repeat needs the same body.

**Test.** `DomainTypesTest.keepsOrderOfSetInResultAndBehindViewOrSealedElementType`, and `ValueConformanceSuite`.
