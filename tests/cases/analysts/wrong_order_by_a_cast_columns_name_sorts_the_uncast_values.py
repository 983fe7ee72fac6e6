"""`SELECT cost::int … ORDER BY cost` sorts the text, so the dearest job is the one that costs 9."""

# H5. In PostgreSQL a cast keeps its column's name, and ORDER BY takes a result's name first. Here
# the reply also calls the column `cost`, but that name is given only after planning. The control
# writes the alias out.

from connectors_kit import CONTROL, settle
from harness import cluster, finish
from lake_postgres_kit import Session, names_in, values_in

SQL = f"SELECT cost::int {'AS cost' if CONTROL else ''} FROM jobs ORDER BY cost DESC LIMIT 1"

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost TEXT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, '9'), (2, '100')")
    settle(c, "field")
    reply = Session(c, "field").query(SQL)
    got = dict(zip(names_in(reply[b"T"]), values_in(reply[b"D"]), strict=True))
    finish(got == {"cost": "100"}, f"PostgreSQL has {{'cost': '100'}}, and the lake {got}")
