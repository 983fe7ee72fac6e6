# The peak on real machines

## The questions

One machine holds 40 regions as processes, but its 32 cores carry only about a hundredth of the peak. So it can't answer these:

1. Do the one committer, the catalog and the store keep up with the real app's peak in 40 regions, through a release every 18 s?
2. Do the slowest requests stay within their targets there, through an evacuation, restarts in turn and two power cuts?

By [the run of one region](one-region.md), the whole peak needs about 2,200 cores with its generators, and no more than 2,048 can be had.
The first run is of a tenth, on 328 cores, which is the smallest cluster that gives 40 regions' edges two cores each. What it shows is mended
before a larger share is run.

## A tenth

`scripts/hosts.py` ran `f0282daa` with `--percent 10 --rows 60`, in an optimised build with frame pointers: 200,000 databases and 30,000 writes a
second. There were 122 edges on 33 hosts, three lake nodes, one store and five hosts of generators. The network added 2 ms to a round trip.

**The run failed, as the store's 25 GB were full after ten minutes.** We had expected 9 GB. That guess left out that tables' replaced files stay for
15 minutes whatever `grace_seconds` says. Fresh files outstayed their grace too. Only 5 of 41 generators gave a result, and the lake was not audited.

- The lake did not resume in the 16 minutes after the store had room again. Each lake node kept one core busy.
- A release that retires a dropped column stalled the largest region for most of a minute, with a p99 of over 9 s. Such releases
  [now take the shortcut](releases-under-load.md). Other releases doubled or tripled the p99 for a second or two.
- Those five generators had no failed request or wrong answer. Their writes' p99 was 67 ms at the median one, and 104 at the worst.
- An evacuation moved 5,790 homes in 19 s. A query across all workspaces gave the same answer 766 s later.
- The edges used 82 cores, the lake 4 and the generators 20. The two power cuts fell while the store was full, so they say nothing of lag.

The likely cause of the lake's hang is that it looks up records that edges ship again without any limit, on the threads that answer calls. It was not
reproduced. Fresh files stay because a long listing of replaced objects falls due with its latest member. `41842aef` and `e1e23035`, on the branch
`full-store`, address those two. They have not had a whole run of the tests, and are not in 0.4.0.

## Three tenths

`1a0c7105` ran with `--percent 30 --rows 30` on 706 cores: 65 hosts of edges, 6 lake nodes, 7 stores and 16 hosts of generators. The hosts' processors
were of mixed kinds. The edge and the committer were killed, and did not lose power. [The manual](../docs/performance.md#across-machines) has the figures.

- **The committer and the store held.** The lake used 9 cores, the stores 1.4, the edges 188 and the generators 70. Lag missed its p99 of 5 s, and never reached 30.
- **Some regions did not.** Ten of 48 generators logged failed requests, one from the start and most in the last third. The cause is not known.
  One host's free disk fell to 0.5 GB, where edges refuse writes, and edges judged themselves slower than their peers nine times.
- A fifth of the generators' seconds outside the faults had a p99 over 100 ms. The usual second's was 52 ms.
- Publishing took 4.9 s at the median. A query across all workspaces gave the same answer 767 s later.
- The machines were given back four minutes after the run's planned end. Two generators had not finished by then, so the lake's audit never ran.
