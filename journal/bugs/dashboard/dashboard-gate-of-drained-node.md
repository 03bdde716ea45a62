# The page of a drained node showed an open gate as closed

**Found by** an independent model tester of the dashboard.

**Symptom.** The drained node said "closed", while another node said "open".

**Cause.** A node that is not ready does not evaluate the gate and answers 503, which the page and `status` showed as the state of
the fleet.

**Fix.** Both show "unknown" in that case. The response itself is unchanged, since a script must not go on.

**Test.** `DashboardTest.showsGateAsUnknownIfNoReadyNodeAnswers` and
`OperatorCommandsTest.statusOfDrainedNodeShowsUnknownGateLightTrafficAndNoRowOfRejoinedNode`, which failed before.

**Cost.** None.
