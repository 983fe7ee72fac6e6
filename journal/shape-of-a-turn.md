# The order of work in a turn

## The problem

With [one loop](loops.md) on each edge, the write p99 rose from 9 ms at 2,000 writes a second to 45 ms at 3,000. A cold write passes through about twelve turns: it waits for one to begin,
takes two for each miss, and then three more at its follower and its leader. Our guess was that a better order would halve that count, and so let a loop run twice as long a turn within the same p99.

## What was tried

| Order | Idea |
| --- | --- |
| One pass | Read everything, run finished reads, run new calls, and send. This was the loop's |
| Reads early | Run new calls first, start their reads, and only then run the finished ones |
| Two passes | Take Raft's messages and send acknowledgements and replies before any SQL runs |
| Paced | Begin a turn no sooner than 0.3 or 0.5 ms after the last |

The first three ran as variants of one build, with 600 databases at 3,000 writes a second, in 12 turns each. The machine was compiling beside them, at a load of 60 to 80.

| | CPU against one pass | Write median, ms | Write p99, ms |
| --- | --- | --- | --- |
| One pass | | 9.0 | 112 |
| Reads early | +0.9% ± 1.0 | 14.5 | 80 |
| Two passes | +0.9% ± 0.8 | 7.3 | 72 |
| Both | +0.7% ± 0.7 | 8.1 | 78 |

Those latencies are mostly the machine's. So we wrote a throwaway simulation of three loops, with random arrivals, eight clients, sleeps, reads of the device and syncs. **Its costs are assumed:** about 63 µs of
work for a request, 5 µs for each receive, 9 or 10 for each send, and 0.55 ms for a sync. Each cell has the loops' µs for a request and the write p99 in ms.

| Writes a second | 2,000 | 4,000 | 5,000 | 5,500 |
| --- | --- | --- | --- | --- |
| One pass | 135, 4.8 | 97, 6.5 | 83, 9.2 | 77, 12.2 |
| Reads early | 135, 4.8 | 97, 6.1 | 83, 8.6 | 77, 11.6 |
| Two passes | 144, 4.9 | 101, 6.7 | 85, 9.5 | 78, 12.9 |
| Both | 143, 4.9 | 100, 6.3 | 84, 9.3 | 78, 12.4 |
| One pass, paced at 0.3 ms | 103, 7.6 | 84, 9.8 | 77, 11.6 | 74, 13.6 |
| One pass, paced at 0.5 ms | 93, 9.7 | 79, 12.0 | 74, 14.1 | 72, 15.7 |

## What we learned

**The guess was wrong.** A loop that never sleeps spends on fixed costs whatever its requests leave over. So a turn lasts its fixed cost divided by that spare share. A second pass adds to the fixed cost, and
the turn grows until the gain is gone. Only a cheaper request or a cheaper turn raises the rate that keeps the limit.

- Starting reads early is free, and takes about 6% off the p99 in the simulation.
- Pacing saves a quarter of the CPU at 2,000 writes a second, but takes the median read from 0.6 to 1.4 ms, where the target is 1. At the highest rate that keeps the limit it gains nothing. It was not built.
- A loop's share of busy time says little about its room. One that is 95% busy may take twice the load.

## Why the front door was not tuned

A call tree of the loops at 3,000 writes a second, on the same busy machine, divided their 137 µs like this.

| Part | µs a request |
| --- | --- |
| The engine, SQLite and pages, over 2.5 runs | About 70 |
| Starting and ending reads of the device | 13 |
| The front door: frames, checks, routing and replies | 13 |
| Dispatch and commit | 10 |
| Clients' sockets, with TLS | 10 |
| Peers' sockets, with TLS | 8 |
| Raft and applying | 6 |
| Eviction, warming and the rest | 7 |

No function of the front door or of dispatch has more than 1 µs to itself, and most have under 0.3. We counted about 3 µs that rewriting a dozen of them might save. The work went to the first two rows instead.
