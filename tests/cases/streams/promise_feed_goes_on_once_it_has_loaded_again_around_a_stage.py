"""A feed is refused just where a stage has changed what it reads, and goes on once it has loaded again.

Promises H3 and H11.
"""

from harness import cluster, finish
from rollouts_kit import Shop

JOBS = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, x INTEGER, half AS (x / 2));"
wrong: list[str] = []

with cluster() as c:
    shop = Shop(c, JOBS, "acme", "bolt")

    def load() -> str:
        return f"_snapshot > {shop.query('SELECT id FROM jobs')['snapshot']}"

    def last_lsn() -> int:
        return int(shop.query("SELECT max(_lsn) FROM history.jobs")["rows"][0][0])

    def check(column: str, bound: str, is_refused: bool) -> None:
        feed = f"SELECT {column} FROM history.jobs WHERE {bound} ORDER BY _db_id, _lsn, _seq"
        if (shop.changes(feed) is None) != is_refused:
            wrong.append(f"{feed} was {'answered' if is_refused else 'refused'}")

    shop.write("acme", "INSERT INTO jobs VALUES (1, 5)")
    before = load()
    shop.publish("ALTER TABLE jobs ALTER COLUMN x TO x REAL;", ["acme"])
    assert shop.upgrades("acme")
    during = load()
    shop.write("acme", "INSERT INTO jobs VALUES (2, 7)")
    check("half", before, True)
    check("id", before, False)
    check("half", f"{before} AND _db = 'bolt'", False)
    check("half", during, False)
    check("half", "true", False)
    check("half", "_snapshot > 0", False)
    check("half", "_time > '2001-01-01T00:00:00Z'", False)
    shop.withdraw()
    assert shop.upgrades("acme")
    check("half", during, True)
    check("half", before, False)
    check("half", load(), False)

    shop.publish("ALTER TABLE jobs ADD due TEXT;", ["acme"])
    shop.write(f"acme/schema/{shop.newest}", "UPDATE jobs SET due = 'friday'")
    staged = last_lsn()
    shop.steer(percent=100)
    after = load()
    shop.write("acme", "UPDATE jobs SET x = 9")
    check("due", f"_db = 'acme' AND _lsn > {staged}", True)
    check("due", f"_db = 'acme' AND _lsn = {staged}", False)
    check("due", f"_db = 'acme' AND _lsn > {last_lsn()}", False)
    check("due", f"_lsn > {staged}", True)
    check("due", f"_lsn > {staged} AND {after}", False)
finish(not wrong, "\n".join(wrong) or "each feed was refused just where it had to be")
