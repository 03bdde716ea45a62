# An expired certificate replaced a valid one

**Found by** a model's independent review, as a lead.

**How it showed.** After a renewal had written a certificate that had expired or was not yet valid, the node served it, and clients refused every new connection.

**Cause.** The validity period only caused a warning, because a node with a wrong clock must still start.

**Fix.** A reload refuses such a certificate while the current one is valid. The files are read every 2 s, so it takes effect once it becomes valid or the current one expires.

**Cost.** A node whose clock is behind keeps its old certificate for that much longer.

**Test.** `HttpsTest.keepsValidCertificateIfRenewedOneIsOutsideItsValidityPeriod`.
