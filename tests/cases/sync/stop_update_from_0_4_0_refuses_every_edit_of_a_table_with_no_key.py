"""From an update of 0.4.0 until `cluster finalize`, a phone that edits a table with no primary key can push nothing.

Promise: Y1, and docs/live.md: "No primary key: a row is found by its values". docs/operations.md lets an
operator watch an update "for as long as you like". The phone is the only writer, and 0.4.0 applies its push.
Cause: de6a9458 withholds the notes until cluster version 3, but `hazards::guards` already refuses each
change by rowid that has no note. A pull doesn't help, and the phone's writes to other tables are stuck too.
With --control, the update is finalized before the phone opens its file.
"""

import time

from harness import BINARY, finish
from live_kit import CONTROL, TURSO_JS, Phone
from operator_kit import release, site
from update_kit import front, roll

with site({"us-east": 3}, binary=release("0.4.0")) as s:
    s.start()
    s.settle()
    s.publish(1, "CREATE TABLE jobs(id TEXT PRIMARY KEY); CREATE TABLE tags(job TEXT, tag TEXT)")
    s.create("acme")
    s.rows("acme", "INSERT INTO tags VALUES ('a', 'urgent')")
    roll(s, BINARY)
    if CONTROL:
        s.must("cluster", "finalize")
        time.sleep(15)
    phone = Phone(front(s), TURSO_JS, "acme/schema/1")
    phone.sql("DELETE FROM tags WHERE tag = 'urgent'")
    phone.sql("INSERT INTO jobs VALUES ('b')")
    refusal = phone.refusal("push") and phone.refusal("pull", "push")
    phone.close()
    jobs = s.rows("acme", "SELECT id FROM jobs")
    finish(not refusal and jobs == [["b"]], f"the home has {jobs}, and the app was told: {refusal}")
