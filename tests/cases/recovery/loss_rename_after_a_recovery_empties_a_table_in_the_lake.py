"""After a recovery, ALTER TABLE RENAME gives a table another's id, so the lake loses its rows."""

# P1, P4, C3, R7, R8. A recovered database makes its ordinary tables first and the tables behind its
# full-text indexes or R*Trees last (history/src/tables.rs, `definitions`), but keeps the lake's list
# in the old order (schema/src/describe.rs, `OwnSchema::rebuilt`). A renamed table is known by its place
# in that list (`follow`, `in_place`). So its rows leave history, its new ones overwrite the index's, and
# the next recovery loses them at the home too. A write-off recovers as a reseed does. The control
# renames before the recovery.

import time

from harness import Failure, finish, now, until
from operator_kit import CONTROL, site

RENAME = "ALTER TABLE todo RENAME TO jobs"

with site({"us-east": 3}) as s:

    def read(path: str) -> object:
        try:
            return s.rows(path, "SELECT * FROM jobs ORDER BY id")
        except Failure as failure:
            return str(failure)

    def lose_the_edges() -> None:
        s.rows(f"acme/at/{now()}", "SELECT 1")
        time.sleep(2)
        s.destroy("edge")
        s.start()
        s.wait_for_problem("the catalog has stopped", 20)
        assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 90)

    s.start()
    s.settle()
    s.manage("PUT", "databases/acme", {"region": "us-east"})
    s.rows("acme", "CREATE VIRTUAL TABLE search USING fts5(text)")
    s.rows("acme", "CREATE TABLE todo(id INTEGER PRIMARY KEY, title TEXT)")
    s.rows("acme", "INSERT INTO todo VALUES (2, 'boiler'), (3, 'roof')")
    if CONTROL:
        s.rows("acme", RENAME)
    lose_the_edges()
    if not CONTROL:
        s.rows("acme", RENAME)
    s.rows("acme", "INSERT INTO jobs VALUES (4, 'drain')")
    home, past = read("acme"), read(f"acme/at/{now()}")
    lose_the_edges()
    again = read("acme")
    finish(
        home == past == again == [[2, "boiler"], [3, "roof"], [4, "drain"]],
        f"the home had {home}, the lake {past}, and after another recovery the home has {again}",
    )
