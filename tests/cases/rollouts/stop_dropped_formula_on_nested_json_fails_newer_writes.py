"""A dropped generated column fails the newest version's writes, if it parses JSON that it has computed."""

from harness import finish
from schemas_kit import workspace

with workspace("CREATE TABLE jobs(details, site AS (details ->> 'inner' ->> 'site'))") as w:
    w.publish("ALTER TABLE jobs DROP site")
    got = w.attempt("INSERT INTO jobs VALUES (json_object('inner', 'Ring the bell'))")
    finish(got == [], f"version 2's insert got {got}")
