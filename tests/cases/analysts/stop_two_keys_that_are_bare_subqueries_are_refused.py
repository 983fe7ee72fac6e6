"""`GROUP BY EXISTS (…), EXISTS (…)` gets the engine's own error."""

# H5. PostgreSQL answers these.

from harness import Failure, cluster, finish

KEYS = ["EXISTS (SELECT 1 WHERE id = {})", "(SELECT 1 WHERE id = {})", "id IN (SELECT {})"]
FORMS = [
    "SELECT count(*) FROM jobs GROUP BY {0}",
    "SELECT count(*), {0} FROM jobs GROUP BY 2, 3",
    "SELECT count(*), {0} FROM jobs GROUP BY {0} ORDER BY 2",
]

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1), (2), (3), (4)")
    wrong = []
    for sql in [form.format(f"{key.format(1)}, {key.format(2)}") for key in KEYS for form in FORMS]:
        try:
            if (got := sorted(row[0] for row in c.lake("field", sql))) != [1, 1, 2]:
                wrong.append(f"{sql} gives {got}")
        except Failure as failure:
            wrong.append(f"{sql} is refused: {failure}")
    finish(not wrong, "; ".join(wrong) or "each has its three groups")
