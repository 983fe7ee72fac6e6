# Slow requests, and the waits on a write's path

## The problem

An edge's thread fills its core at any rate, so the work for each core is set by the highest rate that one thread serves within a p99 of 10 ms.
[The last figures](loops.md#with-several-loops-and-cheaper-pages) put that near 3,000 writes a second, and four times PostgreSQL needs about 6,000.

## How it was measured

Temporary code recorded every turn, sync and read of the device, and each write's time before and after it was logged. One cluster changed between variants
every 330 or 700 ms by the wall clock, so all variants had the same data, caches and disturbances. Half a minute of traffic then needs only one load of the rows.

**No machine was quiet.** One was building and testing beside the benchmark, with a load of 50 to 300 and one queue to its disk. The other had nothing else to do, but one thread
was full there at about 4,000 writes a second. So only differences within a table mean anything, and **the highest rate within 10 ms was not measured again.**
The figures are of the trial build, whose turn was then written again without its switches. Each table is one run, with edges held on one thread.

## Where a slow write's time goes

- **The slowest hundredth of writes miss five pages at the median, one after another.** Each miss took about two turns. A read was started at the end of a turn, just before the next one took
  the finished reads, and so was taken only by the turn after that.
- **A commit passes three loops' inputs:** the follower's for the entry, the follower's for its sync, and the leader's for the answer. Each was read at the start of a turn and answered
  at its end, behind all of that turn's SQL.

## A turn that serves the disk and the links more than once

[An earlier entry](shape-of-a-turn.md) found that a second pass gains nothing, since it adds to a turn's fixed cost. But its second pass served the clients too, and their sockets are most
of that cost. If each kind of work is done at its own frequency, the best frequency goes with the root of how often a write waits for it over what it costs. With guessed costs,
that gave the links twice and the disk six times for each pass over the clients.

So a turn now starts and takes reads between one loop's calls and the next's, at most every 100 µs. It reads the links again just before it flushes them, and does both in mid-turn
once 400 µs have passed. While calls have to queue, it does everything once, as before.

This is the busy machine, with 1,200 databases at 2,600 writes a second. Times are in ms. Stretches in which a sync took over 8 ms are left out, and the p99 is the median over the variant's slices of time.

| Order | Write p99 | Write median | Until logged, p90 | From then until committed, p90 |
| --- | --- | --- | --- | --- |
| Everything once | 34.6 | 6.3 | 7.5 | 7.8 |
| The disk between loops, and the links read last | 22.7 | 5.6 | 4.8 | 9.4 |
| The same, and the disk between the front doors' flushes | 24.6 | 5.4 | 3.9 | 8.3 |
| The same, and the links in mid-turn | 23.2 | 5.5 | 4.6 | 5.1 |
| The second row, and the links in mid-turn | 23.0 | 5.2 | 4.2 | 4.7 |

The last row was kept. In the second and last rows the links were not read at the start of a turn that had calls. The kept code does read them there, which is simpler.
Over whole slices taken together, the old order had the best p99, with 50 ms against 67 to 95. A few stalls of the machine decide that figure.

On the idle machine, the kept order and the old one each ran 4,000 writes a second for 90 s, with all 3,000 databases and two releases.

| Order | Write median and p99, ms | Read median and p99, ms | Until logged, p99 | Until committed, p99 | Writes for each core-second |
| --- | --- | --- | --- | --- | --- |
| Everything once | 15.7, 79 | 11.2, 55 | 39 | 31 | 1,087 |
| The kept order, and chores in turns | 10.2, 61 | 8.2, 46 | 22 | 19 | 1,069 |

**On a thread that is overloaded it gains nothing.** At 4,500 and 5,500 on that machine, where requests were refused, no variant's clients could be told from another's. The waits within
the edge fell by about a quarter, but turns grew to twice their length, and calls waited in the sockets instead. So the earlier entry holds there: only a cheaper request raises what one thread can serve.

## Chores

Once a second, each group that an edge leads gathers [hints](warm-heirs.md) for its followers, which took 0.45 to 0.7 ms. All six did so in the same turn. Groups now take turns over the ten upkeeps of
a second, and so do the heirs' refreshes. The p99 of one loop's upkeep fell from 2.1 to 1.1 ms between two runs. No gain in the clients' p99 could be told from the noise.

## When to add a thread

The rule went by the length of turns alone: 1.5 s mostly in turns of 0.7 ms. A release is enough for that, and the thread then stayed for 20 s at least. With the new order a turn is also
longer at the same delay. So the rule now asks what clients get.

| | Before | Now |
| --- | --- | --- |
| Strain adds a thread | After 1.5 s of long turns | After five seconds that each had long turns, and over one SQL answer in 300 that took 9 ms |
| A queue adds one | After 200 ms, if the thread got 80% of a core | After 400 ms, or after 1.6 s if it got 35% to 80% |
| Fewer are tried | After 2 s of short turns | Also after 2 s of quick answers, and never while calls queue |
| A rate that was too much is remembered | For 20 s at first | For 5 s at first |

The second row mends an edge on half-stolen cores, which gave up a thread and then refused requests for 75 s. **The numbers are reasoned and not tuned.** The rule has been run against a model of a
thread in its tests, and not under the benchmark.

## What gained nothing, or was left

| Idea | Finding |
| --- | --- |
| Run new calls first, and finished reads after them, as the earlier model had it | No gain in two runs. A read then waited about twice as long to be taken |
| No spacing of syncs | At 1,800 writes a second the median commit fell from 2.0 to 1.6 ms, for 36% more syncs. That is about 3% of all CPU, so the spacing stays |
| Write the log past the kernel's cache | In a small trial a write and its sync took 101 µs of CPU against 133, and 380 µs against 425. That is about 2% of all CPU. It was not built |
| Confirm a read during its misses | That was so already |
| Checkpoints | In a calm stretch, writes that began during a checkpoint's job had no worse a p99. Syncs were about a third slower then |
| Long single steps | Freeing the log's entries takes 0.5 ms about once a second. A few times in a run, touching a new huge page took 6 ms |

**A release was not made cheaper.** Our guess was that it opens connections or parses schemas on the loop, and no long step showed that. An upgrade on the loop takes 0.09 ms at the median, and
all of a release's took about 60 ms on each edge. But a thread near its limit has no such time to spare. The warm-up and the sweep also share the disk's queue with the requests. Pacing
the busy databases' upgrades over a few seconds, ahead of their clients, is the next thing to try.
