"""An import with --app silently drops the file's unique index if the app has one of that name."""

# support.md: "Anything else in the file becomes the database's own". A refusal is right too.

import sqlite3
import sys
from contextlib import closing

from harness import cluster, finish

APP = "CREATE TABLE jobs(code); CREATE INDEX by_code ON jobs(code);"
FILE = """
CREATE TABLE jobs(code);
CREATE TABLE vouchers(code);
CREATE UNIQUE INDEX by_code ON vouchers(code);
INSERT INTO vouchers VALUES ('A');
"""
IS_CONTROL = "--control" in sys.argv

with cluster() as c:
    file = c.folder / "old.sqlite"
    with closing(sqlite3.connect(file)) as made:
        made.executescript(FILE.replace("by_code", "one_code") if IS_CONTROL else FILE)
    c.publish("field", 1, APP)
    done = c.cli("db", "create", "acme", "--region", c.region, "--app", "field", "--from", file)
    if done.returncode:
        finish("BAD_REQUEST" in done.stderr or "match" in done.stderr, done.stderr.strip())
    wanted, got = [], c.rows("acme", "INSERT OR IGNORE INTO vouchers VALUES ('A') RETURNING 1")
    finish(got == wanted, f"expected {wanted} or a refusal, got {got}")
