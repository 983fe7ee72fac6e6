"""After a release converts a time's unit as the manual says, an older client's edit of another column makes the time wrong.

DT6, P6. Version 2 multiplies `born` by 1000 and states milliseconds. A client on version 1 then changes only `name`. The
row's writer is now 1, so its milliseconds are read as seconds: 1975 becomes 7382 in silence, and any time after 1978 gets
every workspace's query refused. A view and Iceberg give the right time at the same snapshot, and so did 0.5.0.

A refusal is accepted for the row of 1975 only. With --control the newer client makes the edit.
"""

from harness import cluster, finish
from user_kit import IS_CONTROL, lake_or_refusal

with cluster("--lakes", 1) as c:
    c.publish(
        "hr",
        1,
        "CREATE TABLE people(id INTEGER PRIMARY KEY, name TEXT, born INTEGER); PRAGMA time_unit = 'people.born seconds';",
    )
    c.create("acme", "hr")
    c.rows(
        "acme",
        "INSERT INTO people VALUES (1, 'Ann', unixepoch('1975-06-01')), (2, 'Bo', unixepoch('1999-01-05'))",
    )
    c.publish(
        "hr",
        2,
        "UPDATE people SET born = born * 1000; PRAGMA time_unit = 'people.born milliseconds';",
    )
    c.rows("acme/schema/2", "SELECT * FROM people")
    c.rows(f"acme/schema/{2 if IS_CONTROL else 1}", "UPDATE people SET name = upper(name)")
    ann, bo = (lake_or_refusal(c, "hr", f"SELECT born FROM people WHERE id = {n}") for n in (1, 2))
    is_right = ann == [["1975-06-01T00:00:00"]] or isinstance(ann, str)
    finish(
        is_right and bo == [["1999-01-05T00:00:00"]],
        f"Ann (1975) was born {ann}, and Bo (1999) {bo}",
    )
