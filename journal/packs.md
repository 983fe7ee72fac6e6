# Packs: checkpoints that cost what changed

Slots have since [lost their zeros, and chains are shorter](cold-pages.md).

## The problem

At 13,000 writes a second over 100,000 databases, 0.2.0's p99 was 48 to 74 ms on a disk and 8 to 20 ms with
the same folders in memory. [A file for each database](page-store.md) meant an open, several reads and writes
and a close for each one that had changed, on all three members, and about 300 `syncfs` calls for each
checkpoint. The serving thread also encoded, cloned and freed things that grow with the number of databases.

By Zipf's law, a checkpoint there touches about two thirds of a node's databases, and half of those have one or
two writes. So the cost to beat is the cost for each database, and not for each byte.

## Layouts on paper

| Layout | A follower's work for a database that changed | Catch |
| --- | --- | --- |
| A file each, mended | As before | Somebody has to sync thousands of files |
| Small databases packed, large ones in files | Little, for the small | Two formats for ever, each with its repair, and a database of a few MB still needs its own sync |
| Pages appended, with a page table on disk | Read the table and each page, write both | Followers read cold pages |
| An LSM store | None at first | Rewrites every page several times, and has its own threads, so the simulation can't run it |
| **Blocks of 64 pages, each an image and a chain of edits** | Append the edits. Read nothing | A cold read follows up to six links. 48 bytes of memory for each block |

The first (`a657edc`) and the last (`c82cbda`) were built. Both have the ledger, and both free large things
off the serving thread.

## Measured

`tidewater bench --rate 13000 --seconds 70 --seed 1` on an otherwise idle 32-core virtual machine, whose host
has other tenants. Nine edges share one virtual disk. The two builds ran alternately, so the rows are in no
order of time.

| Storage | Ack p99, ms | Worst second's | Writes a core-second | Loading, s | The whole run, s |
| --- | --- | --- | --- | --- | --- |
| Files, each synced alone | 88 | 344 | 1,338 | 74 | Over 260 |
| Files, with `syncfs` put back | 26, 80 | 112, 520 | 1,481, 1,412 | 55, 47 | 249, 239 |
| **Packs** | 71, 59, 36 | 307, 194, 235 | 1,442, 1,431, 1,502 | 39, 54, 53 | 149, 173, 163 |

The p99 doesn't tell packs from files with `syncfs`: both vary threefold, and **neither is near 10 ms**. Packs
are kept because they need no `syncfs`, were better in every column than files without it, and make the rest
simpler. The whole run includes loading, the lake's compaction, the audit and deleting the folders.

Then one region, `--regions 1 --databases 33000 --rate 4333 --seconds 100`, on 8 cores that its edges shared with the
lake, the load generator and some probes. The rows are in the order run. The newer build also has several serving threads.

| Build | Ack p99, ms | Worst second's | Turns over 15 ms late or long | Log syncs over 15 ms | Checkpoint threads' CPU, s | Written, GB |
| --- | --- | --- | --- | --- | --- | --- |
| Packs | 12 | 28 | 2 | 2 | 3.4 | 3.1 |
| 0.2.0 | 49 | 117 | 79 | 4 | 10.3 | 5.9 |
| Packs | 25 | 168 | 7 | 0 | 3.4 | 3.1 |
| 0.2.0 | 610 | 762 | 1,542 | 6 | 11.4 | 5.3 |

So checkpoints take a third of the CPU, which is now 1% of an edge's, and late turns have nearly gone. What is left
there is not the disk: the third row had no slow sync, and sampling found no serving thread waiting for it. That machine
was short of cores. The pauses of the nine edges above were not traced.

Packs, on a busy machine with the folder in memory and without full optimisation
(`--example many_databases`): a new process serves 100,000 databases after 0.57 s, at 343 bytes of memory
each. 0.2.0's figures were 0.51 s and 296 bytes.

## Choices within packs

- **Two kinds of pack.** With images and links mixed, freeing a block would need its chain read to know which
  packs it lay in. Apart, a pack of images has an exact count, and the emptiest goes first, so a terabyte that
  never changes is never moved. Packs of links go oldest first, which needs only where each chain begins.
- **Merging before folding.** A 10 GB database under random writes gets one small edit in each of very many
  blocks. Folding each seventh would write 64 KiB for about 1 KB of edits. So a long chain is merged into one
  link, and only a heavy one is folded.
- **A mask of edited pages** in each block's head costs 8 bytes. Other pages are read with one system call,
  and a damaged link can't take them with it.
- **Images keep 0.2.0's slots,** with a checksum for each page. One checksum for a block would lose it when each
  member has a different page of it damaged. It also means that an old file *is* a run of images. So the
  migration is the cleaner, a start waits for none of it, and a kill in the middle is a kill in a checkpoint.
  That kept branches in serving code, so such files are [now converted at the start](encodings.md#old-data).
- **An edit is skipped if its page is sound and as new.** That one rule covers a lent page that is ahead, an old
  file that is ahead of its checkpoint, and a view that loads while a checkpoint writes. It replaced the rule
  that a replica must *settle* before it checkpoints, scrubs or lends.
- **Random ids for packs and ledgers.** With a counter, a crash could give one name to two files, and a replay
  makes them nearly the same. An old one put back would then pass its checksums.
- **A small group rests between scrubs.** It used to be read whole every second.

## The state

| Option | Catch |
| --- | --- |
| A map that is copied on write, encoded whole off the core | 7 MB for one write, and the serving thread copies nodes |
| A set of changed keys, read when a checkpoint begins | That turn grows with the databases that changed |
| A second state on the checkpoint's thread | Twice the memory |
| **Each change is encoded as it is made, and the checkpoint keeps the last** | About 70 bytes for each write until then |

A ledger is renewed from memory, 2,048 databases in a turn, and never by reading the old one. So the same code
compacts it, replaces a damaged one, recovers from a failed checkpoint and migrates an old state.

## The other suspects

| Suspect | Now |
| --- | --- |
| `syncfs` | Gone. A pack is synced after each MiB |
| Backlogs cloned and dropped | Handed over as one pointer, and freed on another thread |
| A trimmed log freed in one turn | 2,048 entries a heartbeat |
| Access times, and a silent blocking read | `O_NOATIME`. The fall back stays, with a warning: a slow request fills no cache, so refusing would slow every miss for ever |
| A lane scanned for each moving database | Each record names its database's record before |
| A large shipment encoded under a lock | Encoded first |

None of these was timed alone. What still grows on a serving thread: a new leader looks through its databases for
sealed ones, a trial of a migration samples them, the leader's table of views doubles, and while the lake is away
a checkpoint clones the records that it is about to spool.

## What the simulation found

Checkpoints were paced by files, so one large file went at once. Paced by bytes, a checkpoint waited for more to be
applied, while a large upgrade waited for the checkpoint, and only time moved either. The upgrade now hurries it.

## What is worse

- Disk: up to 1.8 times the data. A small database no longer rounds up to 4 KiB and an inode.
- Memory grows with data, by 0.07%: 7.5 MB for a 10 GB database.
- A damaged link loses the checksums of the pages that the chain edits. If two members lose the same one, and the
  third is far behind, and the block has changed since, nothing vouches for those pages.
