"""From Python, a pull drops an unpushed change of a NOCASE key that alters only its case.

Y1 and Y2. Cause: a trigger fired if the keys differed as BINARY, and
deleted WHERE key = new.key under the column's collation. That is the very row which is being updated.

With --control, the phone pushes before it pulls.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_PYTHON
from phones_kit import Phone

READ: str = "SELECT * FROM people ORDER BY 1"

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE people(email TEXT COLLATE NOCASE PRIMARY KEY, team)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO people VALUES ('Ann@X', 1)")
    phone = Phone(c, TURSO_PYTHON, "acme/schema/1")
    phone.sql("UPDATE people SET email = lower(email)")
    phone.sql("UPDATE people SET team = 2")
    c.rows("acme", "INSERT INTO people VALUES ('bob@x', 1)")
    refusal = phone.refusal(*([] if CONTROL else ["pull"]), "push", "pull")
    home, file = c.rows("acme", READ), phone.answer(READ)
    finish(
        not refusal and home == file == [["ann@x", 2], ["bob@x", 1]],
        f"the home has {home} and the file {file}, after {refusal or 'no error'}",
    )
