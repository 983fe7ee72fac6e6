"""A restore of one table takes a job away, and an old client sees its photos under the next job."""

# A release has dropped the photos, so the restore doesn't see their key. It may be refused, as it is
# with --control, where the release adds a column instead.

from harness import finish
from schemas_kit import workspace
from truth_kit import CONTROL

SCHEMA = """CREATE TABLE jobs(id INTEGER PRIMARY KEY, customer TEXT);
CREATE TABLE photos(job_id INTEGER NOT NULL REFERENCES jobs ON DELETE CASCADE, url TEXT);"""

with workspace(SCHEMA) as w:
    w.write("INSERT INTO jobs VALUES (1, 'Cy')")
    moment = w.moment()
    w.write("INSERT INTO jobs VALUES (2, 'Ann')", "INSERT INTO photos VALUES (2, 'anns-house.jpg')")
    w.publish("ALTER TABLE jobs ADD x;" if CONTROL else "DROP TABLE photos;")
    w.upgrade()
    w.restore_or_pass(moment, table="jobs")
    w.write("INSERT INTO jobs(customer) VALUES ('Bob')", version=1)
    got = w.rows("SELECT url FROM jobs JOIN photos ON job_id = id WHERE customer = 'Bob'", 1)
    finish(got == [], f"expected Bob's job with no photo, got {got}")
