"""A trigger with `IS DISTINCT FROM old.search_data` still leaves a database's token no write at all."""

# A2, T5. The word after any FROM, and the first in `IN (...)`, count as tables. It worked in 0.3.0.
# The control spells it `IS NOT`. With --in, the trigger has `'' NOT IN (old.search_data, ...)`.

import sys

from guards_kit import attempt, token
from harness import Failure, cluster, finish

WHEN = "new.search_data IS DISTINCT FROM old.search_data"
if "--control" in sys.argv:
    WHEN = "new.search_data IS NOT old.search_data"
elif "--in" in sys.argv:
    WHEN = "'' NOT IN (old.search_data, new.search_data)"
SCHEMA = f"""
CREATE TABLE notes(id INTEGER PRIMARY KEY, search_data TEXT);
CREATE TABLE jobs(id INTEGER PRIMARY KEY);
CREATE VIRTUAL TABLE search USING fts5(words);
CREATE TRIGGER changed AFTER UPDATE ON notes WHEN {WHEN} BEGIN
    UPDATE search SET words = new.search_data WHERE rowid = new.id; END;
"""

with cluster("--auth") as c:
    c.publish("crm", 1, SCHEMA)
    c.create("acme", "crm")
    got = attempt(c, "acme", "INSERT INTO jobs VALUES (1)", token(c, db="acme")["token"])
    finish(not isinstance(got, Failure), f"an insert into an unrelated table gave {got}")
