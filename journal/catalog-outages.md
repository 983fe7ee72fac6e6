# When the catalog or a region is away

**Problem.** Cases on outages showed that two machines stopped creates, tokens and reads of the past in every region, while the alerting
gauges read zero. One dead region failed every release, and made healthy regions' creates wait 5 to 10 s.

| Question | Chosen | Passed over, on paper |
| --- | --- | --- |
| How many voters | Five, unless they would share a host or depend on one region where three don't | Always five. With one large region and two of a single edge, the large one would hold a majority |
| How a new cluster gets them | It is founded with five. Older ones grow | Always growing from three. On the way, one region holds two voters of four |
| Which releases wait for every group | Those that change the lock or retire a version, or ask again for such a change that some group may lack | Any that follows an unfinished lock, which would let one lock fail all later releases |
| What a group that is behind tells a new client | `UNAVAILABLE`, once the router has seen the version in the catalog | Its own `NOT_FOUND`, which is false and which clients don't retry |
| What a batch of creates shares | Only the catalog's transaction | A queue for each region, in which one dead group would still hold up the rest |
| Who knows a name's past without the catalog | The lake, by one scan of its databases' positions for all who wait, which is then cached | An index of names in the lake, which is a new stored format for a rare outage |
| Who counts what is down | The driver, or while the catalog is away, its voters and the lake nodes | Every node, which is 150 surveys of the cluster every few seconds |
| Retention beside a silent node | It still waits, and `status` and a gauge say so | Going on. That node's file may have a longer retention |

**What it costs.** With five regions or more, a commit in the catalog waits for the second nearest of the other voters, where it waited for
the nearest. Each release waits 5 s for a group that is down. Without the catalog, a node's reads of the past wait a second for it once in
every five, and the first read of a name scans every database's position. That scan has not been timed on a large lake. A database's own
token reads the past only while the home or the catalog answers, since only those two are sure to have every revocation.
