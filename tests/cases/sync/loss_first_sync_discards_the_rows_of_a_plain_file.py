"""Turso's client replaces a plain SQLite file at its path with the home's database, and says nothing.

Cause: its first download writes over any file that lacks its metadata, and its request is the same as for no file.
"""

import sqlite3
from contextlib import closing

from harness import cluster, finish
from live_kit import TURSO_JS
from phones_kit import Phone

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
    c.create("acme", "field")
    phone = Phone(c, TURSO_JS, "acme/schema/1")
    with closing(sqlite3.connect(phone.folder / "local.db")) as plain:
        plain.executescript(
            "CREATE TABLE jobs(id INTEGER PRIMARY KEY); INSERT INTO jobs VALUES (1)"
        )
    refusal = phone.refusal("push", "pull")
    got = phone.answer("SELECT * FROM jobs")
    finish(bool(refusal) or got == [[1]], f"the file has {got}, after {refusal or 'no error'}")
