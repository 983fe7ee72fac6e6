"""The sync rule of a new table also opens the dropped table of that name, which never had a rule, to every user.

Release 2 drops the private table `rates`, which has no rule, and makes a public price list of that name with
`PRAGMA sync = 'rates read_only'`. Any user's token then pulls all of the old table's rows at `/schema/1/`.

Promise: docs/sync.md, a table with no rule gives "no row and no table". It speaks only of restating a dropped
table's rule "to go on syncing it", and this one never was synced.

A refusal of the release is accepted. With --control the new table has another name.
"""

import sys

from harness import Failure, cluster, finish
from sync_kit import Phone, Refused, user_token

NAME = "prices" if "--control" in sys.argv else "rates"
NONE = "PRAGMA sync = 'rates none';" * ("--none-first" in sys.argv)

with cluster("--auth", "--lakes", 1) as c:
    c.publish(
        "field",
        1,
        """CREATE TABLE jobs(id TEXT PRIMARY KEY, technician TEXT); PRAGMA sync = 'jobs by technician';
        CREATE TABLE rates(technician TEXT PRIMARY KEY, salary INT);""",
    )
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO rates VALUES ('bob', 91000)")
    try:
        c.publish(
            "field",
            2,
            f"""DROP TABLE rates; {NONE}
            CREATE TABLE {NAME}(service TEXT PRIMARY KEY, cents INT); PRAGMA sync = '{NAME} read_only';""",
        )
    except Failure as failure:
        finish(failure.is_clear_refusal and NAME == "rates", f"it was refused: {failure}")
    c.rows("acme/schema/2", f"INSERT INTO {NAME} VALUES ('boiler', 9900)")
    ann = Phone(c, "acme/schema/1", user_token(c, "acme", "ann"))
    assert ann.sync() is None
    try:
        seen = ann.sql("SELECT * FROM rates")
    except Refused as refused:
        finish("no such table" in refused.message, f"Ann's phone says: {refused}")
    finish(not seen, f"Ann's phone of version 1 has the private table's rows: {seen}")
