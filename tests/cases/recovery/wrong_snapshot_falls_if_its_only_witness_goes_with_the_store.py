"""The newest snapshot's id falls, if the store goes back a moment and the committer dies."""

# The other lake nodes must miss a commit. They rightly refuse if they have been away for 3 s, so
# a try that was too slow for that is made again. On a slow machine all may be, and then it shows nothing.

import signal
import time
from itertools import product

from harness import finish, until
from known_kit import IDS, JOBS, query, regions
from nodes import dev, find, kill, send_signal, start, through


def swap() -> tuple[int, int]:
    """The newest snapshot before the swap and after it, or 0 for a refusal."""
    with regions(1, "--lakes", 3) as c:

        def newest(name: str) -> int:
            return int((query(through(c, find(c, name)[0]), IDS) or {}).get("snapshot", 0))

        c.publish("field", 1, JOBS)
        kill(find(c, "lake-2", "lake-3"))
        c.create("acme", "field")
        c.lake("field", IDS)
        start(c, find(c, "lake-2", "lake-3"))
        assert until(lambda: newest("lake-2") and newest("lake-3"), 60)

        others, head = find(c, "lake-2", "lake-3"), c.folder / "store/objects/head"
        for pair in product(["lake-2", "lake-3"], ["us-east", "lake-1"]):
            dev(c, "cut", *pair)
        assert until(lambda: newest("lake-2"), 60)
        send_signal(others, signal.SIGSTOP)
        try:
            old = head.read_bytes()
            assert until(lambda: head.read_bytes() != old, 60)
            before = newest("lake-1")
            send_signal(find(c, "lake-1"), signal.SIGKILL)
            time.sleep(0.1)  # for a put that is on its way
            head.write_bytes(old)
        finally:
            send_signal(others, signal.SIGCONT)
        return before, newest("lake-2")


for _ in range(5):
    before, after = swap()
    if 0 < after < before:
        finish(False, f"the newest snapshot fell from {before} to {after}")
finish(True, "no snapshot fell")
