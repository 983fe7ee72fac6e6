"""An erasure is called complete while the bucket, or a region, has been put back and has its bytes again.

ER3: no file has the bytes once the erasure is complete.

With --control, the copies are made after the erasure.
"""

from contextlib import suppress

from harness import Failure, finish, until
from operator_kit import CONTROL, JOBS
from operators_kit import (
    copy_folders,
    erasure,
    files_with,
    put_bucket_back,
    put_folders_back,
    quiet,
    reseed,
    started,
)

SECRET = "the-erased-customers-address"
REGIONS = {"us-east": 3, "eu-west": 3, "ap-south": 3}

with started(REGIONS, ("[lake]", "[lake]\nerase_seconds = 10")) as s:

    def becomes(complete: bool) -> bool:
        def says_so() -> bool:
            with suppress(Failure):
                return bool(erasure(s, "acme")["complete"] == complete)
            return False

        return until(says_so, 90)

    def erase() -> None:
        s.must("db", "erase", "acme", "--yes")
        assert becomes(complete=True)
        quiet(s)

    s.publish(1, JOBS)
    s.create("acme")
    s.rows("acme", f"INSERT INTO jobs VALUES (1, '{SECRET}')")
    quiet(s)
    if CONTROL:
        erase()
    copy_folders(s, "us-east")
    backup = s.back_up()
    erase()

    put_folders_back(s, "us-east")
    s.start()
    if not becomes(complete=CONTROL):
        finish(False, f"{erasure(s, 'acme')}, and these have its rows: {files_with(s, SECRET)}")
    reseed(s)
    assert becomes(complete=True) and not files_with(s, SECRET)

    put_bucket_back(s, backup)
    if not becomes(complete=CONTROL):
        finish(False, f"after the bucket was put back: {erasure(s, 'acme')}")
    reseed(s)
    finish(becomes(complete=True), f"in the end: {erasure(s, 'acme')}")
