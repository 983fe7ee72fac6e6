"""A release that computes a stored column again quotes the JSON of another stored column that it reads."""

from harness import finish, now
from schemas_kit import workspace

SCHEMA = """CREATE TABLE events(id INTEGER PRIMARY KEY, body TEXT, email TEXT,
    envelope TEXT AS (json_object('body', body)) STORED,
    letter TEXT AS (json_object('to', email, 'envelope', envelope)) STORED)"""
ASK = "SELECT envelope, letter FROM events"

with workspace(SCHEMA) as w:
    w.write("INSERT INTO events(body, email) VALUES (json_object('job', 7), 'a@example.com')")
    before = w.rows(ASK)
    w.publish("ALTER TABLE events ALTER COLUMN email TO email TEXT COLLATE NOCASE")
    after = [w.rows(ASK, 2), w.rows(ASK, at=now())]
    finish(after == [before] * 2, f"the home had {before}, and it and its past have {after}")
