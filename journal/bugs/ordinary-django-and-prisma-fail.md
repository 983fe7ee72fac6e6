# Ordinary uses of Django and Prisma fail

**Found by** testers of 0.5.0, which were models.

| How it showed | Fix |
| --- | --- |
| A migration failed if a default had a `%` | The cursor replaces only `%s` and `%%`, as Django's own does |
| A raw cursor gave times as text | It applies the converters that Django registers |
| `manage.py test` could not start | It uses the database in `TEST["NAME"]`, and empties it. It refuses to empty one with the live database's name |
| Filters on dates, date arithmetic, `order_by("?")` and a cascading flush failed | They are written in plain SQL |
| `migrate` failed on Django 6 | The package installs and loads only with 5.2 |
| Prisma gave `P2039` for every broken constraint | Our `createClient` sets `rawCode` from SQLite's message |
| Our `createClient` sent queued writes after `close()` | It looks again when their turn comes |

**Time zones.** Django's SQLite backend calls Python for these. Refusing all zones but UTC was dropped, as most projects set one. The SQL has the zone's changes of offset as a
binary search, of up to about 20 KB for each use. Years after 2089 go by an earlier year whose March begins on the same weekday.

**`REGEXP`.** SQLite has none, and Django and SQLAlchemy each add Python's. A home now has one, for statements only: a schema that used it would not work in an export or on a phone.
A search can't be interrupted, so one whose pattern and text are both large is refused. Translating patterns to `GLOB` in the client was dropped, as most have no such form.

**Prisma's stock adapter is beyond any server.** `mapDriverError` in `@prisma/adapter-libsql` picks a constraint's kind only by `rawCode`, on the error or its cause. Over HTTP, `@libsql/client` 0.18 builds
the error with `rawCode` undefined, and its cause with only the reply's `message` and `code`. So no reply sets it. The error is loud.

**Tests.** `tests/clients/dialect/run` runs SQLAlchemy's own suite, in which 1,300 tests pass. `django_times.py` in `tests/clients/python` compares about 200 queries with Django's own backend, across changes of the clocks. Also `prisma.test.js`, and the cases `stop_django*`,
`wrong_djangos_raw_cursor` and `promise_packages_client_sends_queued` in `tests/cases/clients`. `stop_prisma_cannot_tell_a_duplicate_key` shows the stock adapter, and is expected to fail.
