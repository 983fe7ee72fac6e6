"""Dropping a table that once filled a counter column is refused with advice to delete all rows of the counter's table.

The refusal calls `users` "the copy of posts", and says to copy again "after a DELETE of all the copy's rows". `users` is
an original that has only a derived column (Rails's counter cache). 0.4.1 accepts the drop. The control has no backfill.
"""

import sys

from harness import Failure, cluster, finish

FILL = (
    ""
    if "--control" in sys.argv
    else "UPDATE users SET posts_count = (SELECT count(*) FROM posts WHERE user_id = users.id);"
)
with cluster("--lakes", 1) as c:
    c.publish(
        "app",
        1,
        "CREATE TABLE users(id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE posts(id INTEGER PRIMARY KEY, user_id INTEGER);",
    )
    c.publish("app", 2, "ALTER TABLE users ADD COLUMN posts_count INTEGER;" + FILL)
    try:
        c.manage("PUT", "apps/app/versions/3", {"sql": "DROP TABLE posts;", "retire_before": 3})
    except Failure as failure:
        finish(
            not ("users, the copy of posts" in failure.message and "DELETE" in failure.message),
            f"refused: {failure}",
        )
finish(True, "accepted")
