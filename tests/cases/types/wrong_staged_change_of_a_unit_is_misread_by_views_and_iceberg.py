"""While a change of unit is only staged, a view misreads the staged database's times, or is refused for all workspaces.

"A staged release changes no column's type. What its databases write is converted to the released type" (docs/analysts.md).
The release is the manual's: it converts the rows and states the unit. The table is right, but its view says 7382 for 1975,
is refused for any time after 1978, and Iceberg withholds the column from every reader.

With --control nothing is staged.
"""

from harness import cluster, finish
from user_kit import IS_CONTROL, iceberg_column, lake_or_refusal

with cluster("--lakes", 1) as c:
    c.publish(
        "hr",
        1,
        """CREATE TABLE people(id INTEGER PRIMARY KEY, born INTEGER);
        CREATE VIEW everybody AS SELECT * FROM people; PRAGMA time_unit = 'people.born seconds';""",
    )
    c.create("canary", "hr")
    c.rows("canary", "INSERT INTO people VALUES (1, unixepoch('1975-06-01'))")
    if not IS_CONTROL:
        sql = "UPDATE people SET born = born * 1000; PRAGMA time_unit = 'people.born milliseconds';"
        c.manage("PUT", "apps/hr/versions/2", {"sql": sql, "stage": {"databases": ["canary"]}})
        c.rows("canary/schema/2", "SELECT * FROM people")
    table, view = (
        lake_or_refusal(c, "hr", f"SELECT born FROM {it}") for it in ("people", "everybody")
    )
    iceberg = iceberg_column(c, "hr", "people", "born")
    is_right = all(isinstance(it, str) or it == [["1975-06-01T00:00:00"]] for it in (table, view))
    finish(
        is_right and all(it.year == 1975 for it in iceberg or []),
        f"the table gives {table}, its view {view}, and Iceberg {iceberg}",
    )
