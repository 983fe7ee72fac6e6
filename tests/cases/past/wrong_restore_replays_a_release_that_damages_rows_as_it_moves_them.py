"""A whole restore goes through a release that blanks or deletes rows as it copies them to a table of another name."""

from harness import Failure, finish
from schemas_kit import Workspace, is_refusal, workspace

COLUMNS = "(id INTEGER PRIMARY KEY, payer TEXT)"
MOVE = f"CREATE TABLE bills{COLUMNS}; INSERT INTO bills SELECT %s; DROP TABLE invoices;"
RELEASES = {
    "blanked": MOVE % "id, NULL FROM invoices",
    "deleted": MOVE % "id, payer FROM invoices WHERE id = 1",
    "renamed": "UPDATE invoices SET payer = NULL; ALTER TABLE invoices RENAME TO bills;",
}

with workspace() as first:
    wrong = []
    for name, release in RELEASES.items():
        w = Workspace(first.c, f"CREATE TABLE invoices{COLUMNS};", name)
        w.write("INSERT INTO invoices(payer) VALUES ('Ann'), ('Bob')")
        then = w.moment()
        w.publish(release)
        w.write("INSERT INTO bills(payer) VALUES ('Cy')")
        try:
            w.restore(then)
            wrong.append(f"{name}: {w.rows('SELECT payer FROM bills')}")
        except Failure as failure:
            assert is_refusal(failure), failure
    finish(not wrong, f"expected each restore to be refused, got {wrong}")
