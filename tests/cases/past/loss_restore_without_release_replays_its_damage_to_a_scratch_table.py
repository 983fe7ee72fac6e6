"""`--without-release` runs the release's UPDATE of a scratch table, and so blanks a full-text table's documents."""

# It even overwrites a document that was typed in again. The control has no UPDATE.

import sys

from harness import finish
from schemas_kit import workspace

DAMAGE = "" if "--control" in sys.argv else "UPDATE kept SET body = '';"
RELEASE = f"""CREATE TABLE kept AS SELECT rowid AS id, body FROM docs; {DAMAGE} DROP TABLE docs;
    CREATE VIRTUAL TABLE docs USING fts5(body, tokenize=porter);
    INSERT INTO docs(rowid, body) SELECT id, body FROM kept; DROP TABLE kept;"""

with workspace("CREATE VIRTUAL TABLE docs USING fts5(body);") as w:
    w.write("INSERT INTO docs VALUES ('boiler'), ('roof')")
    then = w.moment()
    w.publish(RELEASE)
    w.write("UPDATE docs SET body = 'boiler' WHERE rowid = 1")
    reply = w.restore_or_pass(then, without_releases=[2])
    got = w.rows("SELECT body FROM docs")
    finish(
        got == [["boiler"], ["roof"]], f"expected the documents, got {got} and {reply['releases']}"
    )
