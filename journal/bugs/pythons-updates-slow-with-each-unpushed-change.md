# Python's updates slowed with each unpushed change

**Found by** the engineer who measured a slow pull, which was a model. [The notes](../push-notes.md) made it.

**How it showed.** In a table with a key, four runs of 1,000 updates took 0.3, 0.8, 1.6 and 2.2 s. A pull that replayed 1,000 took 2.3 s, against 0.03 s in 0.4.0.

**Cause.** Triggers read the client's last record in a correlated subquery. There Turso 0.8 sorts the whole table of changes, where 0.7 reads it backwards.

**Fix.** The subquery names a range of ids, which makes both read backwards. Each run now took 0.03 to 0.05 s.

**Test.** "no update sorts the file's unpushed changes" in `pushes.test.js`, which reads the plan.

**What failed.** `ORDER BY rowid` sorts too, and a `LIMIT` can't name the outer row.
