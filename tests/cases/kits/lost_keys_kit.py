"""A cluster in which 0.3.1 published releases that took away unique keys, and dropped child tables.

To write its fixture, run this file with TIDEWATER naming 0.3.1, and the archive's path.
"""

from __future__ import annotations

import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness import Cluster
from known_kit import regions, unpack_release

SCHEMA = """CREATE TABLE jobs(id INTEGER PRIMARY KEY, name TEXT COLLATE NOCASE UNIQUE);
    CREATE TABLE photos(job INT NOT NULL REFERENCES jobs ON DELETE CASCADE, url);
    CREATE TABLE tags(tag TEXT PRIMARY KEY,
        job TEXT REFERENCES jobs(name) DEFERRABLE INITIALLY DEFERRED) WITHOUT ROWID;
    CREATE TABLE users(id INTEGER PRIMARY KEY, email, phone); CREATE UNIQUE INDEX one ON users(email);
    CREATE TABLE seats(email, n); CREATE UNIQUE INDEX seat ON seats(email);"""
RELEASE = """DROP TABLE photos; DROP TABLE tags;
    DROP INDEX one; CREATE UNIQUE INDEX one ON users(phone);
    DROP INDEX seat; CREATE UNIQUE INDEX seat ON seats(email) WHERE n > 0;"""
ROWS = [
    "INSERT INTO jobs(name) VALUES ('ann'), ('bob'), ('cy'), ('di'), ('ed'), ('flo')",
    "INSERT INTO photos SELECT * FROM jobs",
    "INSERT INTO tags SELECT 'old ' || name, name FROM jobs",
    "INSERT INTO users VALUES (1, 'a', 100)",
    "INSERT INTO seats VALUES ('a', 1)",
]


@contextmanager
def updated() -> Iterator[Cluster]:
    """In `acme` and in `bolt`, version 2 has deleted every job but the first."""
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch, "cluster")
        unpack_release("lost-keys/0.3.1", folder)
        with regions(1, "--retention", "1000y", folder=folder) as c:
            yield c


def write(archive: str) -> None:
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch, "cluster")
        with regions(1, "--retention", "1000y", folder=folder) as c:
            c.publish("field", 1, SCHEMA)
            for db in ["acme", "bolt"]:
                c.create(db, "field")
                for sql in ROWS:
                    c.rows(db, sql)
            c.publish("field", 2, RELEASE)
            for db in ["acme", "bolt"]:
                c.rows(db, "DELETE FROM jobs WHERE id > 1")
            assert c.lake("field", "SELECT count(*) FROM jobs") == [[2]]
        left_out = [f"--exclude={it}" for it in ["logs", "cluster.json", "cluster.toml", "ballast"]]
        subprocess.run(["tar", "-C", folder, "-czf", archive, *left_out, "."], check=True)


if __name__ == "__main__":
    write(sys.argv[1])
