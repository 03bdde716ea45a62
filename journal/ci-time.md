# The time of CI

**Result.** CI takes 14 min 57 s instead of 26 min 50 s, with more checks. It is now bound by CPU time, and has no margin below 15 minutes.
`bin/test fast` takes 100 s from a clean checkout. CI later grew to 28 minutes, and now [records the mutations' seeds](#recorded-seeds).

## Stages

One run of 3e158ba5 on an idle machine of 32 cores, with the tools, the Maven repository and the previous release already present. It used 388
core-minutes, so the limit is 12 minutes. I have no stage times of 60a4fa4, only its total.

| Stage | Seconds | Contains |
| --- | --- | --- |
| Before the stages | About 25 | The checks of scripts, alerts, and the TypeScript and Python clients |
| `tests` | 866 | The release archive, then `bin/test`. The module `cli` takes 455 of them |
| `protocol` | 870 | The models, and 137 mutations. At the lowest priority, so it ends last |
| `build` | 61 | The launcher and its AOT cache, for the next two |
| `faults` | 751 | 25 scenario methods of 3,535 s in all, on five fleets |
| `deploy` | 286 | The deploy scenario behind HAProxy and nginx |
| `lint` | 318 | Formatting, Error Prone and NullAway, at the lowest priority |

A first run beside other work, at a load of 70, took 913 s for `tests` and 957 s for `faults`.

## Changes

| Change | By itself |
| --- | --- |
| Run the methods of `RolloutCommandTest` concurrently | 333 s to 23-31 s. They wait for polls, and share nothing |
| Four test JVMs per module, and three modules at once | The process tests total 1,494 s, and their module takes 455 s |
| Compile with Error Prone beside the tests, not before them | Not measured |
| One JVM per scenario method, longest first | The fleets are busy for 94% of the stage. Before, one JVM ran each whole class |
| Scenario nodes use the AOT cache, as deployed ones do | Not measured |
| Keep the previous release's build in the cache directory | Saves 49 s, and there is one such release instead of two |

The clock, join and gateway scenarios, two of finalization, 32 mutations and the conformance tests of the clients were added meanwhile.

## Wrong guesses

- **Builds are not the cost.** One takes 50 s and 2.5 core-minutes. Only the two stages that run no Maven share one. Lint needs other compiler
  options, and the release archive is built from a clean copy on purpose.
- **The models need no cache.** At 60a4fa4 they took 2 core-minutes, and the mutations 41.
- **A new mechanism can hide a mutation.** The periodic scan for garbage also erased what the mutation `delete-only-once` left, so its search ran for many minutes
  without a detection. The mutation now disables both; `DeletionQueueTest` checks the repeated delete alone.

## What stands in the way

The cores were 84-96% busy from the second minute to the thirteenth, so more fleets at once would only slow each other. I did not divide that time among
the stages. My guess is that most of it goes to nodes that start and warm up, in the scenarios and the process tests.

## Recorded seeds

With 191 mutations, b5a34c76 took 28-29 minutes, and the mutations ended last. Then the machine's host began to steal 35-50% of its CPU time. The stage `build` took 216 s instead of 61, and `tests`
2,683 s, beside other work. The search of the mutations alone used over 260 CPU-minutes there, so a run could have exceeded CI's limit of 90 minutes.

| Option | Verdict |
| --- | --- |
| Check only the mutations of changed files | A change elsewhere can mask a mutation, which has happened |
| The optimizing compiler for long searches | Each mutation has its own classes, so it helps only the last few. Not measured by itself |
| **Try the seed that detected the mutation last time first** | Chosen. The seed must still fail with the mutation and pass without it, and the search follows if it does not |

A search from seed 0 needs at least 2,234 seeds, of which three mutations take 1,103. With recorded seeds it needs 191. I had expected every change to the core to alter all executions, and had rejected
this for that reason. But the two seeds that I could compare, 708 and 175, still detected their mutations after all the fixes before 0.4.0. A change that adds a timer or a random draw will still need `--record-seeds`.

## Two cores

`bin/test` passed in a fresh clone of b5a34c76 on two cores of that host, with a filled Maven repository. It took 73 minutes, for 3,640 tests, of which 90 were skipped as expected failures or for want of an optional tool.

`bin/cellfleet dev` built and started a fresh clone of d1917072, and the README's three requests gave its answer.
