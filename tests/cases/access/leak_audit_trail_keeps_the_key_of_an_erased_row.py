"""The audit trail holds no rows, so a key whose history was read goes with an erased database."""

from contextlib import suppress

from harness import cluster, finish, until

EMAIL = "q7Zk2VwXe9LbT4nYc1HsG8dR@example.com"

with cluster("--set", "lake.erase_seconds=4") as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE patients(email TEXT PRIMARY KEY)")
    c.rows("acme", f"INSERT INTO patients VALUES ('{EMAIL}')")
    c.cli("db", "row", "acme", "patients", EMAIL).check_returncode()
    c.cli("db", "erase", "acme", "--yes").check_returncode()
    trail = c.cli("audit", "--db", "acme", "--json").stdout
    assert "patients" in trail, trail
    if EMAIL in trail:
        finish(False, "the audit trail gives the key of an erased row")
    assert until(lambda: c.manage("GET", "databases/acme/erasures")["erasures"][0]["complete"], 90)
    for file in c.folder.rglob("*"):
        with suppress(OSError):
            if EMAIL.encode() in file.read_bytes():
                finish(False, f"{file} keeps the key of an erased row")
finish(True, "the read is audited, and no file has the key")
