# Telling a bucket from its copy

**Decision.** Two nodes are peers only after each has shown the secret of the other's lease. Proven peers vouch for others.

## Problem

A node on a copy of a running fleet's bucket knew production's addresses and secrets, and sent its own lease with its first
status. Production accepted that lease unread and handed it shards, whose writes then went to the wrong bucket.

## Options

- **An id in the bucket, or the bucket's name.** A copy has the id too, and two stores can use one name.
- **Seeing the peer's renewals.** A repeated synchronization delivers them to the copy (`TRUST_STORED_LEASE` in the model).
- **Every node reads every lease.** Correct, but 360,000 GETs when 600 nodes start together.
- **That, with vouching.** Chosen. Each incarnation has an introduction key that exists only in memory and travels only between
  proven peers. A caller that presents it may pass its lease. In the lease, the key would be copied too (`STORE_INTRODUCTION_KEY`).

The request for proof is the existing lease query, for the caller's own lease. A node of the first release answers it too, once
an empty status has made it read that lease. Waiting for its next heartbeat instead would take up to 15 s at 60 nodes. Such a node
may itself have accepted a foreign lease, so it never vouches.

Copying in both directions defeats the proof, since each bucket then has both leases.
