# The catalog, and the route to a home

## The problem

The catalog's group spans regions, so each read or write of it costs two slow round trips: one to
its leader and one from there to a majority, 120 to 400 ms in all. Yet every request starts with a
name, a region must serve without the catalog, and a benchmark makes 100,000 databases before it
sends a byte.

## Finding a name

| Option | For | Against |
| --- | --- | --- |
| Ask the catalog, and cache | One source | A restarted node in a cut-off region can serve nothing. Every cold request crosses an ocean |
| Copy the catalog to every edge | No misses | 2 million rows on each of 120 nodes, and a second replication protocol |
| Save the cache to disk | Survives a restart | Misses whatever this node was never asked for |
| Hash the name to a group | No lookup | Moves and balancing break it |
| **Ask this node, then its region, then the catalog** | The groups already know their names | A miss is a message to each edge of the region |

Misses are batched, so the last cost is paid for up to 1,000 names at once. No cache is ever
invalidated. That is safe because the catalog frees a name only after the home has logged the
delete: a home that still answers for a cached id is the name's only meaning. When a home says
"not found", the router asks the catalog, and if it can't, it answers `UNAVAILABLE`, because the
name may have been taken again elsewhere.

## Finding a leader

A timeout can't tell a cut-off leader from a 30 s statement. The network can: it knows how long a
peer has left anything unanswered. A call that is out checks that every 100 ms, and is abandoned only
when its leader is silent and another member says that it leads. Only a node's word about itself
counts, since followers go on naming a dead leader until their own timers fire.

If no known member answers, every edge is asked, at most once in 2 s for each group. The same rule
finds the catalog after an evacuation has replaced all the members in the configuration file, so its
address is stored nowhere.

An abandoned call is sent again if it has an idempotency key or is plainly a read, judged by each
statement's first word. `WITH` counts as a write. Once one attempt is in doubt, a later refusal is
reported as `OUTCOME_UNKNOWN`, because "not applied" would no longer be known.

## Who finishes a dead caller's work

A lease row in the catalog would be a cross-region write every second or so, for ever. The catalog's
group already elects a leader, and that node has the cheapest reads of it, so it is the driver. Its
writes name the state that they build on, so two drivers at once are harmless.

## Creating

The first plan gave up on a create whose group had closed meanwhile. That needs a delete to bar a
late create, and the delete can race with a create that succeeded, was written to, and was
acknowledged. So a create is never given up: the transaction that takes the name also picks a group
that is open in the catalog, and a group is closed in its own log only when its creates are done.
The price is that a create in a cut-off region holds its name until the region is back.

## Figures

Release build, three regions of three edges, 60 to 200 ms, data on tmpfs, on a 32-core machine that
other work kept at a load near 50. Each call was timed by a client over HTTP.

| What | Time |
| --- | --- |
| One create, from each region to each | 0.13 to 0.53 s |
| 100,000 creates in one request | 23 s |
| A publish, with no databases and with 100,000 | 0.45 to 0.85 s, both |
| From pausing a leader to the next acknowledged write, four times, with no other traffic | 0.46 to 0.48 s |
| The same after killing it | 0.45 to 0.46 s |
