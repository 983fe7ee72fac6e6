# Warm heirs, and one handover at a time

## The problem

A new leader has none of its group's pages. Each request then misses many, and runs again for each, on a loop that has just been given more work. So the
databases of the edge that takes over wait too. All of an edge's groups changed leader together, at a stop and again at the return.

## The options

| Option | Cost while nothing fails | Verdict |
| --- | --- | --- |
| Followers apply every change to their own views | Every write is applied three times, and two thirds of each cache go | Not built |
| The heir reads the hinted pages into the kernel's cache | Little | Not built. A server with more data than memory loses them again, and each miss would still stop its request |
| **The first heir keeps the busiest pages as they were at one revision** | It reads them again after each checkpoint | Kept, for an eighth of the cache's size and at most 16,384 pages on an edge |
| **Before a planned handover, the heir fetches up to 32,768 pages of the group** | None | Kept. It is from [earlier work](busy-is-not-sick.md#handovers) |

A view takes an inherited page only if its own replay shows that nothing has changed the page since. A checkpoint ends that knowledge for every database that was written,
which is why the heir must read again, and why its share is small. An idle group sends no hints, and its heir reads nothing.

Our first version kept only the blocks that had been named three times. A database was then fetched as soon as its first block got there, and stayed with that one block. The test of a
crash showed it. The count now picks the databases, and they are fetched again once their hints have doubled.

## One at a time

A loop holds back each busy group until its heir has answered, or for 1.5 s, and begins the next 0.2 s after that one has gone. A node that stops still abdicates at once, so that
its peers know, but a group that is held goes on serving. After 4 s it lets go of all. An unfit leader is never held, and neither is a group with under 20 requests a second or a small cache.

After a kill, the third member wins the election if its log is the longer. It used to hand over a second later, so the group started cold twice. It now does so at its first heartbeats.

## Figures from one machine

These are from one loop for each edge, on six cores of a machine whose disk other work kept busy. Each is one run.

| | Without either change | With both |
| --- | --- | --- |
| A request at 2,000 writes a second, with no failure and no handover | 194 µs | 200 µs, or 3.0% ± 1.7 more |
| `restart` at 1,500: the worst second's p99 | 136 ms | 95 ms |

The heirs' workers had under 0.4 µs of each request, so most of that 3% is probably chance. A profile of a restart showed both survivors' loops full for as long as the third edge
was away, with no function standing out, and the disk stalled for 130 ms before any fault. So this machine can't say what the changes gain.
On [real machines](peak-again.md#one-region), a kill and a restart failed no request, and still missed their 30 ms. Those runs had no control without these changes.
