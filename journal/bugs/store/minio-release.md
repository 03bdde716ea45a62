# No minimum release of MinIO was stated

**Found by** a model that tried scenarios from other systems' public bug reports.

**Problem.** Fencing depends on conditional PUTs, and MinIO has had two defects in them:

| Defect | Fix | First release |
| --- | --- | --- |
| `If-Match` creates an absent key (MinIO's issue 21526) | Pull request 21550 | `RELEASE.2025-09-07T16-13-09Z`, by its notes |
| Both conditions are ignored without read quorum (issue 21603) | Pull request 21653, opened on 22 October 2025 and merged | None found. The latest community release that we found is of 15 October |

The second can lose writes. It is known from MinIO's report and was not reproduced here.

**Options.** The `Server` header has no version, and MinIO's admin API needs permissions that a node should not have. A client cannot take
away a read quorum either. Only the first defect is observable, and a release that has it has both. So `doctor` probes for it. It warns instead of
failing, and nodes do not refuse to start: fleets of 60a4fa4 run on such releases, as do our own tests (`RELEASE.2025-01-20`, one drive), and a
client cannot see the number of drives. The releases of September and October pass the probe with the second defect, which the manual says.

**The runbook** told operators to restore earlier versions of leases, segments and marks, which the settings for MinIO exclude from versioning.
It now says that this step does not apply there.

**Test.** `DoctorCommandIT.warnsOfStoreThatCreatesAbsentKeyDespiteIfMatch`. `MinioContractTest.answersReplaceOfAbsentKey` shows the real behavior.
