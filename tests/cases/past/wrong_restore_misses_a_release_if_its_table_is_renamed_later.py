"""A narrow restore goes through a release that it must refuse, if a later one renames or drops the table."""

from harness import Failure, finish
from schemas_kit import Workspace, is_refusal, workspace

COLUMNS = "(id INTEGER PRIMARY KEY AUTOINCREMENT, payer TEXT, number INT)"
NUMBER = "UPDATE invoices SET number = (SELECT count(*) FROM invoices o WHERE o.id <= invoices.id);"
BLANK = "UPDATE invoices SET payer = NULL;"
RENAME = "ALTER TABLE invoices RENAME TO bills;"
WAYS: dict[str, tuple[str, str, dict[str, object]]] = {
    "numbered": (NUMBER, RENAME, {"only_deleted": True}),
    "dropped": (NUMBER, "DROP TABLE invoices;", {"only_deleted": True}),
    "blanked": (BLANK, RENAME, {"only_deleted": True}),
    "table": (BLANK, RENAME, {"table": "bills"}),
    "deleted": ("DELETE FROM invoices;", RENAME, {"table": "bills", "only_deleted": True}),
}
READ = "SELECT payer, number FROM invoices"

with workspace() as first:
    wrong = []
    for name, (release, later, options) in WAYS.items():
        w = Workspace(first.c, f"CREATE TABLE invoices{COLUMNS}; CREATE TABLE notes(body);", name)
        w.write("INSERT INTO invoices(payer) VALUES ('Ann'), ('Bob'), ('Cy')")
        w.write("INSERT INTO notes VALUES ('kept')")
        then = w.moment()
        w.write("DELETE FROM invoices WHERE payer = 'Bob'", "DELETE FROM notes")
        for sql in [release, later]:
            w.publish(sql)
            w.upgrade()
        before = w.rows(READ, version=1)
        try:
            w.restore(then, **options)
            wrong.append(f"{name}: {w.rows(READ, version=1)}")
        except Failure as failure:
            if not (is_refusal(failure) and "--without-release 2" in str(failure)):
                wrong.append(f"{name}: {failure}")
            assert w.rows(READ, version=1) == before
        w.restore(then, table="notes")
        assert w.rows("SELECT body FROM notes") == [["kept"]]
    finish(not wrong, f"expected each to be refused because of release 2, got {wrong}")
