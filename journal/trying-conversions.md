# Judging a conversion by trying it

## The problem

Publishing read a conversion's triggers to see whether they pass older clients' writes on. Each way of reading them was patched, and broken again.
The testers of 0.5.0, which were models, got `WHEN new.price <> old.price` past it, and a default that keeps `WHEN new.cents IS NULL` from ever holding.

## The decision

Publishing runs the triggers on sample rows (`schema/src/publish/trial.rs`). It migrates one row for each sample value of the original. If two values give different
copies, then a client's write from the one to the other must change the copy. The same goes for inserts and deletes, and for the newest client's writes on their way back.

That is weaker than the four laws in `schema/tests/versions/laws`, which demand the very rows that the migration gives.

| Option | Why not |
| --- | --- |
| Refuse on the four laws | A prototype of them, by a model, flagged 3 of 31 sound histories and 10 of the 160 in the project's cases. Ids that a lookup draws, stamps and repairs all differ with the order of writes, and each needs an exception |
| Name every trigger with a condition, and ask for consent | The manual's own triggers have conditions |
| Refuse any new default on a column that a trigger names | It misses a default that came with the column, or that the original always had |
| Put all samples in one database | Nothing says which row of a copy came from which sample |

The samples are plain values of each column's type, and the constants near its name in the app's SQL. A sample that a constraint refuses is left out, so `<>` is sound on a column
that is `NOT NULL`. Foreign keys are off. Each sample takes an upgrade, so a wide schema gets fewer, down to four for each column.

## What it misses

- A condition that no sample meets. Formulas, and tables with no sample, were [added later](bugs/publishing-accepts-a-wrong-formula.md).
- Writes back from a copy that is spread over several tables. For those it only checks that triggers exist.

## Wrong guesses

- That the newest client's deletes need no trial. The generated histories found a condition on one.
- That every column can be NULL in a sample. In a table with no primary key, the triggers find their row by some other column.
- That any row of a copy can be inserted alone. A tester, which was a model, had a sound move of a column into a child table refused, since the sample had no parent.
