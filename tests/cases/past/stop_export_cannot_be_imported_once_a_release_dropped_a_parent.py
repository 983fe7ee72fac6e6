"""Once a release has dropped a parent table, a healthy database's export is refused by `--app`."""

# C3, C4. schema-changes.md: "A foreign key whose parent table is gone constrains nothing", and the home
# takes such rows. But `Trial::finish` (transfer/src/fit.rs:144) counts each of them as broken, and says
# to "migrate the file first". The control keeps the parent.

import sys

from harness import cluster, finish

with cluster() as c:
    c.publish(
        "field",
        1,
        """CREATE TABLE teams(id INTEGER PRIMARY KEY);
        CREATE TABLE jobs(id INTEGER PRIMARY KEY, team REFERENCES teams);""",
    )
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO teams VALUES (1)")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 1)")
    c.publish(
        "field", 2, "CREATE TABLE more(a);" if "--control" in sys.argv else "DROP TABLE teams;"
    )
    c.rows("acme", "INSERT INTO jobs VALUES (2, 1)")
    file = c.folder / "acme.sqlite"
    c.cli("db", "export", "acme", file).check_returncode()
    done = c.cli("db", "create", "copy", "--region", c.region, "--from", file, "--app", "field")
    finish(done.returncode == 0, done.stderr.strip() or "it was imported")
