# Restores do what is proven right, and refuse the rest by name

## The problem

Undos and narrow restores guessed what a migration or a trigger had meant. An undo found a row's copy by the words that the two shared. A narrow
restore knew one kind of derived data, by a trigger's text, and took an equal text key for the same row. A restore passed a release unless counts
of distinct values showed a loss. Each fix added a guess, and plain use went on finding wrong results: a price in the old unit, a deleted user's
notes under a newcomer, a total that no longer matched its rows.

Checking the result can't help. Ann's job under Bob passes every constraint. Earlier refusals were taken back because they too went by text, and
because some tests demanded the lucky guess.

## The design

- **One gate.** A plan has named doubts. A preview lists them, and a real run needs `--accept` for each.
- **Followers** are found by compiling each table's writes, once with triggers and once with foreign keys. The log then says whether a record changed
  both sides. The entries of a virtual table go back with the records that changed them.
- **One rule of identity** for all keys (`identity.rs`) replaced two that disagreed, one in restores and one in undos.
- **A release passes** only if each old value is found again (`moves/proof.rs`).

## Numbers

`tests/cases/kits/histories_kit.py` makes histories over three kinds of key, with few keys so that they are reused, two actions of foreign keys,
a total, a full-text table and an R*Tree (each in 35% of the schemas), and four kinds of release. A quarter of the transactions have two unrelated statements. Every row carries
an id that is never reused, so the model knows which row is which. Seeds 1000 to 1599:

| Restore | Right | Refused | Wrong | Share refused |
| --- | --- | --- | --- | --- |
| Whole | 85 | 15 | 0 | 15% |
| One table | 26 | 74 | 0 | 74% |
| Parent and child together | 80 | 20 | 0 | 20% |
| `--only-deleted` | 113 | 87 | 0 | 44% |
| Undo | 83 | 17 | 0 | 17% |
| All | 387 | 213 | 0 | 36% |

The histories are hostile, so those shares are far above ordinary use: most that restore one table have a cascade or a change of key between the two.
The model demands a refusal across a release that loses values. It allows any other refusal, and CI only sees that a fifth of each kind go through.

On the whole restores, `--only-deleted` and undos among seeds 1000 to 1239, the model judges 50 of 0.4.1's 160 results wrong, and 12 were refused. That includes rows
left out without being counted. Of 60 narrow restores, the planted bug `ignore-followers` made 26 wrong, and `trust-an-equal-key` made 5.

## What failed, and wrong guesses

- **A row that came and went is harmless.** The first version followed rows by their keys, so a new row whose key was changed looked as if it had come and gone, and
  its index entry stayed. The generator found that in 2 of its first 180 histories. Changes are now grouped into lives, which continue across a change of key.
- **The log shows every link.** It shows only those within one record. An independent tester found five histories in which a trigger read the damage in a later
  record, or looked for a row while that was deleted. Those are doubts now, in undos too.
- **One table needs no `partly`.** A merge or a split ties rows of one table together. SQLite's program shows that, by opening the table twice.
- **What no statement ties is independent.** A constant that is taken from one row and added to another is tied only in its author's mind. The recorded effects merge equal
  statements, and one `UPDATE` with a `CASE` does the same, so a first try at doubting it was dropped. The rule is now turned round, and goes by the plan's statements: any undo
  that is partial has the doubt, unless one statement made all the changes and treats each row alike. Doubting those too would make the commonest undo, of one bad `UPDATE`, need an option.
- **A write to a new table changes nothing old.** A rebuild's copy becomes the old table, and a new table's trigger may write any. Both now count as changes that may balance.
- **Accepting `partly` leaves all that is downstream.** Under a cascade, one reused id would then have kept every child deleted. It leaves only what the release
  inserted or set, since only that can be a value's last copy.
- **Delete the test for a `REPLACE` below a live row.** It is a proof and no guess, and without it every replaced parent loses its children. It stays. So do the images by which a row that a restore
  brought back is known after an edit.
- **A later rebuild commutes.** It does for values, but it numbers rows with no key anew, so those are still compared whole.
- **The source would shrink.** It grew by about 800 lines. The guesses that went were about 1,400 lines, and the followers, the undo's doubts and the console took more than was planned.
  Still there, and candidates for doubts: the pairing of rows with no key across a rebuild (`copies.rs`, `since.rs`), and the reading of triggers' text for indexes with a `content` table.

## Costs

- Each audit log costs one `--accept` in a narrow restore, and each busy fleet one in an undo, for rows that were saved since.
- `price * 100` needs `--with-release` in a database that had only one price, since a factor explains any one value.
- A transaction that deletes rows and then inserts into the same table leaves its last deleted row out, counted, because the log shows a change of key in the same way.
