"""An admin's or an app's token can't listen after a plain LSN if an earlier database of the name was written off.

F1. Nothing says how far that one had got, so any LSN may be its own. Tidewater 0.4.0 serves the listener.
"""

from harness import finish
from operator_kit import JOBS
from operators_kit import started, write_off

with started({"us-east": 3, "eu-west": 3, "ap-south": 3}) as s:
    s.publish(1, JOBS)
    s.create("acme", "eu-west")
    s.lake("SELECT * FROM jobs")
    s.destroy("eu-west")
    write_off(s, "eu-west", to="us-east")
    s.manage("DELETE", "databases/acme")
    s.create("acme")
    for n in range(20):
        s.rows("acme", f"INSERT INTO jobs VALUES ({n}, 'new')")
    connection = s.connect("us-east-1", 30)
    headers = {"Authorization": f"Bearer {s.token}"}
    connection.request("GET", "/db/acme/changes?after=20", headers=headers)
    reply = connection.getresponse()
    finish(reply.status == 200, f"the listener got status {reply.status}")
