# Scoped tokens and CORS

## Problem

The API token opens every cell, so no browser could call a fleet, and each shop needed a proxy that checked users and paths. With
[subscriptions](subscriptions.md), that proxy would also have held every stream.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| The source of keys | A URL of an identity provider; or a file | A file, reloaded like the TLS certificate, so that no start of a node depends on another service |
| Where a signature is checked | On the I/O loop; in the request's handler; or before the request is routed | Before, in a channel handler with a bounded pool. On a small node the I/O loop also runs the protocol. A handler would have let unverified requests take the budget of authenticated ones. Without `--jwks-file` the handler is not installed |
| Unknown members of a grant | Ignore them; or refuse the token | Refuse it. `"readOnly": true` would otherwise silently grant writes |
| `GET /v1/cells/fleet` | Forbid it like every other route; or answer in part | Only the store's date and two flags. The TypeScript client needs the date for the deadline of a command |
| A foreign `Origin` | 403 for every request; or only for scoped tokens and preflights | The latter. Gateways that hold the API token forward a browser's headers, and did so before this change |
| The detail of errors | Hide it for 500; or for 500 and 503 | Both. `method_blocked` and `object_unreadable` are 503s with an exception's message or an object's key |
| A removed key | Refuse new requests; or also end streams | Both. Each event and a sweep every second check the stream's token again |

## What went wrong

- Netty's epoll transport closes a channel on which reading is switched on again after its input has ended. A client that pipelined requests with new
  tokens and then shut down its output lost its last response.
- The input that waits for a verification was outside every budget, although its sender may have no valid token. One read of tiny pipelined requests
  can decode to an estimated megabyte. It now counts toward the connection's memory. This was found by reading, and has no test.

## Independent check

A model that had not written this code read it, and then sent 3,450 requests to two real nodes: 69 targets, which covered every route of both APIs and 40 odd
spellings of paths, with five HTTP methods and five ways to present a token. None reached a cell, the change feed or an admin route outside its grants.

| Tried | Result |
| --- | --- |
| One idempotency key from the API token, two subjects and two tokens of one subject, for a result, a deferred reply and a recorded 500 | Each subject got only its own outcome. A token without the method's grant got 403, and 422 through another method |
| A foreign key, a key embedded in the header, `none`, unknown critical headers, an expiry in milliseconds, deeply nested JSON | 401 |
| A subscribed query that starts to read the principal after a write, and catches the exception | The stream ended with `not_subscribable` |
| The expiry of a stream's token | The stream ended |
| A fleet with a node of 60a4fa4 | 401 at that node, and `feature_unavailable` at the new one until the finalization |
| A flood of forged tokens; a valid token with a suffix | [Broke](bugs/http/forged-token-queue.md); fixed |
| The removal of a key | The TypeScript client [never recovered](bugs/client/revoked-token.md); fixed |
| A grant for a method that does not exist | The 404 listed all methods of the type; fixed |
| An attribute with an unpaired surrogate | It was accepted, and protobuf encodes it as `?`; now refused, like such a subject |

## Open

- Nimbus multiplies `exp` by 1,000 without a check for overflow. A signed `exp` of 2^61 s plus the current time counts as the current time. Only a signer can cause that.
- The cost of one verification has not been measured.
