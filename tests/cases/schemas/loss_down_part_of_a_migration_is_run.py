"""`schema publish` runs the part that undoes a migration, if sql-migrate marks it `notransaction`."""

# schema-changes.md: the part "after `-- migrate:down`, `-- +goose Down` or the like, is not run".
# A refusal is right too. The control leaves out the word `notransaction`.

import sys

from harness import cluster, finish

SECOND = """-- +migrate Up notransaction
INSERT INTO parts VALUES (2, 'valve');

-- +migrate Down notransaction
DELETE FROM parts WHERE kind = 'valve';
"""

with cluster() as c:
    folder = c.folder / "migrations"
    folder.mkdir()
    (folder / "1_parts.sql").write_text("CREATE TABLE parts(id INTEGER PRIMARY KEY, kind TEXT);")
    c.cli("schema", "publish", "field", folder).check_returncode()
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO parts VALUES (1, 'valve')")
    text = SECOND.replace(" notransaction", "") if "--control" in sys.argv else SECOND
    (folder / "2_valves.sql").write_text(text)
    done = c.cli("schema", "publish", "field", folder)
    wanted, got = [[1]] if done.returncode else [[1], [2]], c.rows("acme", "SELECT id FROM parts")
    finish(got == wanted, f"expected the parts {wanted}, got {got}")
