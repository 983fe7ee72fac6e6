"""After a put-back group is reseeded, diffs and row histories take new tables and columns for lost ones."""

# H6, R6. The home must not give out the lost history's ids of tables and columns again. The control
# drops the table and the column in the ordinary way.

from harness import finish, now
from operator_kit import CONTROL, site

with site({"us-east": 3, "eu-west": 3}) as s:
    s.start()
    s.settle()
    s.manage("PUT", "databases/acme", {"region": "eu-west"})
    s.rows("acme", "CREATE TABLE people(id INTEGER PRIMARY KEY, name)")
    s.rows("acme", "INSERT INTO people VALUES (1, 'Ann')")
    s.take_images("eu-west")
    s.rows("acme", "CREATE TABLE invoices(id INTEGER PRIMARY KEY, amount)")
    s.rows("acme", "INSERT INTO invoices VALUES (1, 100)")
    s.rows("acme", "ALTER TABLE people ADD COLUMN phone")
    s.rows("acme", "UPDATE people SET phone = '555'")
    then = now()
    s.rows(f"acme/at/{then}", "SELECT 1")
    if CONTROL:
        s.rows("acme", "DROP TABLE invoices")
        s.rows("acme", "ALTER TABLE people DROP COLUMN phone")
    else:
        s.reseed_from_images("eu-west")
    s.rows("acme", "CREATE TABLE notes(id INTEGER PRIMARY KEY, body)")
    s.rows("acme", "INSERT INTO notes VALUES (1, 'hello')")
    s.rows("acme", "ALTER TABLE people ADD COLUMN email")
    said = s.manage("GET", f"history/acme/diff?from={then}&to=now")["schema"]
    row = s.manage("GET", "history/acme/row?table=notes&key=%5B1%5D&to=now")["changes"]
    values = [it.get("values") for it in row]
    finish(
        not any("renamed" in it for it in said) and values == [[1, "hello"]],
        f"nothing was renamed, and the diff says {said}. Row 1 of notes has the history {values}",
    )
