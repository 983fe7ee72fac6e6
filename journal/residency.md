# Residency, and an app's managing token

## The problem

Evacuating eu-west sent its databases to sa-east and ap-south, though eu-north was open. Declaring one European edge dead
put its rows on three American disks, since a region that is short of edges borrows from the nearest, and `status` said that
all was well.

## One rule

A database is bound by its home's region, and every group belongs to one region. So `Jurisdictions::allow(home, to)` is the
whole rule. Placement asks it for each seat, and moves, forks, evacuations, write-offs and reseeds ask it for each target.
A label on each database would let one leave again after moving in, but groups hold thousands of databases, so each
label would need its own groups.

Where it conflicts with spanning, residency wins: a copy abroad can't be taken back, and `status` reports a group that
doesn't span. A group never shrinks to get inside, as that would trade durability for it silently.

## The catalog holds the setting

`spanning_regions` is merged from all nodes' files, but only on the driver and the lake nodes. Any edge takes a move, so
one with an old file would have let a database out. The driver therefore writes the merged setting into the catalog, and
decisions read it with the layout, in the same request. While files differ, each of a name's lists binds, since their union
would be looser than either. A reseed goes by the files instead, as its catalog may be an old copy.

A group's row also names the edges that have yet to leave it. Without that, a group would look clean, and take new
databases, from the moment that its change of members was planned.

## The simulation

`Placement` already did no I/O, so the simulation now runs it over real edges. Its driver replaces an edge that misses one
survey, and the region outside is the nearest. The driver's own rounds and the catalog's SQL are still not simulated.

## The managing token

- To it, another app's database is one that never existed. Each handler puts the app into its own lookup. One check at the
  door would be shorter, but a name can pass to another app between that check and the call.
- There is no list of tokens, and a revocation must work without the catalog. So the id of a token that an app's token makes
  holds that app. An id with another app in it is no token's id, so this needs no secret. We rejected a revocation that voids
  a token only if the revoker made it: it can't tell its caller that it did nothing. The id holds the app and not the making
  token, because servers' tokens are replaced weekly, and phones' tokens outlive them.
- Names are one namespace, so a create still shows that a guessed name is taken.
- Listing by app walked every name. Among a million databases on a busy machine, listing an app of ten took 360 to 540 ms, and
  takes 2 to 5 ms with an index on app and name. A page of the large app takes about 6 ms either way.
