"""A restore's preview, and its refusal, name a table that a release changed and dropped `__hidden__t2`.

Promise: docs/support.md: a preview says what each release does to the rows.
"""

from harness import cluster, finish
from rollouts_kit import Shop

SCHEMA: str = """CREATE TABLE jobs(id INTEGER PRIMARY KEY);
CREATE TABLE vans(job REFERENCES jobs ON DELETE CASCADE, plate)"""

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.write("acme", "INSERT INTO jobs VALUES (1)", "INSERT INTO vans VALUES (1, 'b-1')")
    moment: str = c.manage("GET", "history/acme/timeline?to=now")["to"]["moment"]
    for release in ("UPDATE vans SET plate = upper(plate); DROP TABLE vans", "DELETE FROM jobs"):
        shop.publish(release)
        assert shop.upgrades("acme")
    said: str = ""
    for options in (["--preview"], []):
        done = c.cli("db", "restore", "acme", moment, *options)
        said += done.stdout + done.stderr
finish("vans" in said and "__hidden__" not in said, f"it said {said!r}")
