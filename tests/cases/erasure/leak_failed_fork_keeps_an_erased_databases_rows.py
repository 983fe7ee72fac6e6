"""The rows that a failed fork had copied outlast the erasure of their source.

ER3: no file has the bytes once the erasure is complete. Forks stay, but one that failed was never a database of
its own. Here its lake node is killed once the first rows have reached the other region.

With --control, there is no fork.
"""

from contextlib import suppress

from erasure_kit import parquet_values
from harness import Failure, finish, until
from operator_kit import CONTROL, JOBS
from operators_kit import erasure, files_with, quiet, started
from spares import read_plain

SECRET = "the-erased-customers-address"
FILL = f"""WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 20000)
INSERT INTO jobs(note) SELECT '{SECRET}' || i FROM n"""

with started({"us-east": 3, "eu-west": 3}, ("[lake]", "[lake]\nerase_seconds = 10")) as s:

    def fork_fails(copy: str) -> bool:
        fork = s.launch("db", "create", copy, "--region", "eu-west", "--from", "acme")
        assert until(lambda: any("eu-west" in it for it in files_with(s, SECRET)), 90)
        s.kill("lake")
        fork.kill()
        fork.wait()
        s.start()
        s.settle()

        def outcome() -> str | None:
            with suppress(Failure):
                s.manage("GET", f"databases/{copy}")
                return "whole"
            forks = s.manage("POST", "databases/acme/erase", {})["forks"]
            return "failed" if all(it["deleted"] for it in forks) else None

        assert until(outcome, 120)
        if outcome() == "failed":
            return True
        s.must("db", "erase", copy, "--yes")
        assert until(lambda: erasure(s, copy)["complete"], 90)
        return False

    s.publish(1, JOBS)
    s.create("acme")
    for _ in range(6):
        s.rows("acme", FILL)
    quiet(s)
    assert CONTROL or any(fork_fails(f"copy-{n}") for n in range(3))

    s.must("db", "erase", "acme", "--yes")
    assert until(lambda: erasure(s, "acme")["complete"], 90)
    left = files_with(s, SECRET)
    for file in s.data("store-1").rglob("*"):
        with suppress(OSError):
            data = read_plain(file)
            left += [file.name] * any(SECRET.encode() in it for it in [data, *parquet_values(data)])
    finish(not left, f"the erasure is complete, and these have its rows: {left}")
