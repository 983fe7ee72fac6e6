"""Large writes that queue for 3 s on the way to their home lose their lease, each time they are sent."""

# Nothing fails. The link to the home carries 2 MB a second, and six clients each send 4 MB through an
# edge of another region, so all need 12 s. Each sends again when told to, as the manual says.
# With --control the link carries 20 MB a second.

import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import SEND_AGAIN, Failure, call, finish, until
from known_kit import regions
from nodes import find, leader
from stress_kit import behind_link

RATE = 20_000_000 if "--control" in sys.argv else 2_000_000
CLIENTS, SIZE, PATIENCE = 6, 4_000_000, 45

with regions(2) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE photos(size)")
    home, door = leader(c, "acme")["name"], find(c, "eu-west-1")[0]["url"].rstrip("/")
    link = behind_link(c, home, "peer_port")
    assert until(lambda: leader(c, "acme")["name"] == home, 60), "it does not lead again"
    time.sleep(2)
    link.bytes_a_second = RATE
    refusals: Counter[str] = Counter()
    began = time.monotonic()

    def upload(_: int) -> float | None:
        value = {"type": "text", "value": "x" * SIZE}
        stmt = {"sql": "INSERT INTO photos VALUES (length(?))", "args": [value]}
        body = {"requests": [{"type": "execute", "stmt": stmt}, {"type": "close"}]}
        while time.monotonic() < began + PATIENCE:
            try:
                reply = call("POST", f"{door}/db/acme/v2/pipeline", body, c.token)
                assert reply["results"][0]["type"] == "ok", reply
                return round(time.monotonic() - began, 1)
            except Failure as failure:
                refusals[str(failure)] += 1
                if failure.code not in SEND_AGAIN:
                    break
                time.sleep(0.2)
        return None

    with ThreadPoolExecutor(CLIENTS) as pool:
        times = list(pool.map(upload, range(CLIENTS)))
    finish(
        None not in times and not refusals,
        f"expected {CLIENTS} writes and no refusal, got writes after {times} s, "
        f"with {link.carried // 10**6} MB carried, and {dict(refusals)}",
    )
