"""A restore goes through releases that copy only some of a table's or a column's values, and then drop it."""

from harness import Failure, cluster, finish
from moves_kit import DROP, OTHER, SAME, complaints, copy, moved
from schemas_kit import rebuild

LOSSY = {
    "blanked": [copy(OTHER, "id, NULL, cost") + DROP],
    "constant": [copy(SAME, "id, 'unknown', cost") + DROP],
    "alike": [copy(OTHER, "id, substr(payer, 1, 1), cost * 100") + DROP],
    "beside-a-new-column": [
        copy(OTHER + ", code", "id, iif(id = 1, payer, ''), cost, 'N' || id") + DROP
    ],
    "converted-beside-a-new-column": [
        copy(OTHER + ", code", "id, substr(payer, 1, 1), cost, 'N' || id") + DROP
    ],
    "column-beside-a-new-one": [
        """ALTER TABLE invoices ADD tens; ALTER TABLE invoices ADD code;
        UPDATE invoices SET tens = cost / 8 + 1, code = 'N' || id; ALTER TABLE invoices DROP cost;"""
    ],
    "alike-and-filled": [copy(OTHER, "id, ifnull(substr(payer, 1, 1), '?'), cost") + DROP],
    "filtered": [copy(OTHER, "id + 10, upper(payer), cost * 100", "id <> 2") + DROP],
    "distinct": [copy("payer", "DISTINCT payer") + DROP],
    "as-select": ["CREATE TABLE bills AS SELECT * FROM invoices WHERE cost < 9;" + DROP],
    "into-an-old-table": [
        "INSERT INTO papers(who, amount) SELECT payer, cost FROM invoices WHERE id < 4;" + DROP
    ],
    "ignored": ["INSERT OR IGNORE INTO papers SELECT * FROM invoices;" + DROP],
    "scratch": [
        f"""CREATE TEMP TABLE s AS SELECT * FROM invoices; {DROP} DELETE FROM s WHERE id = 2;
        CREATE TABLE bills({SAME}); INSERT INTO bills SELECT * FROM s; DROP TABLE s;"""
    ],
    "trigger": [
        f"""CREATE TABLE bills({SAME}); CREATE TRIGGER t AFTER UPDATE ON invoices BEGIN
        INSERT INTO bills VALUES (OLD.id, NULL, OLD.cost); END; UPDATE invoices SET id = id; {DROP}"""
    ],
    "split": [copy(SAME, "*", "payer = 'Ann'") + copy(SAME, "*", "payer <> 'Ann'", "rest") + DROP],
    "dropped-later": [copy(SAME, "id, NULL, cost"), DROP],
    "second-move": [
        copy(SAME, "*", into="first") + DROP,
        "CREATE TABLE bills AS SELECT * FROM first WHERE id > 1; DROP TABLE first;",
    ],
    "column": [
        """ALTER TABLE invoices ADD cents; UPDATE invoices SET cents = cost * 100 WHERE id < 4;
        ALTER TABLE invoices DROP cost;"""
    ],
    "column-to-a-table": [
        copy("invoice, name", "id, payer", "id > 1") + "ALTER TABLE invoices DROP payer;"
    ],
    "column-in-a-rebuild": [
        rebuild(
            "invoices",
            "(id INTEGER PRIMARY KEY, payer TEXT, tens INT)",
            "id, payer, tens",
            "id, payer, cost / 10",
        )
    ],
}


def check(name: str, retires: bool) -> str | None:
    w, then = moved(c, name, LOSSY[name], retires)
    try:
        w.restore(then)
        return f"{w.name} went through"
    except Failure as failure:
        said = str(failure)
        needed = ["can't all be found", f"--with-release {w.version}", "db create", "db export"]
        if not all(it in said for it in needed) or "--without-release" in said:
            return f"{w.name}: {said}"
    assert w.rows("SELECT body FROM notes") == [["later"]]
    w.restore(then, with_releases=[w.version])
    assert w.rows("SELECT body FROM notes") == []
    return None


with cluster() as c:
    wrong = complaints(check, LOSSY)
    w, then = moved(c, "narrow", LOSSY["filtered"], False)
    ways: list[dict[str, object]] = [
        {"table": "bills"},
        {"only_deleted": True},
        {"without_releases": [2]},
    ]
    for options in ways:
        try:
            w.restore(then, **options)
            wrong.append(f"{options} went through")
        except Failure as failure:
            assert "can't all be found in bills" in str(failure), failure
    w.restore_or_fail(then, table="notes")
    finish(not wrong, f"expected each restore to be refused, got {wrong}")
