"""With an FTS5 table `search` and a column `search_data`, a database's token can write nothing."""

# A2, T5. Any word of a trigger that is spelled like a hidden table counts as a read of it, and then
# every write to any table is FORBIDDEN. It worked in 0.3.0. The control names the column `body`.

from admitted_kit import IS_CONTROL
from guards_kit import attempt, token
from harness import Failure, cluster, finish

COLUMN = "body" if IS_CONTROL else "search_data"
SCHEMA = f"""
CREATE TABLE notes(id INTEGER PRIMARY KEY, {COLUMN} TEXT);
CREATE TABLE jobs(id INTEGER PRIMARY KEY);
CREATE VIRTUAL TABLE search USING fts5(words);
CREATE TRIGGER added AFTER INSERT ON notes BEGIN
    INSERT INTO search(rowid, words) VALUES (new.id, new.{COLUMN}); END;
"""

with cluster("--auth") as c:
    c.publish("crm", 1, SCHEMA)
    c.create("acme", "crm")
    got = attempt(c, "acme", "INSERT INTO jobs VALUES (1)", token(c, db="acme")["token"])
    finish(not isinstance(got, Failure), f"an insert into an unrelated table gave {got}")
