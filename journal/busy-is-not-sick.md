# Busy is not sick: overload and handovers

## The problem

[A region on real machines](one-region.md) collapsed twice, and stalled at each change of leader. Its logs show this:

| Event | What happened |
| --- | --- |
| 6,000 writes a second | An edge that used 2.5 cores called itself slow, and left its work to the other two for 30 s |
| The restart that took 8.4 s | While one edge was stopping, a second called itself slow. The third then led every group |
| The rebuild | That second edge was still on probation when the next stop came, so one edge led everything. The two then passed all groups to each other every 30 s, each time to a cold cache. Requests failed 17 s before the copy began, so the copy was not the cause |
| The kill | One survivor won both elections. It handed one group on after 1.3 s, so that group started cold twice |
| The other restarts | Whole groups went to an edge that had none of their pages, and its own databases then waited too |

Lateness was excused only while a serving thread used 85% of a core. The threads of a full edge also wait for each other, and in our
runs the first one mostly stayed below that. We repeated the fault with `--scenario rebuild --rate 3500`, where one edge idled for
30 s beside two full ones.

## Who may stand aside

| Evidence | Verdict |
| --- | --- |
| A lower threshold for one thread | A starved thread and one that waits for the lock look alike |
| The length of the edge's queues | A starved edge has long queues too |
| A thread that only sleeps, and notes when it wakes late | A container's quota stops that thread too, because of the edge's own work |
| **The CPU time of the whole process** | Chosen, and the only one built. An edge that is late on under half a core is not late from work |

An edge tells its peers its real lateness, excused or not. Otherwise an idle edge beside two busy ones would blame itself. It stands aside
only while two peers are fit, and its probation ends when they aren't. An edge that is still losing packets stays aside.

The cost is that an edge which gets one core of its eight is not noticed, and neither is a busy one whose network stalls without losing packets.

## Past full load

A home kept a request waiting for 10 s. Long before that, the waiting requests filled every connection, so light databases waited in
their clients. A home now waits out a surge of 3 s. After that it refuses what has waited 0.5 s, which falls on the heaviest databases.

Past 256 requests that waited for pages, further ones went to threads, and an edge had up to 280 of those. They now take turns by
database, and the same scenario showed at most 50 threads. So a cold group's misses don't queue ahead of a warm database's.

## Handovers

- Before a stop or a handing back, the leader names up to 32,768 pages of its busiest databases. It serves on for up to 2 s while its heir fetches them.
- After a kill, a member that wins out of turn hands over at once, before it has a cache to lose.
- An edge that takes over a busy group wakes serving threads at once. A profile had shown survivors on little more than one core for 0.4 s after a kill.
- While clients' pages come late, a copy sends one chunk of a group in 100 ms. It never stops, since only its end relieves the region.

We didn't open connections ahead, since parsing was at most 3% of a returning edge's samples. Groups still go back together.

## Figures

These are from `tidewater bench --traffic app --databases 600 --cores 12`, on 32 cores that other work kept at a load of 5 to 230.
Runs of one build differ by a factor of four, so only the first two rows show much. No answer was wrong.

| Run | Before | Without the waking and the copy's pauses | With everything |
| --- | --- | --- | --- |
| 4,000 and then 5,500 writes a second on one thread an edge: served, and p99 | 2,745 at 5.3 s, and 1,619 at 7.5 s | | 2,205 at 1.8 s, and 2,705 at 1.1 s |
| `rebuild` at 3,500, more than two edges can take: served, and when the edge leads | 2,791, after 40 s | 3,091, after 11 s | |
| `restart` at 700: the worst second's p99, ms | 1,294 | 132, also without the turns for misses | |
| `restart` at 2,000 | 518 | 326, 342 | 297, 120, 459 |
| `return` at 2,000 | | 408, 309 | 29, on a quieter machine |
| `kill` at 2,000: the others' worst second, ms | 77 | | 53 |

The quick handover after a kill and the copy's pauses have seeded tests, but what each gains by itself was not measured.

## What is left

- **Refusals cost CPU.** In two pairs of runs, an overloaded region served 16 and 19% fewer writes for each core than one that only queued. In a third it served 68% more.
- **Clients that repeat every refusal for 30 s still wait.** In that rebuild the p99 was 21 s, against 17 s before, and about 3,700 requests ran out of time, against 100. The generator had no room to send about 170,000, against 460,000 in a longer run.
- **A kill and a restart miss their 30 ms.** At 60% of what three edges can take, two are at 90%, so that needs cheaper requests too.
- None of this has run on real machines, and why an edge there stopped at 4.4 cores is still not known.
