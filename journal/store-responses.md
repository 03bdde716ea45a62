# Which store responses count

**Decision.** A definite result needs evidence that belongs to the request. Any other response is indeterminate, closes its
connection, and gives the store clock no date. A transfer times out only when it stops advancing.

## Problem

A gateway's maintenance page with status 200 and an ETag counted as a stored PUT, so acknowledged writes were lost. The same
page as the answer to a GET counted as a damaged object. Separately, a GET of unknown size had at most 5.2 s, so an ownership
record of 28 MiB could never be read at 5 MiB/s.

## Options

| Evidence | Verdict |
| --- | --- |
| An `x-amz-*` header, or the form of the ETag | Rejected: a page that is itself hosted on S3 has both. |
| `Content-Type` | Rejected: copy tools change it, and a gateway can send any. |
| PUT: the ETag is the body's MD5 | Not enough alone: with SSE-KMS it is not. Kept as the fallback, computed off the event loop. |
| PUT: the response repeats the CRC32 | Chosen. The checksum was already computed for the request. |
| GET: a nonce in a `response-*` parameter | Rejected: the previous local store refuses such parameters. |
| GET: the body begins with a frame, or else a listing shows its ETag | Chosen. Only damage and foreign pages cost a second request. |
| Errors: S3's XML document with the matching status, operation and key | Chosen. |

The contract tests pass on MinIO. SeaweedFS passed 24 of the 25 that do not race; it answers `If-Match` on an absent key with
412. Nothing ran against S3 or R2. S3 documents the repeated CRC32. For R2 only the XML errors were found documented, so
`doctor` checks that a store's PUTs are accepted. The cost is that a wrong endpoint which answers with HTML is now retried
like an unreachable one, instead of being refused at once.

## Timeouts and connections

The timeout restarts after every 64 KiB. An upload keeps an allowance for its size, because buffers can accept it whole. The
local store used to delay a response and then send it at once; it now sends it at the configured rate.

The first version let every listing's timeout double up to 68 s, for versioned buckets. In 2 of 200 simulator seeds a node then
stayed unready for over 30 s after an outage. Only sweeps have that limit now.

A 5xx closes its connection. The JDK caches addresses for 1 s instead of 30, and a lookup that fails or takes over 20 ms falls
back on the previous addresses, so that more frequent lookups add nothing to the tail.
