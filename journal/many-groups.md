# Many groups, and large regions

## The problem

A loop owns whole groups, so an edge that leads two can use no more than two loops. And the two had the same followers, so two edges took
over all of a failed edge's load, however large the region. But each group had its own timers, its own calls to the lake, and its own calls from the driver.

[The full-size run](where-the-time-goes.md) showed a second problem. Finding a name cost the square of a region's size, and the catalog was asked for millions.

## How many groups

| Option | For | Against |
| --- | --- | --- |
| One for each loop | The fewest entries | When an edge fails, half of a survivor's loops get twice their load, and the others none |
| **Two for each loop, with the same followers in the opposite order** | They share their messages, and every surviving loop gains alike | Twice the entries of an idle edge |
| Each edge by its own loops | A large edge among small ones could use all of its cores | Balancing gives every edge the same load, so it would not |

The edge with the fewest loops decides for its region. From five edges on, an edge has at least two pairs, and from seven at least three, each with other followers.
We stop at eight peers, since each further one costs batching, and makes it likelier that two failures stop some group.

A region that grows is not reshuffled for its heirs' sake. An exchange of two followers would take two copies, and one alone would be undone by the rule that evens out seats.
When that rule moves a seat anyway, it now picks the leader that leans most on the giver. In the test of a region that grows from 3 edges to 12, each ends with at least four heirs.

## What a group costs

| Cost | Change |
| --- | --- |
| Each group shipped, and sent its news, by its own timer | All go by multiples of the node's clock, so they fall in one turn. A lake node gets one call for all, and the loop one piece of mail with the receipts |
| The driver asked each group every 2 s, and a release made two calls to each | One call to each edge, which makes them to its own groups. A release then takes one round trip between regions, and not two |
| The driver wrote each change of members in turn, copied the layout for each job, and shared threads with HTTP/2 | One write, one copy, and a thread of its own |
| After a backfill, each group had its own job that noted its changed rows, and each woke the driver | One write for all groups |
| An idle group logs an entry each second | **It still does,** but in the same turn as the node's other groups, so they share a message and a sync |

That entry tells every later leader to commit only later times, so that the lake may call history complete. We found no safe way to do without it. A round of
confirmations leaves nothing on a disk, so a leader with a slower clock could then date a write before a time that analysts have already read. Logging a time that is
ten seconds ahead would make a new leader wait that long, or misdate its writes.

A joined call is answered only when its slowest part is. So only shipments that wait for the lake's next commit anyway are joined, and an edge waits for its groups for a quarter
of the usual time. The caller then calls the rest one by one, as it does before cluster version 4.

On one loop, with the real app at 2,000 writes a second, eight groups for an edge cost 205 µs a request and two cost 200. That is one run of 32 turns each, on a busy machine,
and its error is about 3 µs. We did not measure what each of the changes above gains by itself.

## Finding a name

| Option | Against |
| --- | --- |
| Every edge downloads its region's names | 300,000 names for each of 48 edges, from the loops, at every start. App servers would still know nothing |
| App servers download a table of leaders | A token for one database must not list the others |
| **A hash of the name picks one edge, its keeper** | New databases are dealt by chance and not in turn, so it is used only from six edges on |

A new database goes to a group that its keeper leads. So a client that knows nothing reaches the leader at once, and any other edge needs one question. A database that has moved, or that
is older than this, costs one question to every edge, once, and its keeper then remembers.

### Why the catalog was asked

We first suspected questions that timed out, and then groups that seemed lost. The run's metrics ruled out both. **Every edge had looked up about as many names in the catalog,** in
regions that failed and in those that didn't: 42,000 on average in the largest, and 60,000 in the smallest, of 18 million in all. Those names can't have been their own regions'.

A client avoids an edge for a second after a 503, and any edge passes on a full leader's 503. So one full leader soon makes a client avoid its whole region, and it then
picked a random edge of the whole cluster. That edge asked its neighbours, then the catalog, and sent the request back across an ocean. This is inferred from those counts and the
code, as the run did not log where requests went. A first try now stays in its region while any edge there answers.
At [a tenth of the peak](peak-again.md#a-tenth-of-the-peak), the catalog was then asked for 2,000 names.

## Creates

A batch's groups answer one by one, and each answer could become its own write to the catalog. With hundreds of groups in a region, that is most of the catalog's writes. A node now has one such
write out at a time, for all of its batches. The range of ids for each group's unfinished creates, the catalog's date on a create, and the listing of a small region are
from [earlier work](set-aside/forty-regions.md#what-grew-creates), which has their figures.

**That did not make creates faster where we could measure it.** 24 clients made 120,000 databases in three regions of seven edges, on a machine with a load of 130.

| Runs in order | Before | After |
| --- | --- | --- |
| Time, s | 9.0, 7.9 | 9.4, 9.2 |
| Groups in a region | 14 | 42 |
| The catalog's leader, CPU seconds | 6.2, 5.5 | 6.2, 6.1 |

So the catalog now bears three times the groups for the same cost, which is still 50 µs a name. A profile of the old build is flat: over half is the worker that inserts the rows and their
four indexes, and the rest is the loop, which reads them back and marks them live. A real gain needs a catalog that writes each name once, or several catalogs.
