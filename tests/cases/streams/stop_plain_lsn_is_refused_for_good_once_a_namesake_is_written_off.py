"""An admin's or an app's token can't listen after a plain LSN if an earlier database of the name was written off.

F1. The position of a read is a cursor, and no LSN that the earlier database can have had is one.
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
    position = s.manage("GET", "databases/acme")["lsn"]
    statuses = list[int]()
    for after in (position, 20):
        connection = s.connect("us-east-1", 30)
        headers = {"Authorization": f"Bearer {s.token}"}
        connection.request("GET", f"/db/acme/changes?after={after}", headers=headers)
        statuses.append(connection.getresponse().status)
    finish(statuses == [200, 410], f"after {position} and 20, the listener got {statuses}")
