# Round trips in a release

## The problem

Publishing took 2.8 s in the full-size run, with 179 groups and 60 to 200 ms between regions, against
a target of 2 s. The first guess was one slow group, and the second was 178 first dials with TLS.
Counting what happens in sequence showed enough without either. A call to the catalog is two round
trips: one to its leader, and one from there to another region.

| `tidewater schema publish`, for version N | Before | Now |
| --- | --- | --- |
| Find out what the app has | 5 or 6: the versions, the layout, and a survey of every group | 2: the versions |
| Check each earlier file | 2 each, and a trip from the client | None: the command compares the texts |
| Read the app again | 2 | None: the node has just cached it |
| Write the version | 2 | 2 |
| Log it in every group | 1 | 1 |
| First dials: TCP, TLS and the greeting | 3 | 1 at most: they start with the write |

The write takes a version only if it is the next, so skipping the read can't give a wrong result. If
the guess fails in any way, the node reads the catalog and starts again, so errors are the same too.

Handing the call to the catalog's leader would save about one more, as it has every connection open
and knows every leader. It would also need a second path for when that node goes silent. Not built.

## Figures

`tidewater dev --regions 40 --latency 60-200`: 120 groups on one heavily loaded machine. The command
published versions 1 to 10 in turn, each through another edge. Old and new ran alternately, three
times each, and runs differed by 0.02 s at most.

| Version | 1 | 2 | 5 | 10 |
| --- | --- | --- | --- | --- |
| Before, seconds | 1.07 | 1.82 | 2.44 | 3.06 |
| Now | 1.08 | 0.79 | 0.73 | 0.63 |

Injected latency doesn't delay a handshake, and `dev` has no TLS, so the gain from dialling early is
counted and not measured. The run across machines was not repeated.
