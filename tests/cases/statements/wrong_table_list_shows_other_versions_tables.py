"""`pragma_table_list` lists the tables that a client's version lacks, as `__hidden__tN`.

Promise: T5.
"""

from harness import cluster, finish

TABLES = "SELECT name, ncol FROM pragma_table_list WHERE name NOT LIKE 'sqlite%' ORDER BY 1"
SECOND = """
DROP TABLE jobs; CREATE TABLE sites(name); ALTER TABLE tags ADD b;
CREATE VIRTUAL TABLE words USING fts3tokenize(simple);
"""
RIGHT = [[["sites", 1], ["tags", 2], ["words", 5]], [["jobs", 1], ["tags", 1]]]

with cluster("--lakes", 1) as c:
    c.publish("shop", 1, "CREATE TABLE jobs(id); CREATE TABLE tags(a)")
    c.create("acme", "shop")
    c.publish("shop", 2, SECOND)
    found = [c.rows(f"acme/schema/{version}", TABLES) for version in (2, 1)]

finish(found == RIGHT, f"versions 2 and 1 list {found}")
