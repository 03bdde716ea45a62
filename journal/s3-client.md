# A Netty S3 client instead of the SDK's

**Decision.** Nodes use their own Netty client with the SDK's signer and credentials, because a cold SDK client needs four to five
times the CPU.

**Since replaced in part.** [Which responses count](store-responses.md) has stricter rules for results, timeouts and connections.

A log writer sends about 200 PUTs of 100 KB per second, and during a deploy some node always runs on a cold JVM. So the
cost of the first few thousand requests matters as much as the warm cost.

## Clients

Each run is a new JVM on 2 cores with a 512 MB heap. It sends 30,000 conditional PUTs of 100 KB, 30 at a time, over
plain HTTP to the local store. The SDK (2.59.7) has retries, optional checksums and chunked encoding off. Ranges cover
three runs, alternating for the first three rows, on a machine that other jobs loaded. Elapsed times are therefore
unreliable; CPU is that of the whole process, compilers included.

| Client | Time to first PUT | CPU to first PUT | CPU per PUT, first 2,000 | CPU per PUT, last 10,000 | RSS |
| --- | --- | --- | --- | --- | --- |
| SDK, apache5 | 1.4-3.3 s | 2.5-2.9 s | 6,230-6,460 µs | 1,510-1,710 µs | 430-450 MB |
| SDK, netty-nio | 2.2-2.5 s | 2.7-3.2 s | 7,620-7,750 µs | 920-1,340 µs | 490 MB |
| Netty, own signer | 2.0-2.2 s | 1.8-2.2 s | 1,370-1,410 µs | 120-250 µs | 180-230 MB |
| **Netty, SDK's signer** | 0.9-1.1 s | 1.6-1.8 s | 1,350-1,580 µs | 190-250 µs | 410-440 MB |

At 200 PUT/s a cold SDK client needs 1.2 to 1.5 cores, and the Netty client 0.3. It also runs on the node's event loop,
so a commit crosses no thread. The last row was measured later; its larger RSS was not investigated.

## Signer

The first version (faf1f8e) had its own Signature Version 4, on the guess that the SDK's signer was a large part of the
cost. It was not, and 1c1d950 replaced it. CPU of the calling thread, three alternating runs:

| Signer | First signature | Next 2,000 | Warm |
| --- | --- | --- | --- |
| Own, with the Netty request head | 163-198 ms | 48-64 µs | 7-8 µs |
| SDK | 105-146 ms | 94-114 µs | 14-15 µs |

The SDK's region and credential chains cost 130-150 ms of CPU at start-up, and stay too.

## What the client must do itself

- **Large bodies** are written in chunks of 128 KiB and received as a rope of socket reads, one copy each way. During
  warm transfers of 100 MB, a 1 ms timer on the event loop was delayed by at most 6 ms. The first request of a JVM
  stalled it for 189 ms.
- **Stale connections.** Nothing is retried, so a request on a connection that the server has closed is indeterminate.
  Connections are therefore not reused after 4 idle seconds, nor after a 412, when MinIO closes them without notice.
- **Status 200 is not success.** A batch delete reports failed keys in its body. A 404 means absence only with the code
  `NoSuchKey`.
- **Clock skew.** After a 403 the client signs with the store's `Date`, so a wrong host clock costs one round of requests.
- **Blocking calls.** DNS lookups and credential refresh have their own threads.

## A second reading of S3's documentation and the SDK's error codes

| Mismatch | Effect | Now |
| --- | --- | --- |
| A truncated page can have no key | The listing failed on every retry | The client follows the continuation token, within the call's timeout |
| PUTs had no checksum | Object Lock buckets refuse them, and over plain HTTP a damaged body would be acknowledged | `x-amz-checksum-crc32`; its cost was not measured |
| `RequestTimeTooSkewed` and `ExpiredToken` counted as configuration errors | The start-up check gave up before the corrected retry | Transient |
| Only `SlowDown` and 429 counted as throttling | No backoff for KMS, or for MinIO's `SlowDownWrite` | Throttled |
| A busy connection lived for ever | It never followed DNS | Replaced after 1 to 2 minutes; no test covers it |
| `AWS_ENDPOINT_URL` was ignored | Requests went to AWS | Honoured |
| A redirect's error omitted the region | | It names the `AWS_REGION` to set |

409 on a conditional write, errors with status 200 and partial batch deletes were already indeterminate.

## A third reading

The sources were S3's user guide of 2023, the SDKs' API reference and issue trackers, and the source of botocore and Netty.

| Subject | Finding | Change |
| --- | --- | --- |
| Status 200 with an error document | S3 throttles batch deletes this way. They were retried without lowering the rate. A PUT's body was ignored if it had an `ETag` | Classified by its code, for all but GETs |
| Errors of single keys in a batch delete | `SlowDown` did not lower the rate. `AccessDenied` counted as transient, which `doctor` reports as an outage | Throttled; refused |
| 412 for a request without a condition, as from a proxy | It read as absence for a GET, and as success for a delete | Refused |
| Versioned buckets | S3 throttles at millions of versions of one object. A lease has a million after 12 days | A lifecycle rule in `deploy/aws` |
| No permission to delete | The start-up check does not notice | [Open](bugs.md#known-and-not-fixed) |
| 409 `ConditionalRequestConflict`; 404 on `If-Match` | The same condition is retried, and a read decides after a 412 or 404. No `ETag` is taken for an MD5 | None |
| 301 and 307 | Refused, with the region. The guide describes 307 for the global endpoint and for another region's | None |
| Expired tokens, `RequestTimeTooSkewed` | Retried. Wrong guess: that the SDK never rereads a credentials file. It does since 2.41.5 | None |
| 1,000 keys per page and per delete, URL-encoded keys, checksums | No mismatch | None |
| A connection that closes within a body | Netty emits no last chunk, so the result is indeterminate | None |

## Limits

The client has not run against AWS. MinIO verifies its signatures, and tests cover TLS host verification, virtual-hosted
addressing and session tokens.
