"""After a release changes a virtual column's formula, the feed's consumer keeps the old values."""

# H3. No change says so, so the lower bound must be refused. A release that leaves the values as
# they were must not be.

from harness import Failure, cluster, finish

GROSS = "gross INTEGER GENERATED ALWAYS AS ({} * {} / 100) VIRTUAL"
SCHEMA = f"""CREATE TABLE bills(id INTEGER PRIMARY KEY, net INTEGER, {GROSS.format("net", 119)},
    twice AS (2 * gross), tag TEXT, loud AS (upper(tag)));"""
COLUMNS = ["id", "gross", "twice", "loud"]
RELEASES = [
    (f"ALTER TABLE bills ALTER COLUMN gross TO {GROSS.format('net', 121)};", ["gross", "twice"]),
    ("ALTER TABLE bills RENAME COLUMN net TO base; ALTER TABLE bills ADD COLUMN note TEXT;", []),
    ("ALTER TABLE bills ALTER COLUMN base TO base REAL;", ["gross", "twice"]),
]

with cluster("--lakes", 1) as c:

    def snapshot() -> int:
        c.lake("field", "SELECT 1")
        return int(c.manage("POST", "lake/query", {"app": "field", "sql": "SELECT 1"})["snapshot"])

    def is_refused(column: str, since: int) -> bool:
        sql = f"SELECT {column} FROM history.bills WHERE _snapshot > {since}"
        try:
            c.manage("POST", "lake/query", {"app": "field", "sql": sql})
        except Failure as failure:
            assert failure.code == "PAST_RETENTION", failure
            return True
        return False

    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO bills VALUES (1, 100, 'a')")
    wrong = []
    for version, (release, expected) in enumerate(RELEASES, 2):
        since = snapshot()
        c.publish("field", version, release)
        c.rows("acme", f"INSERT INTO bills(id) VALUES ({version})")
        snapshot()
        refused = [it for it in COLUMNS if is_refused(it, since)]
        wrong += [f"{release} has {refused} refused, not {expected}"] * (refused != expected)
    finish(not wrong, "\n".join(wrong) or "just the columns that have changed are refused")
