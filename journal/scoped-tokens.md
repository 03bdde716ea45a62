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

## Open

- Forged tokens can fill the verifier's queue of 1,000, after which new tokens get 429. Cached tokens and the API token are unaffected.
- The cost of a verification has not been measured, and only the model that wrote this code has tried to break it.
