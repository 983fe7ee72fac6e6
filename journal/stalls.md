# Stalls, and why the allocator is jemalloc

## The problem

A run counts only if its acknowledgement p99 is within 10 ms, so a node may be stopped for 300 ms in a
30-second run, and no more. About half of all seconds had a stall of 20 to 250 ms. The benchmark's search
then backed off to a rate at which edges batch badly, and the headline figure was 635 writes a core-second.

## How we found them

The serving thread logs each turn that is late. We sampled every core with `perf record -a -g`, beside a
canary that slept at real-time priority on each core and synced a small file. Then we listed the stacks
inside each logged stall. The canary was hardly ever late, so the machine and the disk were not to blame.
All runs here are one region on an 8-core virtual machine, unless they say otherwise.

| Stall | What the samples showed | Cure |
| --- | --- | --- |
| 30 ms on one edge, a second after its checkpoint | The serving thread in `madvise`. The checkpoint had freed 256 MB of log, and mimalloc purges on whichever thread allocates next | jemalloc |
| 40 to 100 ms on every edge, about every 15 s | Eight lake threads shredding and faulting in pages. Every shard reached its 24th fresh file in the same second | Shards have different thresholds, and compaction runs at nice 5 |
| 40 to 130 ms, for the whole of a store outage | Not sampled. It began with the first failed shipment and grew with the buffer, and each lane was sending up to 4 MB again, four times a second | A lane that gets nothing taken offers an eighth as much each time |

The kernel's table of open files is also grown at the start. In a process with threads each doubling
waits for an RCU grace period, on the thread that accepts. We know that from the kernel, and never
caught one.

## The allocator

| Option | |
| --- | --- |
| mimalloc as it was | The stall above |
| mimalloc that never purges | One huge transaction would keep its memory for ever. In one run at 9,000 writes a second its longest wait was 40 ms, against 54 |
| **jemalloc with a background thread** | Purges gradually over 60 s, off the serving thread. That outlasts a checkpoint's cycle, so the log's memory is used again and not faulted in again. It also serves SQLite, which had glibc's |

It costs about the same CPU, as [an earlier trial](request-cost.md) had found. That trial also saw its
lower p99, and put it down to the load generator. With it, 150 s at 7,000 writes a second had a p99 of
6.6 ms and a longest wait of 30 ms, through four checkpoints, and no turn was 15 ms late.

The build needs `make` for it. Its settings were in `.cargo/config.toml`, to avoid an exported symbol. But
`cargo install --git` ignores that file, so they are now that symbol, in `tidewater/src/memory.rs`.

## Compaction's priority

6,000 databases at 5,000 writes a second for 14 s, with the preload's shredding inside the run. Nine runs
each, alternately, on three machines:

| Compaction at | Ack p99, ms | Median |
| --- | --- | --- |
| Normal priority | 6.5, 6.5, 6.6, 7.0, 8.0, 9.7, 9.9, 19.1, 33.5 | 8.0 |
| **Nice 5** | 6.3, 6.4, 6.5, 6.5, 6.5, 7.7, 9.0, 10.7, 12.1 | 6.5 |

Queries have the same niceness. Any lower and they could starve compaction.

## A store outage

`tidewater dev --regions 1 --buffer 2GiB` under `tidewater bench --url URL --databases 33000`, with
`tidewater dev cut lake store` and later `heal`. Every audit passed.

| | Outage | Writes a second | Each second's p99 in the outage | A lake node's memory in it | Afterwards |
| --- | --- | --- | --- | --- | --- |
| Before | 10 minutes | 5,500 | 40 to 60 ms in most, then about 130 in all | Up to 816 MB | 3 s of waits up to 1.1 s |
| After | 2 minutes | 5,500 | 5 to 13 ms | 124 MB | One second at 135 ms |
| After, on a noisier host | 10 minutes | 6,000 | Mostly 6 to 40 ms, and up to 169 | 108 MB | 10 s of waits up to 3 s, in which the generator dropped 66,314 requests unsent |

Lag was about 2 s or less within 10 s each time. That haste was the weak part: a leader shipped a third of a
gigabyte as fast as the lake took it, on the thread that serves clients, when it has five minutes.

## Catching up

| Pace | Catch |
| --- | --- |
| A fixed number of bytes a second | Too slow for a large buffer, and it would cap an import in a healthy cluster |
| A multiple of what clients write now | Never ends if they have stopped, or are being refused |
| What is new, plus the backlog in a fifth of its age, or the node's buffer at 8 MiB a second if that is sooner | P8 is back after two minutes, not ten seconds |
| **The same, in 20 s at most** | Clients notice more |

Each lane works that out again five times a second, and saves nothing up. A first version kept the highest
rate that it had seen, and so a burst at the start of an outage set the pace after it. A second kept none, and
slowed down as the last records aged: of 600 written at the start of a minute's outage, 191 were left after 16 s.
Now a lane keeps the highest since its last failure. A spool file is now
read once and shipped in slices, since a whole megabyte from every lane in the same turn would be a stall too.

The same ten-minute outage at 5,500 writes a second, with 1.0 GB in each buffer. A second's p99 is usually 6 ms.

| | Runs | Lag under 30 s after | Each second's p99 while catching up | Longest wait |
| --- | --- | --- | --- | --- |
| At once | 1 | Under 10 s | 260 to 730 ms, for seven seconds | 770 ms |
| In a fifth of its age (`51dd150`) | 1 | Under 130 s | 9 ms at the median, and 60 at worst | 77 ms |
| **In 20 s** | 2 | 22 s, and it is 2 s after 24 | About 20 ms at the median, and 53 or 66 at worst | 70 and 81 ms |

The middle row met the target of five minutes, and we had reworded P8 to allow it. That was wrong: the cluster is
healthy from the moment that the store is back, and a write made then waited two minutes for the lake by our own
choice. Keeping the promise turned out to cost little, since most of the gain had come from shipping in slices.

## Wrong guesses

- **The disk.** Nine edges checkpoint thousands of small files onto one virtual disk with one queue, and
  we had a design ready for writing cold databases' deltas in sequence. In six runs of 30 s at 18,000
  writes a second, the log's sync took over 15 ms at twelve moments in all.
- **That a stall in the benchmark is a stall in the server.** PostgreSQL showed p99s of 100 ms on the
  same machines, in short runs. Some hosts were also half as fast as others, so we compared only runs
  that alternated on one machine.
