# Data larger than memory

## Problem

On [the real app](real-app-benchmark.md) an edge read 114 KB from disk for each request. A profile gave 20% of its CPU to
eviction, 12% to reading packs, and 4% to loading evicted views again. The causes were these.

- Changed pages could not leave the cache, so once they filled it, every turn searched it in vain.
- A miss read 16 pages, and the kernel read ahead by up to 8 MB. A database was evicted whole, hot pages included.
- What a worker read was thrown away, and a cold write ran there twice: as a read, and again with the lock.
- An empty table or index took a slot of 1,036 bytes, and the app has 550.

## Choices

The other ways were judged on paper, and not built.

| Question | Choice | Why not the other way |
| --- | --- | --- |
| What is evicted | Single pages, by one clock for the node. A new page outlasts one lap, and gains three for each lap in which it is used | A rule for interior pages would have to parse them, and their use keeps them anyway |
| How far the hand may go | 32 bytes for each that the caches gain | A bound for each turn still spins in every turn |
| A changed page that nobody uses | It shrinks to the 16-byte chunks that differ, with its checksum. Once those fill a third of the cache, a checkpoint starts | Rebuilding it from the backlog needs an index of every patch. Checkpoints alone would come more often, and lengthen chains |
| Loading a view | The backlog becomes such parts, with no read | Reading every changed block first is what made a new leader slow |
| Where pages live | In each view's table, as before. A snapshot hands back what it fetched | In one table for the node, a snapshot would lose a page at each write |
| Waiting for the disk | The request runs once on a worker, over a snapshot, and commits if nothing has changed | Fetching and trying again runs the SQL once for each miss |
| Reading ahead | Our own, by half of what a reader has passed in order. A request gets it only once it looks like a scan | The kernel's takes two neighbours for a scan |
| Zeros | Left out, in memory and on disk. A slot has one of eight sizes, which the block's head records | Compressing a block makes one page cost a read of 64, and spreads damage |
| Empty workspaces | Blocks that are as they were created share one image | A template for each version would be a new kind of file to copy, scrub and mend |
| Chains | Three links, not six. The first stays while it outweighs the rest | With one link, each checkpoint would write every chain again |
| A failover | The leader names its reused pages each second, and its successor fetches up to 4,096 blocks' worth | Followers that kept pages would take two thirds of every cache |

## Measured

`tidewater bench --stock-clients --databases 600 --rate 500 --seconds 20 --seed 1`, one run each, on a machine with far more
work than cores. The builds also differ by other commits, so only the bytes are firm.

| Build | From disk for each request | Write and read median, ms | Write p99, ms | Edges' cores |
| --- | --- | --- | --- | --- |
| Before | 75 KB | 301, 229 | 4,031 | 3.7 |
| The cache, single reads and cold requests, which were not measured apart | 14 KB | 3.6, 2.1 | 614 | 4.0 |
| Also smaller slots, common images and shorter chains, with the machine busier still | 11 KB | 82, 72 | 6,029 | 3.4 |

The CPU did not fall at this rate. Eviction left the top of the profile, and fetching pages was 11% of it. System calls were
40%, many of them for sockets. The likely reason is that requests no longer queue, and so share fewer turns, but that was not shown.

The figures for disk are in [the manual](figures-before-0.5.0.md#databases-and-schemas). A page of 30 rows misses its target of
130 KB. It needs about 35 pages, and one slot in four lies across two of the device's blocks. Aligning slots was not tried.
Aged rows miss their target of 1.2 times the disk too. Their schema's pages are no longer shared, and packs may keep a third in garbage.
That figure leaves out the log.

## What it costs

- A block's head takes 72 bytes of memory, not 48. It is larger in the ledger too, so that is now renewed at twice its first size, not three times.
- A write allocates each page that it changes anew. On `--traffic plain`, overloaded on that machine, three pairs of runs did
  6, 9 and 16% fewer writes for each core. How much of that is this change was not isolated.
- Damage to a common image hits every database that has it, and each is mended with an image of its own.
- Blocks that an earlier version wrote keep their size until they are next written.
