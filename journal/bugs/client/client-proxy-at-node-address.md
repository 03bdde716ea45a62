# The Java client took a proxy at a node's address for the node

**Found by** a model's review of the code.

**Symptom.** If a sidecar at an advertised address repeated a command, the client reported its last refusal as "not applied", although an earlier try could
still apply.

**Cause.** Only the route table decided whether a connection was direct.

**Fix.** Each error response has `Cell-Client-Port`, the source port that the node sees. An unrecorded refusal is definite only if that is the client's own
port.

**Cost.** Through NAT that changes ports, a TCP proxy, or a node of 0.4.0, such a refusal is now an unknown outcome. A proxy that uses the client's port, by
chance or on purpose, is not detected.

**Rejected.** Treating every refusal as unknown, which would cost direct clients their definite answers in an overload. Sending the whole address, which would
show a proxy's to browsers.

**Test.** `DefiniteFailureTest.takesAdvertisedAddressForNodeOnlyIfNodeHasSeenPortOfClient`.
