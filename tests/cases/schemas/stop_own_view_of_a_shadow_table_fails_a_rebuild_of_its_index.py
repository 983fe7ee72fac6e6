"""A release that sets a full-text table aside and makes it again fails, if an own view reads a shadow table that comes back."""

# V3, V5. The control has no own view.

import sys

from harness import finish
from schemas_kit import workspace

with workspace("CREATE VIRTUAL TABLE docs USING fts5(body)") as w:
    w.write("INSERT INTO docs VALUES ('pumps')")
    if "--control" not in sys.argv:
        w.write("CREATE VIEW index_size AS SELECT sum(length(block)) FROM docs_data")
    w.publish("""ALTER TABLE docs RENAME TO docs_old;
        CREATE VIRTUAL TABLE docs USING fts5(body, tokenize=porter);
        INSERT INTO docs SELECT body FROM docs_old; DROP TABLE docs_old;""")
    got = w.attempt("SELECT * FROM docs('pump')", 2)
    finish(got == [["pumps"]], f"expected a match under version 2, got {got}")
