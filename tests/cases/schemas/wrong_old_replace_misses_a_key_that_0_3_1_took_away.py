"""An older client's REPLACE stores a duplicate or takes a stranger, once 0.3.1 has taken its key away."""

from harness import Failure, finish
from lost_keys_kit import updated

OLD = "acme/schema/1"
REFUSED = [
    "REPLACE INTO users VALUES (2, 'a', 200)",
    "INSERT INTO users VALUES (3, 'a', 300) ON CONFLICT DO UPDATE SET phone = 300",
    "REPLACE INTO users VALUES (4, 'b', 100)",
]

with updated() as c:
    for sql in REFUSED:
        try:
            c.rows(OLD, sql)
            finish(False, f"expected a refusal of {sql}")
        except Failure as failure:
            assert "UNIQUE constraint failed: users." in str(failure), failure
    c.rows(OLD, "INSERT OR IGNORE INTO users VALUES (5, 'a', 500), (6, 'b', 600)")
    c.rows(OLD, "REPLACE INTO users VALUES (1, 'a', 101), (7, 'c', 700)")
    c.rows(OLD, "REPLACE INTO seats VALUES ('a', 2)")
    c.rows("acme", "REPLACE INTO users VALUES (8, 'a', 800)")
    got = c.rows(OLD, "SELECT phone FROM users UNION ALL SELECT n FROM seats ORDER BY 1")
    finish(
        got == [[2], [101], [600], [700], [800]], f"expected the other writes to work, got {got}"
    )
