# Reading the code against what it relies on

Two independent reviews of the finished code. The first tried each suspicion as a client on a running
cluster: at the home, in the past, across databases, and on a stock SQLite. The second read Hrana, S3
and Raft with their texts open, where the first had gone by memory and found nothing.

## What was compared

| Ours | Against | How | Outcome |
| --- | --- | --- | --- |
| Capture, guard, VFS | SQLite's pre-update hook, authorizer, virtual table savepoints and VFS methods | Read. 54 scripts, each read at the home and in the past | Only added defaults differed |
| Shared connections | What a connection remembers | Two tenants with FTS4, FTS5 and R*Tree, 15 probes | No row crossed. One counter did |
| Schema versions | SQLite on the version's own schema | 12 scenarios | Most of the faults below |
| Hrana over HTTP | The HTTP half of `HRANA_3_SPEC.md` in libSQL | About 20 requests | Batons could be replayed |
| Hrana over a WebSocket | `HRANA_1_SPEC.md`, `HRANA_3_SPEC.md`, which includes version 2, and libSQL's own close codes | Read, then tried frame by frame | Ids in use, and close codes |
| Go's client | `libsql-client-go` at `85af5b9` | Read. Its own 26 tests, and a probe of values and lost transactions | Its tests pass. The probe found a dead connection |
| The store, its client and `head` | S3's reference for `PutObject`, as its SDKs quote it, and the source of `object_store` 0.13.2 | Read. No real S3 could be reached | The probe could refuse S3. Three smaller faults |
| Raft | The dissertation's sections on members, pre-vote and reads, and its errata. Votes and commits in `raft.tla`. `Step` in etcd's `raft.go` | Read, rule by rule | No fault. See below |
| `cluster.toml`, and SQL piped to `tidewater sql` | 29 and 23 variants of one file each, as editors save them, and eight spellings of a size | Run | Three silent misreads |
| Iceberg | The required fields and ids of format 2, from memory | Read only | Nothing found |
| Postgres | How `psql` behaves against PostgreSQL | 15 connections | Three differences fixed |
| URLs, headers, codes, fields, flags | The intended interface | About 90 calls, and each command's help | All as intended |

## Fixed

| Fault | Kind | Fix |
| --- | --- | --- |
| An old client's `REPLACE` reset hidden columns if it met the old row on a second key. `id = NULL` with a unique email is enough | Loss | Every key that the statement gives is tried |
| The same, and no conversion, inside a database's own trigger | Loss | A lens rewrites own triggers and views as it loads them. Their stored text stays as typed |
| A baton sent twice within a transaction ran its statement twice, and both were committed | Wrong data | The transaction's id changes with each request |
| After a retype, `'12'` was stored as 12 and `WHERE c = '12'` found nothing, for ever | Wrong answer | See below |
| `STRICT` took any value in a retyped column | Wrong data | Each lens has triggers that check its writer's type |
| `ADD COLUMN c DEFAULT key`, or a nested cast, read as NULL in the past. In an app, the first failed every upgrade | Wrong answer | SQLite is asked what old rows show, on a scratch table |
| A retyped column stored -0.0 as 0 | Wrong type | `atan2` tells it apart |
| Across databases, `COLLATE` was ignored, and an integer past 2^53 was rounded to meet a real | Wrong answer | Both sides become keys. `min` and `max` under a collation are refused |
| Across databases, `count(DISTINCT)` told -0.0 from 0.0, and `2 ^ 3` was 1 | Wrong answer | The first is fixed, the second refused |
| A rollback kept `SET tidewater.at`, and any `client_encoding` was accepted | Wrong answer | As in PostgreSQL, and refused |
| `PRAGMA data_version` counted the requests of all who share a connection | Leak | Refused, except to FTS5 |
| With no app, a column named `__hidden__x` was left out of `*` | Wrong answer | Refused, as it already was in an app |
| A destroyed region stopped reads at a time, retention and releases for ever | Stall | `cluster write-off` |
| `DELETE FROM t`, a NUL, then `WHERE id = 1` emptied the table, since SQLite stops reading there | Loss | SQL with a NUL is refused |
| On a WebSocket, reusing an id was only an error. What the client had already sent then ran the older stored text, or read the other cursor | Wrong statement | It closes the connection |
| After a `COMMIT` that came too late, a stream refused everything but `ROLLBACK`. Go's pool never sends one | Stall | Once told that its `COMMIT` failed for good, a stream leaves the transaction |
| Every breach closed with 1008, or with no code | Mismatch | RFC 6455's codes |
| S3 may answer overlapping conditional puts with 409, "try again". If all racers got it, the probe refused the store | Stall | A race with no winner is run again |
| The S3 client gave any request 30 s, though the lake allows a 64 MiB put 74 s | Stall on a slow link | 180 s. No test |
| The embedded store said 412 to `If-Match` on a missing object, and ignored conditions on `HEAD` | Mismatch | As S3 |
| A script with bare carriage returns did nothing after its first comment, and reported success | Silent misread | Refused |
| `buffer = 512` meant bytes | Silent misread | Sizes under 64 KiB are refused |

