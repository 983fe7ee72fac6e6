"""`--only-deleted` and `--table` bring a bill back but leave the total that triggers keep, with no note.

The customer then owes 5, and the bills sum to 105. docs/support.md says only "Triggers don't fire".

Each restore may be refused, or write nothing and name the table. With --control the restore is not narrowed.
"""

from harness import Failure, cluster, finish
from rollouts_kit import IS_CONTROL
from schemas_kit import Workspace, is_refusal

SCHEMA = """CREATE TABLE customers(id INTEGER PRIMARY KEY, owed INT);
CREATE TABLE bills(id INTEGER PRIMARY KEY, customer INT, amount INT);
CREATE TRIGGER added AFTER INSERT ON bills
BEGIN UPDATE customers SET owed = owed + new.amount WHERE id = new.customer; END;
CREATE TRIGGER removed AFTER DELETE ON bills
BEGIN UPDATE customers SET owed = owed - old.amount WHERE id = old.customer; END;"""
STATE = "SELECT owed, (SELECT sum(amount) FROM bills) FROM customers"
RESTORES = {"only-deleted": {"only_deleted": True}, "table": {"table": "bills"}}


def outcome(w: Workspace, options: dict[str, object]) -> tuple[bool, str]:
    w.write(
        "INSERT INTO customers VALUES (1, 0)", "INSERT INTO bills VALUES (1, 1, 100), (2, 1, 5)"
    )
    then = w.moment()
    w.write("DELETE FROM bills WHERE id = 1")
    assert w.rows(STATE) == [[5, 5]]
    try:
        reply = w.restore(then, **options)
    except Failure as failure:
        assert "the body is not" not in failure.message, failure
        return is_refusal(failure) and w.rows(STATE) == [
            [5, 5]
        ] and not IS_CONTROL, f"got {failure}"
    [[owed, billed]] = w.rows(STATE)
    if owed == billed == 5 and "bills" in str(reply):
        return not IS_CONTROL, "wrote nothing, and listed what it left"
    return owed == billed == 105, f"left {owed} owed for bills of {billed}"


with cluster() as c:
    outcomes = {
        name: outcome(Workspace(c, SCHEMA, name), options)
        for name, options in ({"whole": {}} if IS_CONTROL else RESTORES).items()
    }
finish(
    all(holds for holds, _ in outcomes.values()),
    "; ".join(f"the {name} restore {said}" for name, (_, said) in outcomes.items()),
)
