"""A restore is refused across releases that move a table or a column, though all that has a place arrives."""

from harness import Failure, Rows, cluster, finish
from moves_kit import DROP, OTHER, SAME, complaints, copy, moved
from schemas_kit import Workspace, rebuild

PAYERS = """CREATE TABLE payers(id INTEGER PRIMARY KEY, payer TEXT);
    INSERT INTO payers(payer) SELECT DISTINCT payer FROM invoices WHERE payer NOTNULL;"""
PAYER_ID = "(SELECT id FROM payers p WHERE p.payer = invoices.payer)"
SOUND = {
    "same": [copy(SAME, "*") + DROP],
    "reordered": [copy("a, b, c", "cost, payer, id") + DROP],
    "converted": [
        copy(OTHER + ", unit, paid", "id + 10, upper(payer), cost * 100, 'EUR', 0") + DROP
    ],
    "filled": [copy(SAME, "id, coalesce(payer, 'unknown'), cost") + DROP],
    "a-column-less": [copy("id INTEGER PRIMARY KEY, cost", "id, cost") + DROP],
    "as-select": ["CREATE TABLE bills AS SELECT * FROM invoices;" + DROP],
    "into-an-old-table": [
        "INSERT INTO papers(who, amount) SELECT payer, cost * 100 FROM invoices;" + DROP
    ],
    "split-by-row": [copy(SAME, "*", "id < 3") + copy(SAME, "*", "id >= 3", "rest") + DROP],
    "split-by-column": [
        copy("id, payer", "id, payer") + copy("bill, cost", "id, cost", "cost", "costs") + DROP
    ],
    "normalised": [PAYERS + copy("id, payer_id, cost", f"id, {PAYER_ID}, cost") + DROP],
    "dropped-later": [copy(SAME, "*"), "UPDATE bills SET cost = cost * 100;", DROP],
    "in-two-parts": [
        copy(SAME, "*", "id < 3"),
        "INSERT OR IGNORE INTO bills SELECT * FROM invoices;" + DROP,
    ],
    "unrelated": [f"CREATE TABLE bills({SAME}); INSERT INTO bills SELECT * FROM papers;" + DROP],
    "column": [
        """ALTER TABLE invoices ADD cents; UPDATE invoices SET cents = cost * 100;
        ALTER TABLE invoices DROP cost; ALTER TABLE invoices DROP payer;"""
    ],
    "column-normalised": [
        f"""{PAYERS} ALTER TABLE invoices ADD payer_id; UPDATE invoices SET payer_id = {PAYER_ID};
        ALTER TABLE invoices DROP payer;"""
    ],
    "columns-joined": [
        """ALTER TABLE invoices ADD facts; UPDATE invoices SET facts = json_array(payer, cost);
        ALTER TABLE invoices DROP cost; ALTER TABLE invoices DROP payer;"""
    ],
    "column-to-a-table": [
        copy("invoice, name", "id, payer", "payer NOTNULL") + "ALTER TABLE invoices DROP payer;"
    ],
    "backfill-beside-a-drop": [
        """CREATE VIEW v AS SELECT who FROM papers JOIN invoices USING (id);
        ALTER TABLE invoices ADD paid; UPDATE invoices SET paid = 1; ALTER TABLE invoices DROP payer;"""
    ],
    "rebuild": [rebuild("invoices", "(id INTEGER PRIMARY KEY, cost INT, paid)", "id, cost")],
    "column-in-a-rebuild": [
        rebuild("invoices", "(id INTEGER PRIMARY KEY, cents, paid)", "id, cents", "id, cost * 100")
    ],
}
# Their values can't be shown to arrive, so the restore may ask first.
UNPROVEN = ["converted", "split-by-row", "normalised", "column-normalised"]


def contents(w: Workspace) -> list[Rows | str]:
    return [w.attempt(f"SELECT * FROM {table}") for table in ["invoices", "papers", "bills"]]


def check(name: str, retires: bool) -> str | None:
    w, then = moved(c, name, SOUND[name], retires)
    upgraded = contents(w)
    for table in ["invoices", "papers", "bills"]:
        w.attempt(f"DELETE FROM {table}")
    try:
        w.restore(then)
    except Failure as failure:
        if name not in UNPROVEN or "`--with-release 2`" not in failure.message:
            return f"{w.name}: {failure}"
        w.restore(then, with_releases=[2])
    return None if contents(w) == upgraded else f"{w.name}: {contents(w)}"


with cluster() as c:
    wrong = complaints(check, SOUND)
    finish(not wrong, f"expected each restore to bring the rows back, got {wrong}")
