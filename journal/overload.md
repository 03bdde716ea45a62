# Useful work under overload

`OverloadScenarios` measures what two nodes on one core sustain, sends twice that, and expects refusals within 1 s at p99 and at
least half of the sustainable rate served. **It fails on the fastest VM tried**, and is unchanged.

| Machine and commit | Sustainable writes/s | Served under overload | Refusal p99, ms |
| --- | --- | --- | --- |
| One VM, 484ca84 | 4,252 | 90% | **1,511** |
| Three VMs, d46a60e, after [the listener's changes](response-deadline.md) | 4,207-4,840 | 76-99% | 239-501 |
| A VM at 6e5fa7b, with a profiler | 6,711 | 93% | 353 |
| The fast VM, 6e5fa7b | 15,885 | **41%** | 671 |
| The same with a profiler, which also gave 928 answers of 504 | 16,267 | **23%** | **1,015** |
| With a cached refusal body, and refusals flushed together after each iteration | 16,333 | **29%** | **1,231** |
| With 16 peer reads per iteration, a 200 ms task quantum and a threefold admission limit | 16,164 | **33%** | 711 |

Neither experiment helped, and neither is kept. In every run, no write was lost and service returned within 1 s.

If a refusal costs a fraction `c` of a served write, twice the load leaves `(1 - 2c) / (1 - c)` of the rate, so half needs
`c` below 1/3. The fast VM serves a write in 63 us, and its 41% implies 23 us per refusal, or 0.37. In the profile, the system call
that writes a response to its socket has more samples than all Java code together, so little of that cost is ours to remove.
Reading fewer sockets would raise the served rate and give up quick refusals. Not tried: refusing on a second thread, which needs a
second core, and io_uring.
