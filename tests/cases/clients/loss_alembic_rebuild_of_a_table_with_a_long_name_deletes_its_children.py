"""Alembic's batch mode silently deletes the children of a table whose name has over 37 characters."""

# T5; apps.md: "Alembic's batch mode needs no pragma". Alembic names its copy f"_alembic_tmp_{name}"[0:50]
# (operations/batch.py:_calc_temp_name). engine/src/runner/references.rs:drops_to_rebuild looks for the uncut name, finds no
# copy, and lets DROP TABLE cascade. This sends Alembic's statements through SQLAlchemy.
# The control's name has 37 characters.

import sys

from clients_kit import allow_pythons_libsql
from connectors_kit import need
from harness import CHECKOUT, cluster, finish

sys.path += map(str, CHECKOUT.glob("tests/clients/.venv/lib/*/site-packages"))
sqlalchemy = need("sqlalchemy")
NAME = "customer_site_inspection_checklist_templates"[: 37 if "--control" in sys.argv else None]
COPY = f"_alembic_tmp_{NAME}"[:50]

with cluster("--lakes", 1) as c:
    c.create("acme")
    allow_pythons_libsql(c, "acme")
    c.rows("acme", f"CREATE TABLE {NAME}(id INTEGER PRIMARY KEY, title TEXT)")
    c.rows("acme", f"CREATE TABLE items(template INTEGER REFERENCES {NAME}(id) ON DELETE CASCADE)")
    c.rows("acme", f"INSERT INTO {NAME} VALUES (1, 'Boiler'), (2, 'Pump')")
    c.rows("acme", "INSERT INTO items VALUES (1), (1), (2)")
    url = f"sqlite+libsql://{c.url.removeprefix('http://')}/db/acme/"
    with sqlalchemy.create_engine(url).begin() as connection:
        for sql in (
            f"CREATE TABLE {COPY} (id INTEGER, title TEXT NOT NULL, PRIMARY KEY (id))",
            f"INSERT INTO {COPY} (id, title) SELECT id, title FROM {NAME}",
            f"DROP TABLE {NAME}",
            f"ALTER TABLE {COPY} RENAME TO {NAME}",
        ):
            connection.exec_driver_sql(sql)
    items: int = c.rows("acme", "SELECT count(*) FROM items")[0][0]
    finish(items == 3, f"the migration succeeded, and left {items} of 3 children")
