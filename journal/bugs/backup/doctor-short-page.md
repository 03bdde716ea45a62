# `doctor` rejected a store that returns short listing pages

**Found by** an independent model tester of the store connector.

**Symptom.** Through a proxy that returned one key per page, the check `list after write` failed.

**Cause.** It read only the first page, although ListObjectsV2 may return fewer keys than requested.

**Fix.** It follows the continuation token.

**Test.** `DoctorCommandIT.acceptsListingPagesWithFewerKeysThanRequested`, which failed before. The tester's script passes.

**Cost.** None.
