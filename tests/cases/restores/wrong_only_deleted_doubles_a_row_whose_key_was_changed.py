"""`--only-deleted` takes a row whose text key was changed for a deleted one, so it is there twice.

A client renames the part A1 to A2, and deletes B1 by mistake. The restore brings back both A1 and B1, and
the stock of A2 counts twice. docs/support.md: it brings back "The rows that have been deleted since".

Refusing the restore passes too. With --control the key is not changed.
"""

from harness import Failure, finish
from rollouts_kit import IS_CONTROL
from schemas_kit import is_refusal, workspace

STATE = "SELECT sku, stock FROM parts ORDER BY sku"
SKU = "A1" if IS_CONTROL else "A2"
RIGHT = [[SKU, 5], ["B1", 9]]

with workspace("CREATE TABLE parts(sku TEXT PRIMARY KEY, stock INT);") as w:
    w.write("INSERT INTO parts VALUES ('A1', 5), ('B1', 9)")
    then = w.moment()
    w.write(
        f"UPDATE parts SET sku = '{SKU}' WHERE sku = 'A1'", "DELETE FROM parts WHERE sku = 'B1'"
    )
    assert w.rows(STATE) == RIGHT[:1]

    before = w.rows(STATE)
    try:
        w.restore(then, only_deleted=True)
    except Failure as failure:
        assert "the body is not" not in failure.message, failure
        is_safe = is_refusal(failure) and w.rows(STATE) == before
        finish(is_safe and not IS_CONTROL, f"the restore got {failure}")
    after = w.rows(STATE)
finish(after == RIGHT, f"the restore left {after}, where {RIGHT} is right")
