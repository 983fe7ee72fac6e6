# Measuring outages on the real app

## The problem

Every figure about a failure came from three small tables, with no TLS, tokens or keys, and with clients behind an ideal balancer. No scenario
outlasted the leader's log or emptied a disk, so copies were never timed. On real machines each rate needed a load of its own, and the steps
were in nobody's script.

## Choices

| Question | Choice | Why not the other way |
| --- | --- | --- |
| What a client does when an edge fails | What the npm package does, with its times: it repeats, shuns, pings and dials in the background. Outside a scenario it still repeats nothing | Repeats in the main benchmark would hide failures that must spoil a run. Node itself would need a core for every few thousand requests a second |
| Releases during a scenario | None, unless `--release-every` asks | The worst second would be the release's as often as the failure's |
| An absence that outruns the log | After `--absence`, one row is overwritten until both survivors have dropped log that the edge lacks | At 500 writes a second that takes a quarter of an hour. A setting for a smaller log would be the benchmark's alone. The filler's last few hundred MB are replayed more cheaply than real writes would be |
| What is recorded | A histogram for each second of the wall clock and each edge's databases, printed as soon as that second's requests have ended | A sample for each request takes gigabytes in ten minutes, and is lost if the generator is |
| Several runs on one load | `--loaded` reads each changed row from its home, checks that it is a revision that the seed allows, and goes on from there | A file of state would be stale after any run that was cut short. The price is that a write lost between two runs shows only in the lake's audit |
| Reaching the machines | `scripts/hosts.py` acts only where it runs | Every site has its own way to run a command on many hosts |

## What it can't tell

A database counts as its first leader's throughout. An edge's state is polled, so a silent one is seen to be down up to 2 s late, and each change's
figures begin that much earlier. With `--url`, a read of the past may show any revision from within 0.1 s of its moment, since the
generator's clock is not the cluster's.
