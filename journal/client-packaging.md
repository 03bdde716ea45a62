# A Java client for other teams' services

## Problem

A trial that built a shop on 60a4fa4 could not use the client. It needed Java 25. Spring Boot's dependency management replaced its Netty and
Jackson with older ones: 3.5.6 failed with `NoClassDefFoundError: MultiThreadIoEventLoopGroup` and then on `JsonSerializeAs`, and 4.0.0 with
a `NoSuchFieldError` in Jackson. Calls named their methods with strings. Retries had a backoff, but no limit across calls.

## Libraries

Only the chosen option was built.

| Option | Verdict |
| --- | --- |
| Compile against the oldest Netty and Jackson | Boot 3 has Netty 4.1 and Jackson 2, and Boot 4 has 4.2 and 3. Every later version would need a test |
| The JDK's `HttpClient` | [Twice the CPU per small query](client-routing.md), and no check just before the write, which the deadlines need. Jackson remains |
| Relocate all but Jackson's annotations | Jackson 3 shares them with Jackson 2, and `JsonSerializeAs` is one of them, so the crash remains |
| Relocate everything | `@JsonProperty` and `@JsonAlias` on the application's records would be ignored without an error |
| **Relocate everything, and read the application's annotations by name** | Chosen. The jar has 6.7 MB |

`ApplicationAnnotations` presents each annotation as a proxy of the relocated type. Three things went wrong or nearly did:

- `_findAnnotation` looked like Jackson's only lookup. Its bytecode showed that enum constants bypass it.
- A `JsonNode` of the application was sent as its bean properties, `{"array":false,...}`. It is now refused. A custom serializer
  fails with Jackson's own error, and `@JsonNaming` with a built-in strategy works.
- The first run on Java 17 loaded an `api` jar for Java 25. The user's Maven repository had an earlier build of the same snapshot version,
  and Maven prefers it to the archive's. The release test now hides such builds, and the manual tells users to delete them.

Only `bin/build-release` shades, in a second Maven run. Shading in every build would put a second Netty and Jackson into the executable jar.
The public API has one third-party type, the `SslContext` of `ClientOptions`, which only the undocumented `CellClient` takes.

## Java 17

The port replaced pattern switches, unnamed variables and a few library calls. Futures completed on virtual threads, so that callbacks may
block. A bounded pool could deadlock such callbacks, and an unbounded one costs a platform thread for each. So the client keeps virtual
threads where Java has them, and uses an unbounded pool on 17.

`ClientBenchmark`, reduced to the routed client, against one node that shared three cores with it and the store, on a busy machine. The
variants alternated three times. These are the last rounds of 3 s; in the rounds before, the JIT compiler cost up to 2.5 times as much CPU in
every variant. The small query's latency is the same in all variants, and was not broken down.

| Client | 100 bytes, 2,000/s: CPU per call, us | p50, ms | 1 MiB, 20/s: CPU per call, ms | p50, ms |
| --- | --- | --- | --- | --- |
| Before, Java 25 | 180, 251, 221 | 19.0, 17.3, 17.1 | 7.0, 7.7, 5.0 | 14.7, 16.4, 12.3 |
| Published jar, Java 25 | 208, 215, 240 | 17.5, 16.9, 16.7 | 6.3, 5.3, 5.0 | 13.8, 14.0, 12.0 |
| Published jar, Java 17 | 173, 210, 211 | 17.2, 16.4, 16.2 | 6.3, 6.3, 6.2 | 14.5, 14.4, 13.7 |

No difference exceeds the noise.

## Typed calls

They have the test kit's form, but return a `Reply`, whose version a conditional update needs. A dynamic proxy was no option, because cell
classes are final and have no interface, and generated stubs would need a build step. The client reads the method reference itself: the
node's reader also resolves Kotlin's adapters with ASM, and sharing it would add that library, or a class that is no API, to `api`.

## Retry budget

| Option | Verdict |
| --- | --- |
| Fail a call that finds the budget empty, as gRPC does | A short overload would fail calls that `retryTimeout` promises to retry |
| Charge every retry | A failover makes all calls to one node retry for seconds. That would empty the budget and delay their recovery |
| **Charge retries after 429, 504 or a timeout; wait for a token; refund an answered retry** | Chosen |

1,000 queries at about 200/s to a server that always answers 429, with a `retryTimeout` of 10 s, made **12,645 attempts before and 1,445
after** (one run each). `bench` and the fault scenarios use `CellClient`, which has no budget, so their load is as heavy as before.
