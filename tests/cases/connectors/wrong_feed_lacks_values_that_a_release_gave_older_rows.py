"""The feed goes on for a column in which a release gave older rows values, or stops for one that has none."""

# H3. Each release has the columns that a consumer then names, and those that must be refused.

from harness import Failure, cluster, finish

SCHEMA = """CREATE TABLE jobs(id INTEGER PRIMARY KEY, n, length,
    f AS (CASE WHEN length(length) THEN CAST(n AS text) COLLATE nocase LIKE 'a' ELSE 0 END));"""
ADD = "ALTER TABLE jobs ADD COLUMN"
RELEASES = [
    (f'{ADD} text; {ADD} nocase; {ADD} "end"; {ADD} "like";', ["f", "text"], []),
    ("ALTER TABLE jobs RENAME COLUMN length TO size;", ["f", "size"], []),
    (f"{ADD} g AS (n + 1); {ADD} State DEFAULT 0;", ["id", "g", "state"], ["g", "state"]),
    (f"{ADD} note DEFAULT NULL;", ["g", "state", "note"], []),
    (f"{ADD} kind DEFAULT 'a'; ALTER TABLE jobs RENAME TO tasks;", ["id", "kind"], ["kind"]),
]

with cluster("--lakes", 1) as c:

    def snapshot() -> int:
        c.lake("field", "SELECT 1")
        return int(c.manage("POST", "lake/query", {"app": "field", "sql": "SELECT 1"})["snapshot"])

    def is_refused(table: str, column: str, since: int) -> bool:
        try:
            c.lake("field", f"SELECT {column} FROM history.{table} WHERE _snapshot > {since}")
        except Failure as failure:
            assert failure.code == "PAST_RETENTION", failure
            return True
        return False

    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 100, 'a')")
    wrong = []
    for version, (release, columns, expected) in enumerate(RELEASES, 2):
        since, table = snapshot(), "tasks" if "tasks" in release else "jobs"
        c.publish("field", version, release)
        c.rows("acme", f"INSERT INTO {table}(id) VALUES ({version})")
        refused = [it for it in columns if is_refused(table, it, since)]
        wrong += [f"{release} has {refused} refused, not {expected}"] * (refused != expected)
    finish(not wrong, "\n".join(wrong) or "just the columns that have changed are refused")
