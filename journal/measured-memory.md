# A lake node's memory is bounded by what is measured

**Problem.** DataFusion's operators reserve memory by their own estimates. Eight cases took a node past its stated memory,
most because some operator reports little or nothing of what it holds, and each one that was mended left the next.

## What triggers the guard

The node's resident memory, against the manual's sum of 1⅞ times `cache`, `query_memory` and 1 GB, less 384 MiB.

A trigger on the queries' own total was dropped. A query fills the node's caches, so it is charged for memory that has its own bound,
and small budgets would end queries on a node that has gigabytes to spare. Resident memory also covers SQLite's allocations in views,
and what the allocator has freed but kept. That goes back to the kernel first, which is all that a bulk load needs.

## Which query is the largest

| Option | Why not |
| --- | --- |
| A header on each allocation | It moves every power of two into the next size class, on edges too |
| Counting allocations less frees while a query's tasks are polled | Results and messages are freed by other tasks, so a long export would look like the largest query |
| An arena for each query | A free needs a lookup, thread caches mix arenas, and cached files pin an arena for hours |
| **Marks in the address space** | Chosen |

There is a mark every 256 KiB. An allocation that covers marks is charged for them, and the charge is recorded at its first mark.
So it is a sample by address: a million small allocations add up correctly, and any thread can take a charge back. Every other
allocation and free costs a negation, a mask and a comparison. On an edge no thread has an account, so the tables' pages are never written.

None of the other options was built, so their costs are from reasoning.

## Ending it

An allocator may not unwind, and a null pointer aborts the process. So a run can end only between two steps of its operators.
While an ended run still has its memory, no query begins a step, and threads that allocate finish their steps one at a time.
The node then needs room for one step, and not for one on each core. A thread waits at most 10 s for one allocation, and 0.1 s for a small one, as it may have a lock.

The first version only held threads back, and ended one run at a time. With 24 scans at once on 22 cores, the node still reached 1,646 MiB of its 1,384:
the others' steps went on in turn, and the task that had to drop the ended run stood in the queue behind them. It now reaches 1,059.

**What that leaves.** One step that allocates more than the margin still passes the limit. So the known large steps are bounded too:
batches by bytes, lists by group a few at a time, and functions' results by a claim.
A probe found two more, which each passed 3.5 GB with a budget of 256 MiB: a `CUBE` of eight columns, and a join that repeats a value of 70 KB in every row.
Both now get smaller batches. They also showed that the brake must stay on for as long as an ended run is within a step.

## After the end

The run fails as any other that lacks memory. If others held much, it waits for them. Otherwise it runs again on one partition,
and then with batches of 64 rows. Only then does the query get `TOO_LARGE`.
