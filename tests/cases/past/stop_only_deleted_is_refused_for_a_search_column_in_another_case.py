"""`--only-deleted` is refused if a full-text table was made again with a column's name in another case."""

from harness import finish
from schemas_kit import workspace

with workspace() as w:
    w.write("CREATE VIRTUAL TABLE s USING fts5(title)", "INSERT INTO s VALUES ('roof')")
    then = w.moment()
    w.write("DROP TABLE s", "CREATE VIRTUAL TABLE s USING fts5(Title)")
    w.restore_or_fail(then, only_deleted=True)
    got = w.rows("SELECT title FROM s('roof')")
    finish(got == [["roof"]], f"expected the roof, got {got}")
