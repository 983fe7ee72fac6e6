# One range of LSNs for each name

**The problem.** LSNs counted from 1 for each database, so under a reused name a plain LSN could be either database's. 0.4.1 gave ids
such as `118-db42` and refused a plain LSN that a namesake might have reached. A program that read, and then listened after the read's
position, was refused until the database had passed its namesake's end, and the advice to reload led to the same refusal. One run of the
check of promises met that 333 times. Each resumption also needed the catalog, and every node surveyed all names to get by without it.

**The choice.** A database under a reused name logs a skip past its *floor*, the highest LSN that its namesakes may have had. The skip is
in the same log entry as the creation, so no read ever shows a position below it.

| Where the floor could come from | Why not |
| --- | --- |
| The clock alone, at one LSN a microsecond | It needs no stored fact, but every reused name would start at about 3 × 10¹³. A recovery can also run two seconds ahead of that clock |
| A range of 10¹² for each holder of a name | A recovery skips a million LSNs for each idle second, which is 3 × 10¹³ for a year. Ranges that fit that leave room for 90 holders below 2⁵³ |
| The lake's last record of the namesake | A create would wait for the lake, and fail in an outage. The lake also lacks a written-off home's last records |
| **The home's reply to the delete, kept in the catalog** | Chosen. Where there was no such reply, the bound is the database's lifetime in microseconds plus an hour, as in a recovery |

Other decisions:

- The skip is an event of its own, and not a reseed. A reseed starts an epoch, ends streams, and makes restores doubt.
- It lands on `floor + last + 1`, not on `floor + 1`. If a late skip is lost with its region, the recovered database skips again, and
  `floor + 1` would then repeat the LSNs of its own lost records.
- A group logs once that no floor is due anywhere. A mark on each database would have been one step that grows with the number of
  databases, and a database that moved in meanwhile would have lacked it.
- Until an update is finalized, a plain cursor is checked against the catalog and the lake with no cache. That is 25 lines, in place of
  the survey and three caches. The price is that a region that is cut off during an update resumes only named ids.

**Record 1** is the one LSN that every holder of a name has. The first version took that cursor from anyone, and a tester showed the wrong answer:
a listener kept the rows that the earlier database's app had seeded. Giving that record the id `1-db42` would have brought named ids back for good.
So the cursor is taken only if each holder's first record had no rows, and it then doesn't matter whose it was.

**The first cursor.** npm's `eventsource` drops an id that has no data, so the first cursor now comes in an event named `start`. It is sent
only to a listener that gave no cursor, since any other has one already. Its data has `lsn` and empty `changes`, so that a parser
which ignores names sees a transaction that did nothing.
