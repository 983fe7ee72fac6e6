# Tokens at the home

**Problem.** A database's token took a read of the catalog for its id, one for its app and one for the time, and then waited for its audit
entry to reach the catalog. So a sign-in crossed the world several times, and failed in a region that was cut off, or anywhere once two
of the catalog's machines were down. The clock was the catalog's only because one clock had to date both tokens and revocations.

**Design.** A database already had a cut-off, in its home's log, in the catalog, on every node and in the bucket. A token now carries the
cut-off that stood when it was made, in `follows`, and is void once the cut-off is higher. A revocation raises it above the home's, the
catalog's and the node's own. Making a token is then a confirmed read at the home, and writes only its audit entry. That is recorded once,
before the reply leaves, since a token that nobody was given has no effect.

| Option, judged on paper | Why not |
| --- | --- |
| Date tokens by the home's clock | A move or a failover changes the clock |
| Log each token at the home | A write for each sign-in, and a home that is put back forgets the latest |
| A counter beside the cut-off | Moves, recoveries, reseeds and four stored formats would each have to carry it. They carry the cut-off already |

The cut-off is still at least the catalog's time, since a token of 0.3.1 goes by its date.

**A home that has lost its cut-off**, in a reseed or a recovery, would give out tokens that every node refuses. So the node that signs takes the
higher of the home's and its own.

**What it costs.** A revocation first asks the home, and writes to the catalog before it tells the nodes, so it is slower to start while either
is down. A token for a database whose home is down waits 2 s before the catalog is asked. Time still decides in one case: a revocation
finds an earlier one's cut-off at neither the home, the catalog nor its own node, and the catalog's clock has gone back since.
