"""A fork or restore blames a retype for orphans, though the next release gives them their parents back."""

from doubts_kit import insist
from harness import finish
from schemas_kit import workspace

FIRST = "CREATE TABLE sites(id TEXT PRIMARY KEY); CREATE TABLE jobs(site TEXT REFERENCES sites, n)"
READ = "SELECT site, n, (SELECT count(*) FROM pragma_foreign_key_check) FROM jobs"

with workspace(FIRST) as w:
    w.write("INSERT INTO sites VALUES ('007')", "INSERT INTO jobs VALUES ('007', 1)")
    before = w.moment()
    w.write("DELETE FROM jobs")
    # A replay stops after each release that changes rows.
    w.publish(
        "UPDATE jobs SET n = 2; ALTER TABLE jobs ALTER COLUMN site TO site INT REFERENCES sites"
    )
    w.publish("ALTER TABLE sites ALTER COLUMN id TO id INT")
    w.upgrade()
    w.c.cli("db", "create", "copy", "--region", w.c.region, "--from", f"acme@{before}")
    insist(w.c, w.name, before, option="--with-release 2")
    got = [w.c.rows("copy/schema/3", READ), w.rows(READ)]
    finish(got == [[["007", 2, 0]]] * 2, f"the fork and the restored database have {got}")
