# One region on real machines

## The questions

On one machine the three edges share a disk that serves 15,000 to 45,000 reads a second, and a fault of one process leaves its cores
and its share of that disk to the others. So that machine can't answer these:

1. How much of the real app do three 8-core edges carry, each with its own disk? That sizes the run of the whole peak.
2. Do the slowest requests stay within their targets there, when an edge is killed, returns, is rebuilt, restarts or loses packets?

The smallest cluster that answers them has the three edges, one 4-core machine for the lake and the store, and one 8-core generator.
