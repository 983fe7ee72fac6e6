# Checking the promises against what clients saw

Testers who wrote none of the code recorded clients' requests while nodes were killed, paused, cut off and put back, and checked
each record against the promises, with the checker unchanged. All runs used unoptimised builds on one busy machine.

| Code | Seed | Requests | Faults | Broken |
| --- | --- | --- | --- | --- |
| 0.3.0 | 3801 | 110,003 | 202 | C6: a copy of the present lacked an acknowledged write. Since fixed |
| After most of the fixes, every phase | 90613 | 776,862 | 184 | P8, only under a bulk load, with a lag of 74 s. Since fixed |
| After that fix, by its author: `buffers` and `bulk-load` | 41 | 161,416 | 5 | None. The longest lag was 15 s |
| The same phases later, while another test's two lake nodes and three busy loops shared the lake's one core | 42 | 168,224 | 5 | P8, with a lag of 48 s. See [the bug](bug-bulk-load-outruns-the-lake.md) |
| The same, without that test | 42 | 142,057 | 5 | None. The longest lag was 15 s |

A further run after the fixes, with spare edges and a short retention (seed 90614), broke nothing. The fixes to vouching for a
restarted group, and to the lease of a large write, came after these runs.
