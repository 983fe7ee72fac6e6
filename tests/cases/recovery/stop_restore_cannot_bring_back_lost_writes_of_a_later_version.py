"""After a reseed, a restore can't bring back the lost writes if the old rows block a release made since."""

# R6, C2. The home can't upgrade, as the write that mended it is lost. So the moment has a later
# version than the home. The control mends the rows before the images are taken.

from harness import finish, now
from operator_kit import CONTROL, site

with site({"us-east": 3, "eu-west": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT);")
    s.create("acme", "eu-west")
    s.rows("acme", f"INSERT INTO jobs VALUES (1, 'x'), (2, '{'y' if CONTROL else 'x'}')")
    s.take_images("eu-west")
    s.rows("acme", "UPDATE jobs SET title = 'y' WHERE id = 2")
    s.publish(2, "CREATE UNIQUE INDEX one ON jobs(title); ALTER TABLE jobs ADD COLUMN cost INT;")
    s.rows("acme", "INSERT INTO jobs VALUES (3, 'z', 9)")
    then = now()
    s.rows(f"acme/at/{then}", "SELECT 1")
    s.reseed_from_images("eu-west")
    code, said = s.cli("db", "restore", "acme", then)
    ids = s.ids("acme")
    finish(
        ids == [1, 2, 3], f"the restore said {said.splitlines()[-1]!r}, and acme has the jobs {ids}"
    )
