"""`--only-deleted --without-release` doubles a living document, and not the deleted one, across a refill with new rowids."""

# The control's refill keeps the rowids.

import sys

from harness import finish
from schemas_kit import workspace

ID = "id" if "--control" in sys.argv else "NULL"
RELEASE = f"""CREATE TABLE kept AS SELECT rowid AS id, body FROM docs; DROP TABLE docs;
    CREATE VIRTUAL TABLE docs USING fts5(body, tokenize=porter);
    INSERT INTO docs(rowid, body) SELECT {ID}, body FROM kept; DROP TABLE kept;"""

with workspace("CREATE VIRTUAL TABLE docs USING fts5(body);") as w:
    w.write("INSERT INTO docs VALUES ('boiler'), ('pump'), ('roof')")
    then = w.moment()
    w.write("DELETE FROM docs WHERE body = 'boiler'")
    w.publish(RELEASE)
    w.upgrade()
    w.restore_or_pass(then, only_deleted=True, without_releases=[2])
    got = w.rows("SELECT body FROM docs ORDER BY 1")
    finish(got == [["boiler"], ["pump"], ["roof"]], f"expected each document once, got {got}")
