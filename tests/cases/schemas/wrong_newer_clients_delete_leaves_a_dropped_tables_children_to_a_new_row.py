"""A newer client deletes a job and makes another, and an old client sees the first one's photos."""

# The dropped table's key would have refused the delete, so it has no action to take, and the next job
# gets the same id. With --control the key cascades.

from harness import finish
from schemas_kit import workspace
from truth_kit import CONTROL

ACTION = "ON DELETE CASCADE" if CONTROL else ""
SCHEMA = f"""CREATE TABLE jobs(id INTEGER PRIMARY KEY, customer TEXT);
CREATE TABLE photos(job_id INTEGER NOT NULL REFERENCES jobs {ACTION}, url TEXT);"""

with workspace(SCHEMA) as w:
    w.write("INSERT INTO jobs VALUES (1, 'Ann')", "INSERT INTO photos VALUES (1, 'anns-house.jpg')")
    w.publish("DROP TABLE photos;")
    w.write("DELETE FROM jobs", "INSERT INTO jobs(customer) VALUES ('Bob')", version=2)
    got = w.rows("SELECT customer, url FROM jobs LEFT JOIN photos ON job_id = id", 1)
    finish(got == [["Bob", None]], f"expected Bob's job with no photo, got {got}")
