"""Under a reused name, a stream that is open when an update is finalized keeps ids that are then refused.

F1. Its listener has to reload at its next reconnection, however much later that is.
"""

from http.client import HTTPResponse

from harness import BINARY, finish
from operator_kit import JOBS, site
from streams_kit import ids
from update_kit import roll

with site({"us-east": 3}) as s:
    s.environment = {"TIDEWATER_SPEAKS": "1-2"}
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme")
    s.manage("DELETE", "databases/acme")
    db = s.create("acme")["id"]
    s.environment = {}
    roll(s, BINARY)

    def listen(after: str) -> HTTPResponse:
        connection = s.connect("us-east-1", 30)
        headers = {"Authorization": f"Bearer {s.token}", "Last-Event-ID": after}
        connection.request("GET", "/db/acme/changes", headers=headers)
        return connection.getresponse()

    given = ids(listen("0"))
    assert [next(given), next(given)] == ["0", "1"]
    s.must("cluster", "finalize")
    last = next(given, "1")
    s.rows("acme", "INSERT INTO jobs VALUES (1, 'new')")
    resumed = listen(last)
    if resumed.status != 200:
        finish(False, f"the id {last} was refused with {resumed.read().decode()}")
    again = ids(resumed)
    heard = [next(again), next(again), next(given)]
    finish(heard == [f"{it}-db{db}" for it in (1, 2, 2)], f"the ids went on with {heard}")
