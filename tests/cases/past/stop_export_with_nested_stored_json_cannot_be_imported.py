"""An import refuses an export whose stored column nests JSON."""

from harness import finish, now
from schemas_kit import workspace

SCHEMA = """CREATE TABLE events(id INTEGER PRIMARY KEY, body TEXT, size AS (length(body)) STORED,
    envelope TEXT AS (json_object('body', body)) STORED UNIQUE, job AS (envelope ->> '$.body.job') STORED);"""
ASK = "SELECT * FROM events"

with workspace(SCHEMA) as w:
    w.write("""INSERT INTO events(body) VALUES (json_object('job', 7)), ('{"job":7}'), ('word')""")
    file, home = w.export(), w.rows(ASK)
    for name, options in {"plain": [], "of-app": ["--app", w.name]}.items():
        done = w.c.cli("db", "create", name, "--region", w.c.region, "--from", file, *options)
        if done.returncode:
            finish(False, f"expected the export to be imported, got {done.stderr.strip()}")
        assert w.c.rows(name, ASK) == w.c.rows(f"{name}/at/{now()}", ASK) == home
    other = (
        SCHEMA.replace("'body', body", "'text', body") + "INSERT INTO events(body) VALUES ('[1]')"
    )
    refusal = w.import_file("other", other)
    finish("computes otherwise" in str(refusal), f"another formula's values got {refusal}")