### Comparing with a retyped column

- Declaring the type again makes a scan and an index disagree, and lets an update convert old values.
- A generated column over the stored one would read `'007'` as 7.
- **Converting the other operand** changes no stored value and still seeks the index. Equality tries
  the operand as given too, or a value from before the retype could be read but never found.

It needs to know which table a name means, which tokens can tell only for the nearest `FROM` or a
qualified name. My first version took only literals and parameters. The comparison with plain SQLite
failed on `c = '1' + 6`, which pointed at `c > strftime(…)`, so it now takes any short expression
that names no column. That still missed joins, views and constraints, so hooks inside SQLite have
since replaced the rewriting.

### Writing off a group

Retiring the group in the lake is enough to let time move on. But its databases would stay live
there, and be counted twice beside their forks. So the lake first logs a delete for each, dated now.
It waits for every other group to vouch for the present before it does, since a move's target may
have adopted a database that the lake still places in the lost group.

That exposed an assumption: ingest took any record that had the next LSN, also after a delete. No
home sends one, but a written-off one that is switched on again would. Ingest now refuses it.

## Raft, rule by rule

| Rule | Ours |
| --- | --- |
| One vote a term, for a log at least as new | The same. Votes aren't stored: after a start, every known term counts as voted in |
| Only an entry of the leader's term is committed by counting | The same |
| The erratum on single changes: a new leader must first commit in its term. The errata only link to the post, so the cure is from memory | Twice over. A change needs a serving leader, and the term's first entry restates the members, which is itself a change that must commit |
| A membership holds once appended, and falls with a truncation | The same |
| Appends and votes are handled without consulting the membership, and a learner votes | The same, except that a candidate is refused if a committed membership at or past its log leaves it out |
| A node outside its own newest membership still campaigns | Not needed. No member is sent its own removal, and a leader hands over before it is removed |
| A vote request is ignored while a leader is heard | Only pre-votes are. A real campaign follows a won pre-vote or a handover, so no flag is needed for the second |
| A stale leader's append, and a refused pre-vote, are answered with the later term | As etcd, where dropping either can leave a node stuck |
| ReadIndex: commit in the term, then a majority's answer to a later message, then apply | The same. The read runs first and its reply waits, on a state that has all earlier commits |

**A forwarder's word during a change of members** is in none of these texts. The leader takes it only
if the two are a majority of every membership from its commit on. The first later leader holds all that
this term ever commits, so it was elected under one of those, and needed a vote from one of the two.
Both were still in the old term after the request began. With four voters nobody can vouch, and a
test now follows that through a replacement.

## Where we differ on purpose

- Hrana 3 says that a server must also speak Protobuf. Both transports negotiate it, and none of the
  clients that we test uses it.
- A cursor over HTTP reports a batch that failed whole as an error of step 0. Clients keep that one's
  code, and drop the code of an `error` entry.
- An id whose opening failed may be used again at once, and an unknown one is only an error.
- A listing across several endpoints isn't sorted. Nothing that lists relies on order.

The lake treats every failed put of `head` as an unknown outcome and reads it again, so 409, 412 and
404 need no telling apart there. It never looks inside an ETag.

Go's modules were out of reach, so its client was built against Debian's older ANTLR and WebSocket
libraries, with their import paths changed and its unused parser left out. Over a WebSocket it marks
any failed read as a bad connection, and `database/sql` then repeats the statement. No server can
prevent that, so the manual says to use HTTP.

## What remains

- `automerge` on an FTS3 table is refused as `UNAVAILABLE`, since it makes a table without DDL.
