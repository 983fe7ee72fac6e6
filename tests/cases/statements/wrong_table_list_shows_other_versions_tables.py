"""`pragma_table_list` lists the tables that a client's version lacks, as `__hidden__tN`.

Promise: T5.
"""

from harness import cluster, finish

TABLES = "SELECT name FROM pragma_table_list WHERE name NOT LIKE 'sqlite%'"

with cluster("--lakes", 1) as c:
    c.publish("shop", 1, "CREATE TABLE jobs(id)")
    c.create("acme", "shop")
    c.publish("shop", 2, "DROP TABLE jobs; CREATE TABLE sites(name)")
    found = [c.rows(f"acme/schema/{version}", TABLES) for version in (2, 1)]

finish(found == [[["sites"]], [["jobs"]]], f"versions 2 and 1 list {found}")
