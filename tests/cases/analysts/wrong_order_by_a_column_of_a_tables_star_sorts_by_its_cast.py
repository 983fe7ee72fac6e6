"""`SELECT price::text, j.* … ORDER BY price` sorts by the cast, though the star gives the column."""

# H5. PostgreSQL refuses the name as ambiguous, and SQLite sorts by the column. If no star gives such
# a column, PostgreSQL sorts by the item.

from harness import cluster, finish

SCHEMA = """CREATE TABLE jobs(id INTEGER PRIMARY KEY, price INT, abs INT);
            CREATE TABLE crews(id INTEGER PRIMARY KEY);"""
BOTH = "FROM jobs j JOIN crews c ON c.id = j.id"
FIRST_VALUES = {
    "SELECT CAST(price AS text), j.* FROM jobs j": "10",
    f"SELECT CAST(price AS text), c.*, j.* {BOTH}": "10",
    f"SELECT DISTINCT CAST(price AS text), j.* {BOTH}": "10",
    "SELECT CAST(price AS text), j.* FROM jobs j JOIN crews c USING (id)": "10",
    " UNION ".join(["SELECT CAST(price AS text), j.* FROM jobs j"] * 2): "10",
    "SELECT CAST(price AS text), j.* REPLACE (price * 2 AS price) FROM jobs j": "10",
    "SELECT DISTINCT CAST(price AS text), j.* EXCLUDE (price) FROM jobs j": "7",
    f"SELECT CAST(price AS text), c.* {BOTH}": "7",
    f"SELECT DISTINCT CAST(price AS text), c.* {BOTH}": "7",
    f"SELECT DISTINCT ON (price) CAST(price AS text), c.* {BOTH}": "7",
    " UNION ".join([f"SELECT c.*, CAST(price AS text) {BOTH}"] * 2): 1,
    f"(SELECT CAST(price AS text), c.* {BOTH} LIMIT 5)": "7",
}

with cluster("--lakes", 1) as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 7, 2), (2, 10, 1)")
    c.rows("acme", "INSERT INTO crews VALUES (1), (2)")
    expected = {f"{sql} ORDER BY price DESC LIMIT 1": it for sql, it in FIRST_VALUES.items()}
    expected |= {f"SELECT * FROM ({sql}) q": it for sql, it in expected.items()}
    expected["SELECT abs(price), * FROM jobs ORDER BY abs DESC LIMIT 1"] = 7
    wrong = []
    for sql, first in expected.items():
        [[got, *_]] = c.lake("field", sql)
        wrong += [f"{sql}: expected {first!r}, got {got!r}"] * (got != first)
    finish(not wrong, "\n".join(wrong) or "each sorts by what its name means")
