# A gzip body was reported as invalid UTF-8

**Found by** a model that tried scenarios from other systems' public bug reports.

**Symptom.** A command with `Content-Encoding: gzip` got 400 "The body is not valid UTF-8", because nothing read the header.

**Options.** A 415 for every encoding is allowed, but clients and gateways compress without being asked. Netty's `HttpContentDecompressor` would
inflate before the token check and outside the request budget, and passes unknown encodings on. So `Exchange` decodes the complete body of an
authenticated request in steps of 64 KiB, each checked against the limit of 2 MiB and the budget. A body that would expand to 1.8 GiB is refused
after 33 steps. The owner and the idempotency record see the decoded bytes, so a retry may be encoded differently.

`GZIPInputStream.read` calls itself for each empty member, and 2 MiB hold 100,000 of them. A subclass bounds that depth.
`Content-Encoding: UTF-8` is a common mistake that used to work, so it still does.

**Test.** `ContentEncodingTest`.
