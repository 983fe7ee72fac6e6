"""A text literal that goes on in the next line loses its second part, which is taken for an alias."""

# H5: PostgreSQL's answer, or a refusal. There 'a' <newline> 'b' is 'ab'. The control writes ||.

import sys

from harness import Failure, cluster, finish

between = " || " if "--control" in sys.argv else "\n"
with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'Fix the boiler')")
    try:
        got = c.lake("field", f"SELECT title = 'Fix the '{between}'boiler' FROM jobs")
    except Failure as failure:
        finish(failure.is_clear_refusal, str(failure))
    finish(got == [[1]], f"expected true, got {got}")
