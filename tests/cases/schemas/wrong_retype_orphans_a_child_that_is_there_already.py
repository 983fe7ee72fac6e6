"""A release that retypes a child's key leaves a row with no parent, which can then not be written back."""

from harness import finish, until
from schemas_kit import workspace

SCHEMA = "CREATE TABLE sites(code TEXT PRIMARY KEY); CREATE TABLE jobs(site TEXT REFERENCES sites)"

with workspace(SCHEMA) as w:
    w.write("INSERT INTO sites VALUES ('007')", "INSERT INTO jobs VALUES ('007')")
    w.publish("ALTER TABLE jobs ALTER COLUMN site TO site INTEGER REFERENCES sites")
    upgraded = w.attempt("SELECT * FROM jobs", 2)
    updated = w.attempt("UPDATE jobs SET site = site", 1)
    if "could not upgrade" not in str(upgraded) or updated != []:
        finish(False, f"version 2 reads {upgraded}, and an update by version 1 gives {updated}")
    w.publish("ALTER TABLE sites ALTER COLUMN code TO code INT")
    until(lambda: w.attempt("SELECT * FROM jobs", 3) == [["007"]], 40)
    orphans = w.attempt("PRAGMA foreign_key_check", 3)
    finish(orphans == [], f"with both sides retyped, the check gives {orphans}")
