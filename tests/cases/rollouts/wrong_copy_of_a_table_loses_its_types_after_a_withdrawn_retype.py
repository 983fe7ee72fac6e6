"""After a retype is withdrawn, CREATE TABLE AS SELECT makes untyped columns, even where it never ran.

A staged version reaches only its stage (ST1), and SQL at a home behaves as in SQLite (T5). SQLite gives
the copy's column the type of its source. Here the copy of a TEXT column has none, in a database that was
never in the stage, so `zip = 10115` finds the row in the table and not in its copy.

`keep_as_written`, in crates/schema/src/publish/withdrawal.rs, marks the column as retyped in every
database. Such a column is declared by `stored_type`, in retyping.rs, so that it stores with no affinity,
and CREATE TABLE AS takes that, and not the client's type, for the new column.
"""

from harness import cluster, finish
from rollouts_kit import IS_CONTROL, Shop

with cluster() as c:
    shop = Shop(c, "CREATE TABLE sites(id INTEGER PRIMARY KEY, zip TEXT);", "acme", "bolt")
    shop.write("bolt", "INSERT INTO sites VALUES (1, '10115')")
    change = "ADD town" if IS_CONTROL else "ALTER COLUMN zip TO zip INTEGER"
    shop.publish(f"ALTER TABLE sites {change};", ["acme"])
    shop.withdraw()
    assert shop.upgrades("bolt")

    shop.write("bolt", "CREATE TABLE archive AS SELECT * FROM sites")
    source, copy = (
        c.rows("bolt", f"SELECT id FROM {table} WHERE zip = 10115")
        for table in ("sites", "archive")
    )
    finish(source == copy == [[1]], f"the table has {source} under that zip, and its copy {copy}")
