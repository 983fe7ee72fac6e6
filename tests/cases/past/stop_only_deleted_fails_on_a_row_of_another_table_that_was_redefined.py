"""`--only-deleted --table jobs` fails on a junk row that was cleared out of another table, since made STRICT."""

# C2, E2. The control's cleared row is an integer.

import sys

from harness import call, cluster, finish, now, patiently

CONTROL = "--control" in sys.argv

with cluster() as c:

    def run(sql: str) -> None:
        body = {"requests": [{"type": "sequence", "sql": sql}, {"type": "close"}]}
        reply = patiently(lambda: call("POST", f"{c.url}/db/acme/v2/pipeline", body, c.token), 30)
        assert reply["results"][0]["type"] == "ok", reply

    c.create("acme")
    junk = 2 if CONTROL else "'n/a'"
    run(f"""CREATE TABLE jobs(id INTEGER PRIMARY KEY, title); INSERT INTO jobs VALUES (1, 'roof');
            CREATE TABLE stock(id INTEGER PRIMARY KEY, n INT);
            INSERT INTO stock VALUES (1, 1), (2, {junk})""")
    then = now()
    run("""BEGIN; CREATE TABLE new(id INTEGER PRIMARY KEY, n INT) STRICT;
           INSERT INTO new SELECT * FROM stock WHERE id = 1;
           DROP TABLE stock; ALTER TABLE new RENAME TO stock; COMMIT; DELETE FROM jobs""")
    done = c.cli("db", "restore", "acme", then, "--only-deleted", "--table", "jobs")
    said = " ".join((done.stdout.strip() or done.stderr.strip().splitlines()[-1]).split())
    finish(done.returncode == 0, f"the restore said {said[:170]!r}")
