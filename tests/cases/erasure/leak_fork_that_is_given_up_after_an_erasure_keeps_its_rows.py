"""A fork that has failed, but that the catalog has yet to give up, keeps its source's rows past the erasure.

ER3, and docs/erasing.md: a fork "that had failed goes with its source".

With --control, the erasure waits until the fork has been given up.
"""

from contextlib import suppress

from erasure_kit import parquet_values
from harness import finish, until
from operator_kit import CONTROL, JOBS
from operators_kit import erasure, files_with, quiet, started
from spares import read_plain

SECRET = "the-erased-customers-address"
FILL = f"""WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 20000)
INSERT INTO jobs(note) SELECT '{SECRET}' || i FROM n"""

with started({"us-east": 3, "eu-west": 3}, ("[lake]", "[lake]\nerase_seconds = 10")) as s:

    def is_given_up() -> bool:
        forks = s.manage("POST", "databases/acme/erase", {})["forks"]
        return all(it["deleted"] for it in forks)

    s.publish(1, JOBS)
    s.create("acme")
    for _ in range(6):
        s.rows("acme", FILL)
    quiet(s)
    fork = s.launch("db", "create", "copy", "--region", "eu-west", "--from", "acme")
    assert until(lambda: any("eu-west" in it for it in files_with(s, SECRET)), 90)
    s.kill("lake")
    print("the fork:", fork.communicate()[0].strip())
    assert fork.returncode != 0
    s.start()
    s.settle()
    assert not CONTROL or until(is_given_up, 150)
    print(s.must("db", "erase", "acme", "--yes"))
    assert until(is_given_up, 150), "the fork became whole"
    assert until(lambda: erasure(s, "acme")["complete"], 90)
    left = files_with(s, SECRET)
    for file in s.data("store-1").rglob("*"):
        with suppress(OSError):
            data = read_plain(file)
            left += [file.name] * any(SECRET.encode() in it for it in [data, *parquet_values(data)])
    finish(not left, f"the erasure is complete, and these have its rows: {left}")
