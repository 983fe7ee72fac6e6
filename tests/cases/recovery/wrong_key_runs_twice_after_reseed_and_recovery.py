"""A reseed gives the lake a keyed write's rows but not its key, so after a recovery the repeat runs again."""

# K1. recovery.md: "The lake does have the keys' hashes, so a repeat of a request that had reached it
# gets OUTCOME_UNKNOWN and doesn't run again." The record of a reseed (history/src/reseed/rows.rs) has
# no keys, and a recovery bars only the lake's (history/src/recover.rs:150). The control's store is
# never put back.

import json
import time

from harness import finish, until
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme")

    def pay() -> str:
        statement = {"sql": "INSERT INTO jobs(note) VALUES ('paid')"}
        body = {"requests": [{"type": "execute", "stmt": statement}, {"type": "close"}]}
        headers = {"Authorization": f"Bearer {s.token}", "Idempotency-Key": "payment-1"}
        connection = s.connect("us-east-1", 30)
        connection.request("POST", "/db/acme/v2/pipeline", json.dumps(body), headers)
        return connection.getresponse().read().decode()[:120]

    def reseed() -> None:
        s.start()
        time.sleep(4)
        assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 60)
        s.settle()
        assert s.lake("SELECT id FROM jobs") == [[1]]

    s.lake("SELECT 1")
    backup = s.back_up()
    pay()
    s.lake("SELECT 1")
    time.sleep(3)
    if not CONTROL:
        s.kill("lake")
        s.put_in_store(backup)
        reseed()
    s.destroy("edge")
    reseed()
    said = pay()
    finish(
        s.ids("acme") == [1], f"expected one payment, got {s.ids('acme')}; the repeat got {said}"
    )
