# Comparing variants within one run

## The problem

One build's cost of a request drifts by about a fifth between runs on a shared machine, and most single changes gain less than that.
An optimised build took 8 to 11 minutes, and a run gave one figure for all servers, with no word of which thread had spent it.

## Choices

| Question | Choice | Why not the other way |
| --- | --- | --- |
| How variants alternate | Their clusters stay up side by side on the same cores, and take turns of 500 ms | Switches inside the servers would need code for each comparison, and can't compare builds |
| The order | Drawn anew in each round | In a fixed order, whatever recurs each second keeps falling on one variant |
| How CPU is read | Each thread's `schedstat`, which is in nanoseconds | A process's total is in hundredths of a second, which is 1 to 2% of a turn |
| The end of a turn | No request falls due in its last 40 ms | Its last replies would be charged to the next |
| The error | That of a ratio of means, with the two turns of a round paired | Unpaired, the drift that the method removes would count as noise |
| Work that a cluster puts off | Printed apart, as its cost between turns | Charging it all would count the idle cost twice. Pausing the cluster would cause elections |

The error covers the turns only. Two clusters of one build may also differ for a whole run, as in where their leaders are. That was not measured.
No release is shipped, and a checkpoint may fall outside its cluster's turns, so a figure to publish comes from a plain run.

## The first comparison

It had 500 databases of 400 rows, eight turns of each kind of client on one cluster at 2,000 writes a second, and 12 cores for the servers. Builds kept
the machine's other cores and its disk busy. The build was [that of the run at full size](where-the-time-goes.md). No answer was wrong.

| Clients | The servers' µs a request | Against the first | On the loops | On tokio | The generator's µs |
| --- | --- | --- | --- | --- | --- |
| `http2` | 355 | | 158 | 172 | 135 |
| `fetch` | 214 | -39.8% ± 0.7 | 184 | 3 | 110 |
| `direct` | 206 | -42.1% ± 0.8 | 175 | 3 | 83 |

So four seconds of each show a difference of 2%. At 5,000 writes a second all three loops were full, and served about 4,300. A variant that falls behind
answers in the next one's turn, so the run says when its figures are spoilt. That run's setup took 22 s, of which 16 were the app's 78 versions.

## What is missed

- **The generator is not cheap enough.** 20,000 writes a second from four cores need under 30 µs a request. In a profile over HTTP/2, on an overloaded
  machine, parsing JSON was about a third, and making the expected rows under a tenth. Binary rows remove the first. The direct path has no profile yet.
  The likely rest is a timer, a wake-up and a send for each request, which the open loop needs if it isn't to send in bunches.
- **A `quick` build was not timed after a change to the edge alone,** as the machine was never quiet. After changes to `model`, `net`, `schema`, the edge and the
  gateway, it took 48 CPU-minutes, and 17 minutes at a load of 120 on 32 cores. The analytics crate was the longest part, although it isn't optimised. It and
  the last crate are compiled mostly on one thread, and the last alone took 1 min 45 s at that load.
