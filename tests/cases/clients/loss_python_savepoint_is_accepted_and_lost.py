"""From Python, a SAVEPOINT outside a transaction is accepted and lost, so what follows can't be undone."""

# T5, T1. The client closes its stream with the statement, the home rolls the savepoint back, and the
# reply says that all went well. A lone `PRAGMA foreign_keys = OFF` is refused for the same reason.
# The same client on a file keeps the savepoint. SQLAlchemy's `begin_nested()` before a session's first
# write fails with "no such savepoint" for this reason. The control sends BEGIN first.

import sys
from contextlib import suppress

from clients_kit import python_client
from harness import Failure, cluster, finish

with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE jobs AS SELECT 'pump' AS title")
    client = python_client(c, "acme")
    if "--control" in sys.argv:
        client.execute("BEGIN")
    with suppress(Failure):
        for sql in ["SAVEPOINT trial", "DROP TABLE jobs", "ROLLBACK TO trial", "RELEASE trial"]:
            client.execute(sql)
    client.end("COMMIT")
    tables = c.rows("acme", "SELECT name FROM sqlite_master WHERE name = 'jobs'")
    finish(tables == [["jobs"]], f"after ROLLBACK TO, the tables are {tables}")
