"""`--only-deleted` gives a row the number or mark of a living one, however the release spells that."""

from harness import Failure, finish
from schemas_kit import Workspace, is_refusal, rebuild, workspace

KEYED = "(id INTEGER PRIMARY KEY AUTOINCREMENT, payer TEXT, number INT)"
COUNTER = """CREATE TABLE counter(n); INSERT INTO counter VALUES (0);
    CREATE TRIGGER next AFTER UPDATE OF payer ON invoices BEGIN UPDATE counter SET n = n + 1;
        UPDATE invoices SET number = (SELECT n FROM counter) WHERE id = NEW.id; END;
    UPDATE invoices SET payer = payer;"""
# Each table, and a release that gives Cy at the moment what it gave Di at the home.
WAYS = {
    "exists": (
        KEYED,
        """UPDATE invoices SET number = iif(
            EXISTS (SELECT 1 FROM invoices o WHERE o.id > invoices.id), payer, 'last');""",
    ),
    "join": (
        KEYED,
        """UPDATE invoices SET number = payer;
        UPDATE invoices SET number = 'last' FROM invoices a LEFT JOIN invoices b ON b.id > a.id
            WHERE a.id = invoices.id AND b.id ISNULL;""",
    ),
    "counter": (KEYED, COUNTER),
    "keyless": (
        "(payer TEXT, number INT)",
        "UPDATE invoices SET number = (SELECT count(*) FROM invoices o WHERE o.rowid <= invoices.rowid);",
    ),
    "rebuild": (
        KEYED,
        rebuild("invoices", KEYED, "id, payer, number", "id, payer, rank() OVER (ORDER BY id)"),
    ),
}
READ = "SELECT payer, number FROM invoices"

with workspace() as first:
    wrong = []
    for name, (table, release) in WAYS.items():
        w = Workspace(first.c, f"CREATE TABLE invoices{table};", name)
        w.write("INSERT INTO invoices(payer) VALUES ('Ann'), ('Bob'), ('Cy')")
        then = w.moment()
        w.write(
            "DELETE FROM invoices WHERE payer = 'Cy'", "INSERT INTO invoices(payer) VALUES ('Di')"
        )
        w.publish(release, retire_before=2)
        w.upgrade()
        before = w.rows(READ)
        assert len({number for _, number in before}) == 3, (name, before)
        try:
            w.restore(then, only_deleted=True)
            wrong.append(f"{name}: {w.rows(READ)}")
        except Failure as failure:
            if not (is_refusal(failure) and "db create NEW" in str(failure)):
                wrong.append(f"{name}: {failure}")
            assert w.rows(READ) == before
    finish(not wrong, f"expected each to be refused, with a fork on offer, got {wrong}")
