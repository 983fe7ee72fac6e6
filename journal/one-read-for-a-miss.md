# One read for a miss

This replaces [waiting for pages](waiting-for-pages.md), and adds a rule to [packs](packs.md).

## The problem

Cold reads, packs, looks, eviction and page lookup took about 45 µs of a request's 303. A request that missed a page polled the kernel for it,
which came to 5.9 calls of `preadv2` and 1.8 of `fadvise` for each request. Reads of chains rose from 0.3 to 2.0 a request within six
minutes of writes. Only 128 packs stayed open, behind one mutex.

## What a waiting request is given

| Option | Catch |
| --- | --- |
| The page, put in the cache when its read ends | A write, a checkpoint and an eviction may all come in between. So it needs an argument about revisions, and a run's other pages crowd the cache |
| The page, if the block's head is still the same | It is right, but a run must be unpacked whole, and a chain needs a plan of several steps |
| **The bytes, named by their place in a pack** | The request looks up its block twice. A chain's middle link costs one more run |

Only the last was built. Packs are never overwritten, so such bytes can't go stale, and nothing has to be checked when they come. The same
code decodes them as on a worker, so damage is found in one place. Any read that fails sends its request to a worker, which was already
the way to tell damage from a deleted pack.

## How reads are made

`tidewater bench --seed 7 --cores 12 --databases 1000 --rate 3000 --seconds 8`, with temporary switches, in 16 turns of 500 ms for each variant.
The loop had landed, and the front door was still on tokio. Builds kept the machine's other cores full, so a request took about twice what
it should. It is one run.

| Variant | µs a request | Against the first | Of that, loops and workers |
| --- | --- | --- | --- |
| **io_uring through the kernel's cache, which is asked first while that pays** | 294.7 | | 143.4 |
| `O_DIRECT` in sectors of 512 bytes, with no asking | 299.5 | +1.6% ± 0.8 | 138.8 |
| Always asking first | 292.3 | -0.8% ± 0.9 | 138.2 |
| Threads, as where io_uring is refused | 307.5 | +4.3% ± 1.2 | 160.5 |

Direct reads gain nothing that shows, and would give up the kernel's cache, so they were not kept. Their latencies were lower in this run (a median
read of 4.9 ms against 10.8), but always asking had 6.7, so that may be noise.

Never asking is bad for data that the kernel has. While the benchmark loaded its rows, a batch ran 4 to 25 times with no asking, and 1.00 times
with it. Whether to stop asking when the kernel has nothing is not settled by these figures. The rule stays, since a read that is started alone costs
twice what one of a batch does (8.0 µs against 3.7 in fours, in the prototype). Under the benchmark's cold traffic it asks on 3 to 5% of misses.

The gain of this step over polling was not measured apart from the loop's, which landed minutes later.

## Folding

| Option | Catch |
| --- | --- |
| Fold every block that a checkpoint edits | A large database under scattered writes gets 64 KiB written for each small edit, on all three members |
| A second image with only the edited pages | It is a new layout, a head grows by 40 bytes, and followers would have to read |
| **Fold a block once requests have fetched a changed page of it for each 8 KiB of its image** | A new leader starts with its chains, until its first checkpoint |

Only the last was built. It needs no new layout, so it works before an update is finalized. It writes at most 8 KiB for each such fetch, and at most
twelve times `checkpoint_bytes` in a checkpoint. A checkpoint that something waits for folds nothing.

The same command with `--seconds 45`, and counters in the edges. The machine was overloaded and refused a quarter of the requests, so only counts
mean anything. Each variant served about 710,000 requests in 150 s, with five or six checkpoints over its three edges.

| | Reads for a miss, first and last 10 s | Fetches that needed a chain | KB in a read, at the end | Written to packs, all members |
| --- | --- | --- | --- | --- |
| Without folding | 1.05, 1.26 | 7%, then 27% | 3.8 | 370 MB |
| With it | 1.04, 1.01 | 7%, then 2% | 3.1 | 625 MB |

So packs take 0.9 KB for each request instead of 0.5. **The target of 15 minutes was not run.** The CPU of the two differed by 1.0% ± 6.8.

## The rest of the path

Shares of the loops' time, from one profile before and one after. The runs differ in length and in load, so these are hints.

| Change | Before | After |
| --- | --- | --- |
| The clock's hand reads a page's size from a byte, where it divided five times | 5.3% | 1.9% |
| Touching all of a cached page's lines before copying it. It was taken out again | 7.9% | 7.8% |
| A miss sums a block's sizes once, not five times, and its buffer isn't zeroed | About 0.9% | Not told apart |

The engine was not changed. Its pool's mutex was a suspect, but taking and returning a connection is about 1% of the loop, beside the reset of
SQLite's cache. That reset is 2.1%. A wrong guess was that it divides for each bucket of its hash table, but it only scans them all.

## A test that was lucky

A request draws a seed for each run, so more runs changed the random workload of the test of garbage, and a ledger passed its 16 KiB. A ledger was renewed
once it had doubled, and so could reach three times its first size. It is now renewed if the next checkpoint would double it.

## What to do next

- A request still runs 2.5 times for 1.5 misses. Misses and their runs are the largest cost that is left, so fewer misses are worth most. Changed pages that wait for a
  checkpoint may fill a third of the cache, and a page's memory is rounded up by about a tenth.
- A page cache for SQLite that is cleared in proportion to its pages, and not to its buckets.
- A keyed write reads the tail of its ring of replies last, so a miss there repeats the whole statement. It could read that first.
- Threads cost about 30 µs a request in this run, and most containers get them. Linux's older asynchronous reads are allowed there, but only direct ones.
- The last read of a deleted pack closes it, on the loop. That was so before too, and has not been timed.
