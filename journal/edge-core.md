# One state machine for each edge

## The problem

A write and its six reads may cost about 220 µs of CPU over all processes, and the early prototypes
put SQLite's share of a write at 7 µs. So nearly all of the budget goes on what surrounds the SQL:
wake-ups, system calls and copies. At the same time a runaway query must not stall its neighbours,
and a seeded simulation has to run the real code.

## Options

These were weighed on paper. Only the last was built.

| | Thread hops for a read | Simulation | Catch |
| --- | --- | --- | --- |
| A task and a mutex for each database | 0 to 2 | Needs a simulated runtime | Every step of a move is a race |
| A pool of SQL threads behind a Raft thread | 2 | The pool's order is not seeded | A hop costs more than the read |
| **One `Core` on the sockets' thread, with jobs** | 0 | Call it in a loop | One slow step stalls the node |

`Core` takes calls, messages, time and finished jobs, and gives back replies, messages and jobs. A
job is a closure to run elsewhere, paired with one that carries on afterwards. The tokio shell is
about 300 lines. A burst of input makes one Raft entry for each group, so batches grow by themselves
under load and an idle node adds no delay.

## Keeping the one thread free

| Work | Where it goes |
| --- | --- |
| SQL over the engine's budget, or that needs a page from the disk | Dropped, and run again on a thread of lower priority |
| A request inside an open transaction | The same budget, while the transaction is short: see [the other paths](other-paths.md) |
| A commit over 256 KB | Encoded on that thread, logged in chunks, committed by a small entry |
| Replaying over 1 MB of changes for a new leader | Another thread, while the database's calls wait |
| The log's fsync, checkpoints, copies, spool reads | Threads of their own |

The plan was that a slow request takes its database's lock. But the engine can't say whether a
request that ran out of budget would have written. So it is tried first as a read over a snapshot,
with no lock, and takes the lock only once it reaches a write. A report then blocks no writer at
all. The snapshot is one reference count, since the cached pages are a two-level table of `Arc`s.
Its other pages are in a file that a checkpoint may overwrite. Every stored page has the revision
that last changed it, so the reader notices, and starts again under the lock.

A transaction that is declared read-only keeps such a snapshot instead of the lock.

The core reads files with `RESOLVE_CACHED` and `RWF_NOWAIT`. A page in the kernel's cache is served
in place, and one that isn't sends its request to another thread.

## What is not speculative

The leader runs the next write on top of uncommitted ones, so it keeps uncommitted pages, LSNs and
app versions. Everything else (create, delete, seal, close) is logged, checked when it is applied,
and answered by running the call again on the new state. That costs those calls nothing that
matters, and it means that the end of a term is one `drop`.

Versions had to be on the speculative side. Otherwise a write that ran while a lock's entry was in
flight would be logged after the lock without obeying it.

## Idempotency keys

The first sketch kept them in a second page file for each database. They ended up inside the
engine, in the database's own pages, so that the edge has no code for them at all: they commit,
move and get copied because pages do.

## What neighbours feel

`cargo run --release -p tidewater-edge --example disturbances -- BINARY neighbours`: the p99 of small
writes at 1,000 a second, beside another database of the same leader. One run each, on a busy shared
machine, in memory-backed storage.

| | Alone | Runaway query | Million-row insert | Abandoned transaction |
| --- | --- | --- | --- | --- |
| With huge pages | 9.0 ms | 8.9 ms | 56.1 ms | 7.0 ms |
| **Without** | 7.5 ms | 7.5 ms | 14.0 ms | 6.6 ms |

The first guess for the million rows was that its chunks rode in the neighbours' fsyncs, so a huge
commit now trickles in while small writes go on. That alone did not help, at least on storage with
no fsync to speak of. A profile then had 31% of the three serving threads' samples in the kernel,
clearing fresh pages. The allocator asks for transparent huge pages, and in these virtual machines
the turns that touched one took 15 to 30 ms. So the binary does without them. On a quiet 8-core VM
(`tidewater bench --databases 6000 --regions 1 --rate 4000 --seconds 25`, alternately) that cost the
edges 3% more CPU. Ack p99 was 8.5 and 7.6 ms without them, and 53.5 and 6.4 ms with.

The same example measures failover, as the longest wait of a write at 1,000 a second, over eight
rounds each: 461 ms at the median and 473 ms at worst for a killed leader, and 786 and 898 ms for one
that is silently cut off.

## Mistakes found by reading

- A read-only token's `BEGIN` came back from the engine as an open transaction even while another
  held the lock, and replaced it. Nothing wrong could commit, but the writer's transaction vanished.
- A slow write that found the lock taken went to the back of the queue, was tried inline again,
  and lost the lock again during its detour. It now remembers that it is slow.
- A view loaded on another thread could have replaced a newer one that a worker had just committed.
- A `COMMIT` that was repeated with its idempotency key while the first was still on its way into the
  log found no open transaction, and was told that nothing had been applied.
- Catalog founders with emptied disks took silence from the other edges to mean that the cluster was
  new. Now every edge must answer, which makes a new cluster wait for its slowest node, once.
