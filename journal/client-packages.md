# TypeScript and Python clients, and one conformance suite

## Problem

A client generated from the OpenAPI document has types, but no keys, deadlines or retries. Its user had to implement the manual's rules for
unknown outcomes, which the Java client itself has got wrong (see [the bugs](bugs/README.md)). Three implementations of those rules need one test.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Routing | Port the Java client's routes, hedging and fleet check; or one URL | One URL. A browser cannot reach the nodes, and each package stays near 800 lines. The costs are one hop between nodes, and that every address counts as a proxy, so an unrecorded 429 or 503 leaves the outcome unknown |
| Error classes | Copy Java's; or three branches | Three: not applied, unknown, and applied without a result. In Java an expired result is a subclass of the unknown outcome, so a loop that repeats until the outcome is known must exclude it |
| No `GET /v1/cells/fleet` | Go on without deadlines, as the Java client does; or fail | Fail before anything is sent. No released program depends on the fallback. The same request reveals a wrong token before a command is sent |
| An empty retry budget | Fail the call; or extend its backoff | Extend it. Failing would turn a takeover of a few seconds into many unknown outcomes |
| `Retry-After` | Ignore it, as the Java client does; or obey it | Obey it. These clients have no other node to try. A 503 during a handoff therefore costs 1-1.5 s |
| `long` in TypeScript | Always `bigint`; a `bigint` only when needed; or an error | An error by default, and `withBigIntegers()` for `number \| bigint`. openapi-typescript types `int64` as `number`, so the first needs a generator of our own, and the second makes the types lie |
| Python's types | datamodel-code-generator; or a generator in the package | Ours, 140 lines. It also writes the classes with the methods, and a node's document uses only six kinds of schema. The other tool was not available to test |
| Python's HTTP | `http.client`; urllib3; httpx | urllib3. `http.client` has no pool and does not notice the 503 that a stopping node sends on an idle connection. httpx would add `async`, which remains open |
| The release archive | Always build both packages; or copy their sources | The sources, and the built packages with `--client-packages`, so that `bin/build-release` still needs only a JDK |

Two details came from the node's parser and from `fetch`:

- A JavaScript `number` above 2^53 may be a rounded `long` or a valid `double`, and the client has no schema at run time. It writes such a number with an
  exponent, which a node accepts for a `double` and refuses for a `long`.
- A node serves the ids `.` and `..`, but the URL standard resolves them even as `%2e`. So the TypeScript client refuses them.

## Cost per call

CPU time of the client's process for one `echoForest` command of the conformance cell, whose result equals its argument. The baseline is the same request with
bare `fetch` and `JSON`, or bare urllib3 and `json`. Client and baseline alternated three times after a warm-up, on two cores that they shared with one node and
its store, on a busy machine. Node.js 20.20 and Python 3.11. Each cell has the range of the three runs, in ms.

| Argument | 126 bytes | 83 KB | 845 KB |
| --- | --- | --- | --- |
| TypeScript, first version | 2.8-3.2 | 9-15 | 73-110 |
| TypeScript | 2.6-3.1 | 7.7-9.3 | 58-83 |
| Bare `fetch`, both series | 2.3-2.8 | 3.3-7.8 | 21-30 |
| Python | 1.0 | 4.4-4.6 | 40-46 |
| Bare urllib3 | 0.8-0.9 | 3.9-4.6 | 36-41 |

The worst gap was TypeScript's on large values. For 845 KB, without the network:

| Step | ms | Kept |
| --- | --- | --- |
| Decoding with lossless-json | 30-33 | Only if the text has 16 digits in a row |
| Decoding with `JSON.parse` after a search for such digits | 9.4-9.7 | Yes; `JSON.parse` alone takes 8-11 |
| Encoding with sorted members, by `map` and `join` | 29-42 | Yes; `JSON.stringify` takes 6-7 |
| The same by string concatenation and the default sort, which we expected to be faster | 66-70 | No |

The remaining gap is the encoder. `JSON.stringify` cannot replace it: it refuses a `bigint`, writes `NaN` as `null`, which a node reads as an empty `Optional`, writes a
`Map` as `{}`, and keeps the order of members, so a repeat from another process could get 422.

## The conformance suite

`ClientConformanceIT` runs 72 cases for each client against one real node, behind a proxy that loses, truncates, repeats, holds and replaces messages. It builds both
packages and installs them in a temporary directory first. It took 73 s on two cores: 10-12 s for each client, and the rest for the node's start and the installation.

All three clients passed at the first run, which proved little, so we broke each new client in five ways, all in one run. Each mutation failed a case that is aimed at it:

| Client | Mutations |
| --- | --- |
| TypeScript | Only the last attempt decides whether the outcome is unknown; any 200 is a success; the deadline is renewed after an attempt that may have run; a precondition goes to a fleet that is not finalized; an expired success counts as a failure |
| Python | The caller's own key counts as new; the deadline comes from the wall clock; `Retry-After` is ignored; every 500 counts as recorded; `/` in an id is not encoded |

The proxy fabricates 410, because a real one takes three minutes. Outside the suite, both clients classified a node's real 410 correctly, with `applied` true and
false. In Chromium, behind a proxy that dropped every third response to a POST, six increments counted to six, and 2^63 - 1 came back exact. CI runs no browser for this package.

Both clients, installed from the release archive, also ran 40 concurrent callers each for 20 s against one of three nodes, while a second was killed and the third
was stopped. All 6,677 commands succeeded, each with the expected count. None was a replay, so that run says little about the retries.

## Independent check

A model that had not written the clients read them, and ran them over HTTPS against two nodes for 40 s, with a kill and a pause. A proxy delayed,
repeated and truncated requests, dropped responses, and sent its own pages with various statuses. Commands were rejected or failed depending on the cell's
state, so a late duplicate would have taken effect. The shaded Java client made typed calls, through the proxy and directly.

| Client | Commands, finalized | Not finalized | Applied twice, or against the reported outcome |
| --- | --- | --- | --- |
| TypeScript, with aborts | 1,026 | 812 | 0 |
| Python | 1,005 | 826 | 0 |
| Java through the proxy | 1,052 | 872 | 0 |
| Java directly | 2,400 | 2,400 | 0 |

The first run showed 35 applied commands that were reported as failed. The proxy had sent its delayed copies to the path of the connection's next request.

An untrusted certificate gave `FleetUnavailableError` with its cause. Extreme values of each scalar type returned unchanged from typed Java calls, and a map
key `__proto__` survives both of TypeScript's parsers. Not run: a browser, and a repeat after the response had expired.
