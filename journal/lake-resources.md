# Making a lake node's resources level off

## The problem

In a soak, lake nodes grew to 2.5 GiB for a few megabytes of live rows, and the store's objects kept rising.

## Memory

Every cache but two had a limit in bytes, and that was the trouble: a limit is reached in the end. Nearly
every file that a query opens is replaced within a minute, and the cache kept its footer and contents.

| Option | Verdict |
| --- | --- |
| A smaller cache | Analysts need the large one |
| Evict what a manifest says was replaced | Every node would have to follow every shard's manifests |
| One idle time for all | Either keeps dead files or drops a base between two queries |
| **Idle for as long as the object had lived** | Chosen. Its name has its time of birth. Dead bytes stay about as few as live ones |

The cache now holds 60 to 90 MB in the soak. Copies of past databases leave after three idle minutes,
and hold 3 to 5 MB. Releases were bounded by count, and are now bounded by bytes and share their versions.
Open files and picked rows were undercounted, as for a small file the bookkeeping outweighs the contents.

## Objects

[The manifest now lists replaced files](retention.md#deleting), so they go on time whoever is killed. Old
indexes of apps waited six hours too, and now wait ten minutes.

## Soaks

`tidewater-faults run` on nine edges and two lake nodes, with a retention of two minutes and a release
every six seconds, on a machine at one to four times its cores. Every promise held in each. A cell is the
MiB of both lake nodes together, then the objects in the store.

| Around minute | Before, no kills | An hour, no kills | An hour, every fault | Last code, no kills |
| --- | --- | --- | --- | --- |
| 5 | 1,093; 2,650 | 923; 6,438 | 703; 6,120 | 497; 3,147 |
| 15 | 2,291; 4,715 | 1,052; 10,740 | 695; 10,577 | 503; 4,582 |
| 25 | | 1,115; 10,950 | 762; 10,049 | 538; 4,979 |
| 33 | | 1,176; 10,833 | 1,067; 9,791 | 591; 5,256 |
| 45 | | 1,210; 10,878 | 810; 10,505 | |
| 58 | | 1,314; 11,209 | 943; 10,353 | |
| Acknowledged writes | 192,366 | 718,988 | 755,958 | 452,032 |

"No kills" spares edges and lake nodes, since a restart would hide a leak. The run with every fault had 56
kills of a lake node and 14 of everything, and its objects were level from minute 15, when the grace of the
first files ended.

The hours were level at twice the objects that there had been before, which we hadn't expected. We had made
expiry cut runs in two, and under this retention it did so every few seconds, each time leaving files to wait
15 minutes. It no longer cuts short runs. Looking at those files also showed that
[bases kept every dropped column](retention.md#dropped-columns). The last column has both fixes, and later
changes to queries and the engine's pool besides. It ran for only 35 minutes.

Memory was not quite flat: a node gained about 3 MiB a minute over the hour's last 45, and 2 on the last code.

## The last slope

We guessed that a node held all of an app's versions. It did, but those came to under 4 MiB in 45 minutes.
jemalloc's heap profiles, sampled every 128 KiB, showed one thing that kept growing: **idle SQLite connections**.
Each version whose past is read has its own, at over 100 KiB each, and they stayed until the pool had 64 MiB.
Everything else was level by minute 20, once the manifests' lists of replaced files were.

A lake node now closes those that go unused for a minute, and drops releases likewise. Releases pack their
retired versions, as edges do, which matters for a large schema. We also found that idle copies left only when
another was built, and gave an idle time to two caches that were bounded only by count: views, and Iceberg's indexes.

Both runs were `--faults calm`, side by side, on a build with little optimisation, at a load of 10 to 100 on 32
cores. A cell is both nodes together, in MiB, as a mean over five minutes.

| From minute | 5 | 10 | 20 | 30 | 40 |
| --- | --- | --- | --- | --- | --- |
| Connections, before | 19 | 33 | 57 | 82 | 99 |
| Connections, after | 9 | 6 | 4 | 6 | 6 |
| Resident, before | 787 | 883 | 869 | 891 | 900 |
| Resident, after | 772 | 856 | 774 | 867 | 917 |

So the slope was 1.2 MiB a minute for each node, and is gone. That is half of what the earlier soaks showed, and we
can't account for the rest. Resident memory swings by more than that with the traffic, as it is mostly cached files,
copies of the 6 MiB database, and freed pages that the allocator keeps for a minute. Those last two rows prove little.
The second run went on, with 822 at minute 45 and 869 at its end, at minute 50. Every promise held in it.

What still grows for ever is small: about 100 bytes for each database that a shard has had, an app's index,
and its packed versions while its past is being read.

## What the logs say

An hour of 200 versions had left 14 lines with "error" in them, which were lost unread. We ran it again, with 200
versions in 25 minutes, and read every line there and in the soaks. There were two such kinds, both harmless.

| Line | Cause | Now |
| --- | --- | --- |
| `the lake could not commit`, with the store's 412 | Both nodes race to make a new lake, or to take over | Told as news, in a few words |
| `a spread query failed` | Compaction replaced its files, and it ran again. Three times in that run | Only counted |

With nodes paused, the other lines were timeouts across a pause, and jobs whose files another node had replaced.
