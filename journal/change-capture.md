# Capturing changes

**Problem.** The lake must get exactly the rows that a transaction committed, with their storage
classes. SQLite's pre-update hook reports a row before it changes, and says nothing when the change
is undone, nor about several kinds of write.

**How we know it is right.** A twin test runs the same SQL on the engine and on a plain connection.
After each request it rebuilds the pages from the deltas and the rows from the changes, and compares
all three by their bytes. It also checks that an insert never hits an existing key, and an update or
delete never misses one. There are eight scripts, and random SQL from six tenants on shared
connections. 1,500 seeds of 400 requests passed (`SEEDS=1500 cargo test -p tidewater-engine random`).

## What was undone?

A statement that fails may be undone (`ABORT`), kept in part (`FAIL`), or take its transaction with it.

| Option | Why not, or why |
| --- | --- |
| Read the error code | `ABORT` and `FAIL` give the same one |
| Ask `changes()` after a failure | It is zero when only a trigger's rows were kept, as after `RAISE(FAIL)` |
| Read the touched rows back | Needs SQL for every key, and can't tell an undone update that changed nothing from a kept one |
| Read SQLite's private structures | Exact, but ties us to one version's source |
| **Join the transaction as a virtual table** | SQLite calls `xSavepoint` and `xRollbackTo` on it for user savepoints and for its own statement journals alike |

The first four were reasoned about, not built. The last needs no parsing of savepoint names and no
guess about conflict rules. It costs one empty insert for each explicit transaction that writes.
Outside a transaction the commit and rollback hooks are enough.

FTS5 holds rows in memory and writes them when a savepoint opens. Those writes come after our mark
but survive the rollback. So in a database with virtual tables the engine opens and releases an empty
savepoint before each write in a transaction. The price is more, smaller index segments in a long
transaction.

## What the hook doesn't report

- **Rows that DDL makes** (`CREATE TABLE AS`, a virtual table's shadow tables): any table that is new
  after a DDL statement is read whole.
- **`sqlite_sequence`**: read before a transaction's first write and after its commit, and compared.
  That is two small reads for each write, in schemas with `AUTOINCREMENT` only.
- **`user_version` and `application_id`**: they travel as objects of the database's own schema.
- **`VACUUM`** would renumber rows, so it runs as an incremental vacuum.

## Wrong guesses that the twin caught

1. *The hook turns a whole REAL back from its stored integer.* It does, except when
   `INSERT … SELECT *` copies a record that is older than a column: then the default arrives as an
   integer. The engine now applies REAL affinity itself.
2. *A delete is a delete.* FTS5 writes its settings cookie with `sqlite3_blob_write`, which the hook
   reports as a delete with no new value. Changing the ranking function deleted the index's structure
   record from the lake. Such rows are now read back at commit.

## One record for a request

A request that commits several transactions makes one record. They share one Raft entry and one commit
time anyway, so no moment could fall between them. Changes to own tables and columns that are gone by
the end of the record are dropped, since no schema in the lake would describe them.

An own table that is rebuilt (create, copy, drop, rename) gets a new id. Keeping the old one would
need a delete for every old row, which could push a plain `DROP TABLE` past the size of a transaction.
The old rows may also be gone by then, since the drop can come in an earlier request than the rename.
So readers join the two by name, from the own schemas in the log. A diff compares them, and a row's
history goes back through the rebuild, which shows as nothing, an update or a delete. A row with no
primary key is followed only if its values are the same, because a copy gives out rowids afresh.
