"""A reseed gives the lake only some of a database's keys, so after a recovery a repeat runs again."""

# K1. Keys that don't fit in the reseed's record follow in others. For more than fit in one of those,
# which takes some minutes, pass 260000.

import json
import sys
from concurrent.futures import ThreadPoolExecutor

from harness import finish, until
from operator_kit import JOBS, site

COUNT = next((int(word) for word in sys.argv if word.isdigit()), 1200)
WRITERS = 24

with site({"us-east": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme")

    def pay(numbers: range) -> None:
        statement = {"sql": "INSERT INTO jobs(note) VALUES ('paid')"}
        body = json.dumps({"requests": [{"type": "execute", "stmt": statement}, {"type": "close"}]})
        connection = s.connect("us-east-1", 60)

        def is_answered(n: int) -> bool:
            headers = {"Authorization": f"Bearer {s.token}", "Idempotency-Key": f"payment-{n}"}
            connection.request("POST", "/db/acme/v2/pipeline", body, headers)
            reply = connection.getresponse()
            said = reply.read().decode()
            return reply.status == 200 or "has run already" in said

        for n in numbers:
            assert until(lambda: is_answered(n), 60)  # noqa: B023

    def pay_all(step: int) -> int:
        with ThreadPoolExecutor(WRITERS) as pool:
            list(pool.map(pay, [range(n * step, COUNT, WRITERS * step) for n in range(WRITERS)]))
        return int(s.rows("acme", "SELECT count(*) FROM jobs")[0][0])

    def reseed() -> None:
        s.start()
        assert s.wait_for_problem("put back")
        assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 90)
        s.settle()
        assert s.lake("SELECT count(*) FROM jobs") == [[COUNT]]

    s.lake("SELECT 1")
    backup = s.back_up()
    assert pay_all(1) == COUNT
    s.lake("SELECT 1")
    assert until(lambda: not any(n.get("buffer_bytes") for n in s.status()["nodes"]), 60)
    s.kill("lake")
    s.put_in_store(backup)
    reseed()
    s.destroy("edge")
    reseed()
    paid = pay_all(1 + COUNT // 5000)
    finish(paid == COUNT, f"expected {COUNT} payments, got {paid}")
