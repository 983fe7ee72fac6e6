# What SQL and its pages cost a request

## The problem

With the real app at 3,000 writes a second, the loops took 143 µs a request, of which about 90 were SQL and pages. The same engine needs 16 when all is in the
CPU's cache and no page is missing. A profile had no line above a twelfth. It showed two causes.

- **A request ran about 2.5 times.** A run that misses a page costs 25 to 29 µs, where one that ends costs 35. With the kernel's read and the unpacking, each wait
  for the disk costs 35 to 40 µs. We had guessed 20.
- **Nearly everything waits for memory.** A random read takes 49 ns in 256 MB of huge pages on this machine, and 210 ns in small ones.

All figures are from one virtual machine with an Intel model 207, whose other cores were full of builds. So they are high, and only differences within a table mean much.

## How it was measured

The loops are about 90% busy at any of these rates, since faster code makes smaller turns. So the benchmark's cost of a request hides most of a gain: one change that took
4 µs off SQL moved it by 1%. Instead `perf` sampled each variant's loops during one `tidewater bench --seed 7 --databases 1000 --rate 2500 --seconds 8 --variant …`, and
temporary counters counted waits. Temporary switches turned single changes off. This is one run, in µs a request, and sampling adds to it.

| | The kernel's reads | Unpacking | Cached pages | Emptying SQLite's cache | Rows | The rest of SQL and pages | Together | All servers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 17.7 | 5.9 | 11.5 | 3.4 | 3.6 | 62.3 | 104.3 | |
| **After** | 13.4 | 6.6 | 6.5 | 0.6 | 1.9 | 54.8 | 83.8 | -6.5% ± 1.3 |
| After, but a run stops at its first miss | 16.1 | 6.7 | 7.2 | 0.6 | 2.4 | 56.8 | 89.8 | -3.6% ± 1.4 |
| After, but gaps aren't zeroed | 16.8 | 8.7 | 7.0 | 0.8 | 1.9 | 60.9 | 96.1 | -1.4% ± 1.0 |
| After, but nothing is prefetched | 13.6 | 6.3 | 6.2 | 0.5 | 1.9 | 55.7 | 84.2 | -3.6% ± 1.1 |
| After, and reads go past the kernel's cache | 10.7 | 6.7 | 6.8 | 0.8 | 2.0 | 55.7 | 82.6 | -6.9% ± 1.0 |

The target of about half was missed.

## Fewer waits

**A query runs on past a missing page.** It gets a stand-in that is made from the page's parent, and its answer is thrown away. Waits fell from 1.24 to 1.01 a request in that
run, with a keyed write now asking for its ring's tail first. The other ways were not built.

| Way | Catch |
| --- | --- |
| Suspend the request, on a stack of its own | Each of dozens of waiting requests holds a connection, with megabytes of its own statements that the CPU has never seen. Each release would open them all again |
| Learn how many leaves a statement reads, and fetch that many siblings | It guesses the length and the direction, and does nothing for rows that an index scatters |
| **Stand-ins** | A stand-in for a branch, or for rowids that lie far apart, often lacks the wanted row, and the run ends there. Writes don't get them, as their next pages depend on the rows |

At first a query also went on past the next leaf of the index that drives it. It then skipped that leaf's rows and asked for later ones in vain, so a cold page of 30
scattered rows read 194 KB, where it had read 177. Now only further leaves of that index are asked for. We first blamed the cache's policy.

**The gap in a b-tree's page is zeroed as it is written.** A trace showed that branches took 960 bytes on average. SQLite leaves old bytes there, and a root that has split keeps
all its rows. Waits were 1.28 without this. `secure_delete` would do about the same, but also writes zeros over each row that moves, which would go into the log. Pages that
are already stored gain only when they are next written.

**A full page took 1,280 bytes.** Its header and the counts of its `Arc` put it just past the allocator's size of 1,024, and that hit a third of all pages. Its first 20 bytes now lie in
the table. This was not measured alone.

We replayed a trace of one edge's 240,000 requests at 3,000 databases through a model of the cache, of 95 MB, and counted the second half.

