"""A libSQL file of 0.4.0 takes a write with `offline: true`, and its push must then be refused by that name.

Later files are read-only, so only such a one makes the client send this push.
"""

import live_kit
from harness import finish
from live_kit import LIBSQL_JS
from phones_kit import Phone
from update_kit import front
from updating_kit import finalize, old_site, update

live_kit.IN_NODE = live_kit.IN_NODE.replace("syncUrl: url", "syncUrl: url, offline: true")

with old_site() as s:
    s.publish(1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
    s.create("acme")
    phone = Phone(front(s), LIBSQL_JS, "acme/schema/1")
    phone.pull()
    phone.sql("INSERT INTO jobs VALUES (1)")
    update(s)
    finalize(s)
    refusal, got = phone.refusal("pull"), s.rows("acme", "SELECT * FROM jobs")
    finish("offline: true" in refusal and not got, f"the home has {got}, after {refusal}")
