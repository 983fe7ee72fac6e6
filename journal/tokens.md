# Tokens

## The problem

Every request carries a token, seven requests make one write, and the whole front door has 20 µs for
each. Edges must keep serving their databases while the catalog is out of reach, so a token can't be
looked up there. Yet revoking has to be exact, also for the past, which is read without the home.

## Checking

Tokens are EdDSA JWTs, as in libsql-server, so clients need nothing new. With 50,000 tokens
(`cargo run --release -p tidewater-gateway --example front_door`, three runs on a shared machine):

| | CPU a request |
| --- | --- |
| Check the signature every time | 43–46 µs |
| **Remember the result under the token's hash** | 0.6–0.8 µs |

Checking each time would cost three times the rest of the front door. The cache belongs to the set
of keys and is dropped with it, so retiring a key needs no invalidation. Expiry is checked on every
use. HMAC tokens would need no cache, but nothing outside the cluster could verify one without being
able to forge it.

## Scope

A database's token first held only its id, so that a name that is deleted and taken again doesn't
inherit old tokens. That would have let a tenant tell which names exist, from 403 against 404, and
make a node ask the catalog about any name. Now it holds the name too, and any other is refused
before a lookup.

Routes are admin-only unless one table says otherwise, so forgetting a new route fails safe.

## Revoking

| Option | Why not |
| --- | --- |
| Only a list of revoked tokens on every node | Grows without bound, and a cut-off node misses entries |
| Ask the catalog on each request | 60–200 ms, and edges would depend on it |
| Short lives alone | Not revocation |
| **One time for each database: refuse what was issued before it** | Chosen. It voids all of a database's tokens at once |

The time is logged at the home, which sees every request anyway, so there it is free, linearizable,
and moves with the database. The past can't rely on the home, which may be down or deleted, so the
catalog has the time too. A node trusts its copy for 2 s, counted from when it asked, and revoking
waits that long before it returns. That is a lease: exact, at one catalog read for each name in 2 s.
If the catalog can't be reached, a database's own tokens can't read its past, but an admin's can on
a node that has looked the name up before.

Two details came from thinking about clocks. `iat` has whole seconds, too coarse to tell a token
made just before a revocation from one made just after, so ours carry microseconds. And the issuing
node's clock may be 500 ms ahead of the revoking node's, so the cut-off is set that far in the
future, and the wait outlasts it.

Dates still let a token that fast clocks had dated ahead escape a revocation, and work once its date came
(`leak_token_that_is_dated_ahead_outlives_its_revocation`). So a token now names the last revocation that it follows, and each revocation's time is
above the last. The comparison stays, but no longer between two clocks. Noting each token's date instead would have cost a write for every token.
A token of 0.3.1 or earlier names none. On a cluster that was updated, `revoke --db` voids those by a second revocation, which only the nodes and the bucket keep.

## Revoking one token

Support's, an app's and an admin's tokens have no home to keep a time, and rotating the key to void
one of them voids them all. So the list that lost above came back, for these, with its two faults answered.

| Where the list lives | Against |
| --- | --- |
| The catalog, with a lease on each node | Every request would depend on the catalog. A catalog that is put back revives tokens |
| The catalog, polled | The same revival, and no revoking during an outage, which is when it is wanted |
| **Every node's disk and the bucket, merged by union** | A node that is cut off can't hear. The call says so, and names it |

A set that only grows needs no leader, and an old copy of it can do no harm. A request pays one lookup
in a hash set. An id holds its token's expiry, so an entry lapses without anyone having stored the
token, and a checksum, since with no register of tokens a mistyped id would otherwise be "revoked".
A database's time goes in the same set, which makes it survive a home and a catalog that are put back.

## A token and the past

A database's token read rows that were deleted before it was made. Comparing the moment's time with
the token's is right for a time, and wrong for a snapshot: a lake that lags commits new snapshots that
hold old states. So the state that a snapshot or record gives is compared, by LSN, with the one that
the database had when the token was made.

## An app's token

The gateway could look up each database's app and cache it, but the first request would need the
catalog. The token holds the app's id instead, and the home compares it, as it does the revocation time.

Tokens that an app's token made used to outlive its revocation, so whoever stole it could make tokens that never
expire. Each now names its maker, which costs a second lookup in the revoked set. That was not enough: a revocation
lapses after its token's expiry, and the tokens it made would then have come back. Ending them with their maker
would sign a server's users out every week, so an app's revocation never lapses instead. An admin's tokens
don't chain, because retiring the first admin token would then void every token in the cluster.

## Idempotency keys

A kept reply is a piece of the past, and any token of the database could fetch it with the key and the request.

| Option | Against |
| --- | --- |
| A space of keys for each token | A retry with a renewed token would run twice, and 0.2.0's keys belong to no token |
| Keep the token's id with the reply | Two servers that share a queue couldn't retry for each other |
| **Give the reply only to a token that may read that moment** | Chosen. A token made between two tries gets a refusal that says the request ran |

The moment was first worked out from the key's expiry, which leaks as soon as an operator shortens the life of
keys. So it now follows the reply, and only 0.2.0's keys, which all lasted a day, are dated that way. The home's clock can be behind the
one that made the token, which would have refused a token its own reply, so the later of the two times is kept.
The token is checked before the request's hash: otherwise `CONFLICT` against `FORBIDDEN` would confirm a guess
at an old request's arguments.
