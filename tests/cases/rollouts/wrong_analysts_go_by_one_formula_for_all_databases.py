"""During a stage, analysts get each database's computed columns by the released version's rules."""

from harness import cluster, finish
from rollouts_kit import Shop
from schemas_kit import rebuild

VIEW = "CREATE VIEW every AS SELECT *, typeof(code) AS kind FROM bills;"
FIRST = """(id INTEGER PRIMARY KEY, net INTEGER, code TEXT, gross INTEGER AS (net * 119 / 100),
    size INTEGER AS (length(code)), kept INTEGER AS (net + 1) STORED, next INTEGER AS (kept + 1))"""
SECOND = """(id INTEGER PRIMARY KEY, net INTEGER, code INTEGER, gross INTEGER AS (net * rate / 100),
    size INTEGER AS (length(code)), kept INTEGER AS (net + 5) STORED, next INTEGER AS (kept + 1),
    rate INTEGER NOT NULL DEFAULT 121)"""
COMPUTED = "id, gross, size, kept, next"
DATABASES = ["acme", "bolt", "cork"]


def compare(when: str) -> None:
    for sql in (f"{COMPUTED} FROM bills", f"{COMPUTED}, kind FROM every"):
        homes = [
            [db, *row]
            for db in DATABASES
            for row in c.rows(f"{db}/schema/1", f"SELECT {sql} ORDER BY id")
        ]
        lake = shop.query(f"SELECT _db, {sql} ORDER BY _db, id")["rows"]
        if lake != homes:
            finish(False, f"{when}, the homes have {homes} for {sql}, and analysts {lake}")


with cluster() as c:
    shop = Shop(c, f"CREATE TABLE bills{FIRST}; {VIEW}", *DATABASES)
    for db in DATABASES:
        shop.write(db, "INSERT INTO bills VALUES (1, 100, '007')")
    copy = rebuild("bills", SECOND, "id, net, code")
    shop.publish(f"DROP VIEW every; {copy}; ALTER TABLE bills RENAME net TO base; {VIEW}", ["bolt"])
    shop.write("bolt/schema/2", "INSERT INTO bills VALUES (2, 200, 42, 150)")
    compare("during the stage")
    shop.withdraw("bills.rate")
    assert all(shop.upgrades(db) for db in DATABASES)
    compare("after the withdrawal")
    finish(True, "analysts get each home's values")