| | Waits a request | Kept |
| --- | --- | --- |
| As it was. This is another edge's trace | 1.59 | |
| With stand-ins, on that trace | 0.99 | Yes |
| Also with zeroed gaps, at guessed sizes, and 1,024 bytes for a full page. The rows below each add one thing to this | 0.74 | Yes |
| Pages of indexes stay twice as long | 0.71 | Yes |
| The pages of a scan start with no lap in hand | 0.71 | No. It was built, but could not be told from noise, and may evict a page before its request has ended |
| Changed pages that wait for a checkpoint take no room | 0.72 | No |
| A request also gets the 8 or 16 KiB around each miss | 0.68, 0.65 | No. It would double or quadruple the bytes read |
| No rounding by the allocator, and half the table's bytes | 0.67 | No. It needs an allocator of our own |
| Pages that were unused for a lap are compressed to 0.7 | 0.56 | No |

Changed pages had been the first suspect, and are 3%. Remembering evicted pages gained nothing. Compression would save about 7 µs of waits, and take 1.4 encodings and
about 2.7 decodings a request, which we put at 5 µs. The ratio is that of a Huffman code on pages like the app's.

## Cheaper runs

- **SQLite's cache** was emptied by a pass over its hash table, which stays as large as the largest load has made it. Its pages are now freed one by one, which
  needed no cache of our own. With nothing cached, SQLite also skips reading the file's change counter.
- **A row's values** are read where they lie. SQLite's interface took three or four calls for each.
- **A cached page** is two steps from its branch, not three. Most of the gain in that column is this, and fewer runs.
- **Prefetching** a page's lines, a scan's next pages and a statement's program shows nothing in the profile, and 3% ± 2 in the total. It is not settled.
- **Each loop has its own shelf of connections.** That is for edges with several loops, and was not measured.

## Huge pages

After a load, a third to a half of an edge's heap was in huge pages, since each purge of the allocator splits some, and none of its code was. A preloaded library copied the code
into huge pages, and purges were turned off for the heap. One run of 12 s for each:

| | A run that misses, µs | One that ends | All servers |
| --- | --- | --- | --- |
| Neither | 25.4 | 32.5 | |
| The code | 24.2 | 30.8 | -2.4% ± 0.5 |
| The heap | 24.4 | 31.7 | 0.0% ± 0.6 |
| Both | 23.6 | 30.2 | -3.5% ± 0.8 |

**On an AMD EPYC the code gained nothing:** -1.3%, -0.3% and +0.5% in three runs, each ± 0.6 or so. Asking the kernel to join the program's own pages worked too, with
the linker told to align them, and was taken out again: it added about 70 MB to each edge's resident size, and a guided build already packs the hot code together.

For the heap, a thread asks the kernel to join the stretches that are mostly in use. With it 80 to 90% of the heap was in huge pages, against 49%. In one run a miss took
23.6 µs against 24.5, and a whole run 30.2 against 31.0. All servers together differed by 0.0% ± 0.5. That build joined stretches that were half in use, where it is now three quarters.
The same run can't tell both changes of policy together from none: 0.96 waits a request against 0.99.

## Reading past the kernel's cache

[An earlier trial](one-read-for-a-miss.md) found nothing for `O_DIRECT`, by the cost of all servers. The first table shows 2.7 µs. But a machine with spare memory gains far more from the
kernel's cache, and reads that go past it never show that it would help. So one block in 64 is always read through it, and the rest go past it while less than a quarter of that sample is found.
A first rule went by all of the kernel's answers, with a bound of a twelfth. It made only 12% of reads direct, since one block that is found answers for several pages.

## What was not measured

- **Age.** No run of 15 minutes was made. In one of about 500,000 requests an edge, on an overloaded machine, waits fell from 1.0 a request to 0.6 as the cache settled. On real machines
  an edge's reads of the disk, a checkpoint's included, rose from 37 to 70 MB a second over 600,000 writes, and the cause was not looked for.
- **Stalls.** A burst of eviction is a quarter as long as it was, and large views are freed on a worker. Neither was timed.
- **Releases.** One connection is now opened ahead for each thread that serves the app, up to four, where there was one for all.
