"""After a mistaken unit is corrected by the pragma alone, times from 1968 to 1978 stay in the mistaken unit, in silence.

DT6, and "To correct a unit that was stated by mistake, publish the pragma alone". The app always wrote milliseconds and
stated seconds. After the correction the table says 7382 for a birth in 1975, and `fits` is true, while a view of it and
Iceberg say 1975 at the same snapshot. 0.5.0 said 1975 everywhere. The same happens if one release converts the rows and the
next states the unit. And if the correcting release has the word UPDATE or INSERT anywhere (ON UPDATE CASCADE, a seed row,
a trigger), it doesn't count as a correction at all, and every older row is a misfit.

With --control the first version states the right unit.
"""

from harness import cluster, finish
from user_kit import IS_CONTROL, lake_or_refusal

FIRST = f"""CREATE TABLE people(id INTEGER PRIMARY KEY, born INTEGER); CREATE VIEW everybody AS SELECT * FROM people;
PRAGMA time_unit = 'people.born {"milliseconds" if IS_CONTROL else "seconds"}';"""
RIGHT = [["1975-06-01T00:00:00"], ["1999-01-05T00:00:00"]]

with cluster("--lakes", 1) as c:
    faults = []
    for app, more in (
        ("alone", ""),
        ("beside", "CREATE TABLE pets(owner REFERENCES people ON UPDATE CASCADE);"),
    ):
        c.publish(app, 1, FIRST)
        c.create(app, app)
        c.rows(
            app,
            "INSERT INTO people VALUES (1, unixepoch('1975-06-01') * 1000), (2, unixepoch('1999-01-05') * 1000)",
        )
        c.publish(app, 2, more + "PRAGMA time_unit = 'people.born milliseconds';")
        c.rows(f"{app}/schema/2", "SELECT * FROM people")
        table, view = (
            lake_or_refusal(c, app, f"SELECT born FROM {it} ORDER BY id")
            for it in ("people", "everybody")
        )
        if table != RIGHT:
            faults.append(f"{app}: the table gives {table}, and its view {view}")
    finish(not faults, "; ".join(faults) or "both corrections took")
