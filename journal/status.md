# One verdict on health

## The problem

`status` said "All is well" with the store cut off, and with the lake 372 s behind. It asked whether
each node answered the node that was asked, and took lag from the oldest record in a buffer. Neither
sees a link between two other nodes, and a group that has no writes has no lag by that measure. The
lake's own lag was fetched by the command, printed, and left out of the verdict.

## Options

| Option | Against |
| --- | --- |
| Wait for symptoms: lag, a full buffer, a member that is behind | Up to 30 s late, and a symptom doesn't name the link. A cut between two regions has none until a request is forwarded |
| Probe all links in the background | Costs an idle cluster, and a report could be older than the cut |
| **Each node tries its links when a report is asked for** | One ping for each pair of nodes for each report. With 200 nodes that is 200 on each. It has not been measured at that size |

A node counts as up if anyone reaches it, and a failed ping between two that are up is a link. Links
are then named by region where a whole region is affected, since a cut region would otherwise give
hundreds of lines. A node that nobody reaches may be down or cut off, and the report says both.

The store is tried by reading `head`. A store that takes reads and refuses writes is found only by lag.
