"""`--without-release` empties a full-text table that the release kept whole, if its scratch table reads left-out rows."""

# The documents pass through a new table, which stays empty. In the control they go straight to the scratch table.

import sys

from harness import finish
from schemas_kit import workspace

SOURCE = "docs" if "--control" in sys.argv else "texts"
RELEASE = f"""CREATE TABLE texts(body); INSERT INTO texts SELECT body FROM docs;
    CREATE TABLE kept AS SELECT body FROM {SOURCE}; DROP TABLE docs;
    CREATE VIRTUAL TABLE docs USING fts5(body, tokenize=porter);
    INSERT INTO docs SELECT body FROM kept; DROP TABLE kept; UPDATE jobs SET cost = 0;"""

with workspace("CREATE VIRTUAL TABLE docs USING fts5(body); CREATE TABLE jobs(cost);") as w:
    w.write("INSERT INTO docs VALUES ('boiler')", "INSERT INTO jobs VALUES (40)")
    then = w.moment()
    w.publish(RELEASE)
    assert w.rows("SELECT body FROM docs") == [["boiler"]]
    w.restore_or_pass(then, without_releases=[2])
    got = w.rows("SELECT body FROM docs")
    finish(got == [["boiler"]], f"expected the document or a refusal, got {got}")
