# 600 nodes on real machines

## The question

The simulator shows that 600 nodes [join in linear reads](linear-joins.md) and fit the store's limit. It has no CPU time, no TCP or TLS, and no pauses, and the
last run of that size refused 16,182 requests and fenced healthy nodes ([real-machines.md](real-machines.md)). One machine of 32 cores holds about 60 nodes.

Do 600 processes deploy under load, and restart together, without a refusal or a false fence?

The smallest cluster that answers this gives each node one core, since a start needs that much. Four nodes share a VM.
