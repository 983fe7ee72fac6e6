"""`--only-deleted` leaves out a row that met its CHECK under case_sensitive_like, once the parent is renamed."""

# C5. The CHECK is as it was. The control renames nothing.

import sys

from harness import call, cluster, finish, now, patiently

CONTROL = "--control" in sys.argv

with cluster() as c:

    def run(sql: str) -> None:
        body = {"requests": [{"type": "sequence", "sql": sql}, {"type": "close"}]}
        reply = patiently(lambda: call("POST", f"{c.url}/db/acme/v2/pipeline", body, c.token), 30)
        assert reply["results"][0]["type"] == "ok", reply

    c.create("acme")
    run("""CREATE TABLE sites(id INTEGER PRIMARY KEY);
           CREATE TABLE jobs(id INTEGER PRIMARY KEY, site REFERENCES sites, code CHECK (code NOT LIKE 'a%'));
           PRAGMA case_sensitive_like = ON; INSERT INTO jobs VALUES (1, NULL, 'Ab')""")
    then = now()
    run("DELETE FROM jobs;" + ("" if CONTROL else "ALTER TABLE sites RENAME TO places"))
    done = c.cli("db", "restore", "acme", then, "--only-deleted", "--table", "jobs")
    said = " ".join((done.stdout.strip() or done.stderr.strip().splitlines()[-1]).split())
    finish(len(c.rows("acme", "SELECT * FROM jobs")) == 1, f"the restore said {said[:270]!r}")
