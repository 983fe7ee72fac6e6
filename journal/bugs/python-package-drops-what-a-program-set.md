# The Python package drops what a program has set

**Found by** testers of 0.5.0, which were models, by running the same programs on `sqlite3`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A rebuild deleted a table's children | DDL begins a transaction, where SQLite ignores `PRAGMA foreign_keys` | It raises, unless `sqlite3` would ignore the pragma too |
| `last_insert_rowid()` linked a child to another parent | The counters are in the baton, which was kept only after a pragma | The newest baton is always kept |
| Writes vanished after Django turned autocommit on | That only set a flag | It commits, as in `sqlite3`. So does `isolation_level = None`, which used to be an unused attribute |
| A pragma was forgotten when a `ROLLBACK` got no reply | The baton went with the reply | The driver notes its pragmas, and sends them again |
| A pool failed for ever after its database was made again | The baton names the old database | A refused baton is dropped, if the request succeeds without it |
| Forked workers got each other's rows | They shared a socket | A child connects anew, and can neither add to its parent's transaction nor end it |
| An infinite parameter was refused | JSON has no infinity | The server takes the strings `Infinity` and `-Infinity` |

The same mistake was in three more places. `PRAGMA defer_foreign_keys` before `BEGIN` was dropped, `row_factory` could be set and did nothing,
and `executemany` lost the rows that a generator had given before it raised. A slow generator also let its transaction go idle, so rows now leave once a second.

Counters can't be sent again. After a baton is lost, a statement that calls one of their functions raises until a write has set it anew.

**Tried and dropped.** Raising for every change of `foreign_keys` in a transaction. The usual rebuild ends with `PRAGMA foreign_keys = ON` before its commit,
which `sqlite3` ignores too, and Django counts on that within its own `BEGIN`. Committing the DDL first, as `sqlite3` does, would break the promise that DDL is part of its transaction.

**Cost.** Every request carries a baton of about 100 bytes.

**Tests.** `tests/clients/python/test_session.py`, and in `tests/cases/clients`: `loss_python_ignores_foreign_keys_off`, `loss_django_writes_vanish`, `wrong_python_last_insert_rowid`,
`wrong_python_forgets_a_pragma`, `wrong_python_forked_workers`, `stop_sqlalchemys_pool_fails` and `promise_python_refuses_an_infinite`.
