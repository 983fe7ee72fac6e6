# Serving many schema versions from one set of b-trees

## The problem

Each live version must read and write the same rows under its own names, with upserts, `RETURNING`,
triggers and foreign keys intact. The early prototypes had ruled out views with `INSTEAD OF`
triggers (no upserts), and shown that another schema text can be loaded over the same b-trees. They
left three holes: `REPLACE` resets hidden columns, a retyped column needs no affinity, and hidden
columns need a compile option.

## Loading a version's text

A lens writes its text into `sqlite_schema` inside a savepoint, reloads the schema, and rolls back.
SQLite keeps the loaded schema, since no DDL ran. The stored text is the newest version's, so its
clients need none of this. An overlay in the VFS would survive reloads, but would have had to
forge b-tree pages.

Tables and indexes are stored as templates with ids for names, so a lens is a string substitution.
Names in a constraint can only mean the table's own columns, which tokens are enough to tell. In a
trigger they can't be told without resolving scopes. So publishing has SQLite rename each column
that some version spells otherwise to its mark, and reads the trigger back. That happens once for
each version, not on each edge.

## Hidden columns

`SQLITE_ENABLE_HIDDEN_COLUMNS` can only be passed to `libsqlite3-sys` in the environment. Options:

- `.cargo/config.toml`: ignored by a build from another folder, which would then show hidden columns.
- Expanding every `*` ourselves: `NATURAL JOIN`, `x IN t` and `PRAGMA table_info` need SQLite's help.
- A copy of the amalgamation in the repository: 9 MB that nobody reviews.
- **Compiling the source that `libsqlite3-sys` ships a second time**, linked whole so that it wins.
  It takes 40 lines, and a test fails if the wrong build is linked.

## REPLACE and affinity: rewrite the statement

An `AFTER` trigger could restore hidden columns and convert values. But it fires the app's update
triggers, puts a phantom row in history, and lets `RETURNING`, `UNIQUE` and upserts see the value
before conversion. Turning `REPLACE` into an upsert changes which triggers and cascades run. Patching
SQLite would work, and would mean keeping a fork.

So the statement is rewritten, by splicing at token positions, only for tables that differ. Its
source becomes a subquery, and an outer `SELECT` converts values and looks up the old row's hidden
ones. The conversion is plain SQL, so no function has to be registered and triggers can hold it. A
test compares it with what SQLite stores for 27 awkward values under five types.

| One-row write in the engine, no disk | µs |
| --- | --- |
| `UPDATE` | 3.8 |
| `UPDATE` of a retyped column | 3.9 |
| `REPLACE` | 4.6 |
| `REPLACE` that keeps a hidden column | 6.1 |

From `cargo run -p tidewater-engine --example versions`: wall time of one run of 20,000 writes each,
in a dev build (SQLite at -O2), on a busy shared machine. Differences under 1 µs are noise.

What it didn't give back was affinity in comparisons, nor a `REPLACE` by every kind of key. Both moved
into SQLite after all: see [retyped-columns.md](retyped-columns.md). Assignments are still rewritten.

## Virtual tables

They were left as the newest version has them, so FTS5 looked for its content under names that an older lens
lacks. Adding an indexed column was enough. Two virtual tables can't share one index, as each caches it.
FTS5 stores no column's name, though, so a lens gives it the client's names, hides the others, and points it
at a view of the content. Other modules do store names, and `highlight` goes by places, so publishing
refuses those changes while an older version is live.

A hidden column took the argument of `search('word')`, which then found nothing. One more hook skips it.

## Wrong guesses

- I assumed that a rebuild keeps the order of columns. drizzle-kit's real output doesn't: it appends
  with `ADD COLUMN`, then rebuilds in the order of the TypeScript. Storage takes the newest order,
  and older versions get their `*` and their inserts spelled out.
- `AUTOINCREMENT` counts by table name. After a rename, a test's old client was given id 1 where
  the new one had reached 8. Such a table now has a counter for each name, kept in step by a trigger.
- I wrote the conversion to leave -2^63 as a real. The comparison with SQLite 3.55 said otherwise.
  It also showed that SQLite keeps -0.0 as a real in an `INTEGER` column, where we store 0.
