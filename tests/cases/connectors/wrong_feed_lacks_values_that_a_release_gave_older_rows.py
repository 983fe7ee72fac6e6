"""The feed lacks the values that a release gave older rows, or stops for a column that has none."""

# H3. Each release has the columns that a consumer then names. It never has to read the table again.

from harness import cluster, finish

SCHEMA = """CREATE TABLE jobs(id INTEGER PRIMARY KEY, n, length,
    f AS (CASE WHEN length(length) THEN CAST(n AS text) COLLATE nocase LIKE 'a' ELSE 0 END));"""
ADD = "ALTER TABLE jobs ADD COLUMN"
RELEASES = [
    (f'{ADD} text; {ADD} nocase; {ADD} "end"; {ADD} "like";', ["f", "text"]),
    ("ALTER TABLE jobs RENAME COLUMN length TO size;", ["f", "size"]),
    (f"{ADD} g AS (n + 1); {ADD} State DEFAULT 0;", ["id", "g", "state"]),
    (f"{ADD} note DEFAULT NULL;", ["g", "state", "note"]),
    (f"{ADD} kind DEFAULT 'a'; ALTER TABLE jobs RENAME TO tasks;", ["id", "kind"]),
]

with cluster("--lakes", 1) as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 100, 'a')")
    wrong, table = [], "jobs"
    for version, (release, columns) in enumerate(RELEASES, 2):
        c.lake("field", "SELECT 1")
        old = c.manage("POST", "lake/query", {"app": "field", "sql": f"SELECT * FROM {table}"})
        table = "tasks" if "tasks" in release else "jobs"
        c.publish("field", version, release)
        c.rows("acme", f"INSERT INTO {table}(id) VALUES ({version})")
        rows = [dict(zip(map(str.lower, old["columns"]), it, strict=True)) for it in old["rows"]]
        for column in columns:
            copy = {row["id"]: row.get("length" if column == "size" else column) for row in rows}
            feed = f"history.{table} WHERE _snapshot > {old['snapshot']} ORDER BY _lsn, _seq"
            copy.update(c.lake("field", f"SELECT id, {column} FROM {feed}"))
            home = dict(c.rows("acme", f"SELECT id, {column} FROM {table}"))
            wrong += [f"{release} leaves {column} as {copy}, not {home}"] * (copy != home)
    finish(not wrong, "\n".join(wrong) or "the consumer has every value")
