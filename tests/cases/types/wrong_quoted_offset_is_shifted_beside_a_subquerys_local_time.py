"""Beside a local time that a subquery has computed, a quoted local time with its offset is shifted to UTC in silence.

H5. The job began at 11:00 in Athens, and PostgreSQL finds it by '11:00+02:00'. The binder can't tell a subquery's timestamp
from a table's, which is in UTC. A refusal passes. With --control the quoted time has no offset.
"""

from harness import cluster, finish
from user_kit import IS_CONTROL, lake_or_refusal

LOCAL = "SELECT at AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Athens' AS began FROM jobs"
TIME = "2027-01-05T11:00:00" + ("" if IS_CONTROL else "+02:00")

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, at DATETIME)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, '2027-01-05 09:00:00')")
    got = lake_or_refusal(c, "field", f"SELECT count(*) FROM ({LOCAL}) j WHERE began = '{TIME}'")
    finish(isinstance(got, str) or got == [[1]], f"the local time found {got}")
