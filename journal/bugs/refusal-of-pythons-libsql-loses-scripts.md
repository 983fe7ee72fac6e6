# The refusal of Python's `libsql` loses scripts, and has gaps

**Found by** testers of 0.5.0, which were models.

- The client hides every error of `Connection.executescript`, and the refusal was such an error. A sound script was lost, and `commit()` succeeded.
- A node asked the catalog about a database only when the client came, and took silence for consent. So a region that was cut off accepted it.
- A database with no app always accepted it, and so did every database for its embedded replicas.

## Scripts

Where the client is refused, its scripts now run (`hrana/src/confined.rs`). After one fails, for whatever reason, the reply says that a transaction is open. So `commit()`
sends a `COMMIT`, which fails and says why. Later scripts still run, and their replies keep up that pretence. A transaction in which a script has failed is lost.
A lone `BEGIN` is refused, and the scripts after it are too, as they were meant for a transaction.

**Dropped:** refusing every script after a failed one. A program whose first script only finds that a table exists, and that never commits, would lose all the others.

**Dropped:** the same reply where the client is allowed. The manual has such programs use a cursor's `executescript`, which raises. One that catches the error and commits sends the
same requests as one that never saw it, and works today.

## The setting

Each node keeps a copy of the whole list on its disk (`gateway/src/database/python_setting.rs`), and the home says which database has a name. A change has every node read the list again
before it returns, and each also reads it every 5 s. A node that has never had a copy answers `UNAVAILABLE`.

Logging the list in each group was dropped. It needed a new entry, a new call and a job for the driver, and would hold no longer: neither way can a region that is cut off hear of a change.

From cluster version 5, a database with no app refuses the client unless it is older than that, or `tidewater db python-libsql NAME --allow` was run. Ids only rise, so one id marks the older ones.

## Replicas

A replica names only the version of the library under it. Python's `libsql` 0.1.10 and 0.1.11 send `libsql-remote-0.9.22`. Every `libsql` for Node that `@libsql/client` 0.18 accepts sends 0.9.30, and
by its repository's tags only 0.5.21 ever sent 0.9.22. So that one version counts as Python's. Earlier versions of each client share theirs, and are left alone.

## What is beyond any server

Each row claims two runs that need different outcomes, and whose requests are the same. An independent reader, which was a model, found that only the second has a recorded proof.

| One run | The other | Basis |
| --- | --- | --- |
| `Connection.executescript` with a script that fails, and no `commit()` | A cursor's `executescript` with the same script | The first discards its result and sends nothing more, so no reply can reach the program. Refusing loses more, as a sound script looks the same until it has run |
| A replica's script with a `PRAGMA` | A replica for Node that only reads | The script never leaves the client, and syncs carry no version. `promise_replicas_script_with_a_pragma` records both runs |
| A replica of Python's `libsql` 0.1.9 runs a script | One of Node's `libsql` 0.5.20 does | Both name 0.9.21, and a script is sent by the library's own code. Recorded for today's versions, whose scripts differ only in that header, and read from the tags for these |
| A script gets a proxy's error | No script | The server sees neither |

What they lack, row by row:

1. It rests on the client's source. The two runs were not recorded side by side, and neither malformed replies nor a broken connection were tried. It is plausible, and not proved.
2. The recordings match only because the proxy drops Python's first reply. With no fault, Python asks for `info` once and Node twice. So no server can fix every run, but an ordinary one differs.
   Counting those requests can't serve, as a balancer may send them to two nodes, and they name no client.
3. Neither version was run. This is an open limit, and not a proof.
4. It holds only for a proxy that never passes the script on. That the later `commit()` sends nothing is from the source.

## Scripts that are refused unread

The first fix left a script hidden if it got an HTTP error before its body was read, as for an expired token or at an overloaded edge. Such an error now becomes the
same reply as any failed script's. The start of the body is judged by the client's own spelling, since an edge must not read or parse 32 MiB for a token that it has refused.
The reply has no baton, as that would need the token's rights. A database that allows the client keeps its HTTP errors for a sound token. For a refused one all databases
answer alike, so that it learns nothing. `loss_script_of_pythons_libsql_is_hidden_if_its_token_is_refused` shows it for the token. The overloaded edge takes the same path, and has no test.

**Cost.** Each node reads the catalog twice or three times every 5 s. The client's requests ask the home about their database once a second.

**Tests.** In `tests/cases/clients`: `loss_failed_script_is_hidden`, `promise_setting_for_pythons_libsql`, `promise_new_apps_refuse`, `loss_refusal_of_pythons`, `loss_new_app_accepts`, `loss_pythons_script`,
`loss_python_replicas_failed`, `wrong_python_commits_half_a_block_on` and `wrong_python_replica_commits`.

## A transaction of three scripts

**Found by** a later tester, a model: `BEGIN;`, an insert and `COMMIT;` as three scripts wrote nothing, and `commit()` then succeeded. The first fix had made this.

A script of only `COMMIT` is the same request as `commit()`. Its refusal was hidden, and also ended the pretended transaction. Now a `COMMIT` that fails leaves the client in its
transaction, as SQLite's does, so the next `commit()` fails too. Only a rollback ends it. Running a lone `BEGIN` was dropped: the client's own would then hold the lock for a write that
is about to be refused. `loss_refusal_of_pythons_libsql_silently_drops_a_transaction_of_scripts` shows it.
