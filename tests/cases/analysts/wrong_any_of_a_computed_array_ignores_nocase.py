"""`email = ANY(string_to_array(…))` ignores the column's COLLATE NOCASE, which `ANY(ARRAY[…])` follows."""

# H5; docs/dialect.md: "A column's COLLATE is followed". analytics/src/dialect/syntax/expressions.rs
# turns only a written array into IN (…). Any other is searched by its bytes. The control writes it out.

import sys

from harness import Failure, cluster, finish

LIST = "ARRAY['ann@x.com', 'bo@x.com']"
LIST = LIST if "--control" in sys.argv else "string_to_array('ann@x.com,bo@x.com', ',')"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE users(id INTEGER PRIMARY KEY, email TEXT COLLATE NOCASE);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO users(email) VALUES ('Ann@x.com'), ('bo@x.com'), ('cy@x.com')")
    try:
        got = c.lake("field", f"SELECT id FROM users WHERE email = ANY({LIST})")
    except Failure as failure:
        finish(failure.is_clear_refusal, f"refused: {failure}")
    finish(got == [[1], [2]], f"expected [[1], [2]], got {got}")
