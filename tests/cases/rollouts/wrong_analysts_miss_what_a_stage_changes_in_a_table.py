"""Analysts get a home's values, in and out of a stage that changes STRICT, types or collations."""

from harness import cluster, finish
from rollouts_kit import Shop
from schemas_kit import rebuild

# Each table before and after the release.
TABLES = {
    "loosened": ("v ANY, g ANY AS (v)) STRICT", "v, n DATETIME, g AS (coalesce(n, v)))"),
    "tightened": ("v, g AS (v))", "v ANY, n ANY DEFAULT '08', g ANY AS (coalesce(n, v))) STRICT"),
    "retyped": ("v ANY, g ANY AS (v)) STRICT", "v ANY, g ANY AS (v))"),
    "cased": ("v TEXT COLLATE NOCASE, g AS (v = 'a'))", "v TEXT, g AS (v = 'a'))"),
}
KEY = "(id INTEGER PRIMARY KEY, "

with cluster() as c:
    first = "".join(f"CREATE TABLE {name}{KEY}{old};" for name, (old, _) in TABLES.items())
    shop = Shop(c, first, "acme", "bolt")
    for db in ("acme", "bolt"):
        shop.write(db, *(f"INSERT INTO {name}(v) VALUES ('007'), ('A')" for name in TABLES))
    second = "".join(rebuild(name, KEY + new, "id, v") for name, (_, new) in TABLES.items())
    shop.publish(second, ["acme"])
    assert shop.upgrades("acme")
    wrong = []
    for db in ("acme", "bolt"):
        for name in TABLES:
            read = f"SELECT g, typeof(g) FROM {name}"
            home = c.rows(f"{db}/schema/1", f"{read} ORDER BY id")
            lake = shop.query(f"{read} WHERE _db = '{db}' ORDER BY id")["rows"]
            if home != lake:
                wrong.append(f"{name} of {db} has {home}, and analysts get {lake}")
    finish(not wrong, "; ".join(wrong) or "analysts get the homes' values")
