"""While failed upgrades or a pause hold releases back, each feed gives the table's rows, or says to load them again.

H3, H10, H11 and H21. Past snapshots keep their answers, and a consumer that has loaded again can go on.
"""

from harness import Json, Rows, cluster, finish, until
from rollouts_kit import Shop, moment
from schemas_kit import rebuild

BILLS = "(id INTEGER PRIMARY KEY, net {}, size AS (length(net) * {}))"
JOBS = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT);"
VIEW = "CREATE VIEW totals AS SELECT sum(size) AS total FROM bills;"
NAMES = ["acme", *(f"shop-{n}" for n in range(12))]
ORDER = "ORDER BY _db_id, _lsn, _seq"

with cluster() as c:
    shop = Shop(c, f"{JOBS} CREATE TABLE bills{BILLS.format('TEXT', 1)}; {VIEW}", *NAMES)
    answers: list[tuple[str, Json]] = []

    def expect(what: str, got: object, wanted: object) -> None:
        if got != wanted:
            finish(False, f"{what} gives {got}, and not {wanted}")

    def query(sql: str) -> Json:
        answers.append((sql, shop.query(sql)))
        return answers[-1][1]

    def feed(table: str, column: str, bound: str) -> Rows | None:
        return shop.changes(f"SELECT _db, id, {column} FROM history.{table} WHERE {bound} {ORDER}")

    def by_key(rows: Rows | None) -> Json:
        return {f"{db} {key}": value for db, key, value in rows or []}

    def check_default(column: str, after: int) -> None:
        table = by_key(query(f"SELECT _db, id, {column} FROM jobs")["rows"])
        expect("the feed", by_key(feed("jobs", column, f"_snapshot > {after}")), table)
        events = [(it["db"], change) for it in shop.events(after) or [] for change in it["changes"]]
        rows = [[db, it["key"]["id"], it["row"][column]] for db, it in events]
        expect("the stream", by_key(rows), table)
        expect("a later feed", feed("jobs", column, f"_time > '{moment()}'"), [])

    def check_formula(after: int, size: int) -> int:
        expect("the home", c.rows("acme", "SELECT size FROM bills"), [[size]])
        for sql in ["SELECT size FROM bills", "SELECT total FROM totals"]:
            loaded = query(f"{sql} WHERE _db IN ('acme', 'shop-0') ORDER BY _db")
            expect(sql, loaded["rows"], [[size], [10]])
        expect("the feed of a formula", feed("bills", "size", f"_snapshot > {after}"), None)
        expect("a later feed", feed("bills", "size", f"_snapshot > {loaded['snapshot']}"), [])
        return int(loaded["snapshot"])

    def release(sql: str) -> int:
        before = int(query("SELECT * FROM history.jobs")["snapshot"])
        shop.publish(sql)
        assert [it for it in NAMES if not shop.upgrades(it)] == ["acme"]
        return before

    for name in NAMES:
        shop.write(name, "INSERT INTO jobs VALUES (1, 'a')", "INSERT INTO bills VALUES (1, '007')")
    shop.write("acme", "INSERT INTO jobs VALUES (2, 'a')")
    time = moment()
    unique = "CREATE UNIQUE INDEX one ON jobs(title);"
    check_default("rank", release(f"ALTER TABLE jobs ADD rank DEFAULT 5; {unique}"))
    expect("a feed by time", feed("jobs", "rank", f"_time > '{time}'"), None)
    check_default("due", release("ALTER TABLE jobs ADD due DEFAULT 'soon'"))
    retype = rebuild("bills", BILLS.format("INTEGER", 10), "id, net")
    held = check_formula(release(f"DROP VIEW totals; {retype}; {VIEW}"), 3)
    shop.write("acme", "DELETE FROM jobs WHERE id = 2")
    assert until(lambda: shop.upgrades("acme"), 60)
    mended = check_formula(held, 10)

    shop.publish("ALTER TABLE jobs ADD crew DEFAULT 'any'")
    shop.steer(pause=True)
    check_default("crew", mended)
    for sql, then in answers:
        again = c.manage("POST", "lake/query", {"app": "shop", "sql": sql, "at": then["snapshot"]})
        expect(f"{sql}, asked again,", again["rows"], then["rows"])
    finish(True, "each feed agreed with its table")
