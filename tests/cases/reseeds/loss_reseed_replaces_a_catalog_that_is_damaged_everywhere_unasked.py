"""A reseed replaces a put-back catalog that is damaged on every member without consent, or can't replace it at all.

docs/recovery.md: such a catalog can't be merged, so replacing it discards writes and takes `--yes`.
The damaged page has only old audit entries, which nothing but the merge reads.
"""

from contextlib import suppress

from harness import Failure, finish, until
from operator_kit import JOBS
from operators_kit import copy_folders, erasure_becomes, put_folders_back, quiet, reseed, started

NAME = "only-in-the-audit-trail"

with started({"us-east": 3}, ("[lake]", "[lake]\nerase_seconds = 6")) as s:
    s.publish(1, JOBS)
    s.create("acme")
    for name in [*["before"] * 60, NAME, *["after"] * 60]:
        with suppress(Failure):
            s.manage("DELETE", f"databases/{name}")
    # A purge moves every page into the packs, and leaves no copy in the log.
    s.must("db", "erase", "acme", "--yes")
    assert erasure_becomes(s, "acme", complete=True)
    quiet(s)
    copy_folders(s, "edge")
    s.create("bolt")
    s.rows("bolt", "INSERT INTO jobs(id) VALUES (1)")
    quiet(s)
    put_folders_back(s, "edge")
    for edge in s.named("edge"):
        packs = [it for it in s.data(edge).glob("**/packs/*") if NAME.encode() in it.read_bytes()]
        assert packs
        for pack in packs:
            pack.write_bytes(pack.read_bytes().replace(NAME.encode(), NAME.upper().encode()))
    s.start()

    tries: list[tuple[int, str]] = []

    def ends_or_asks() -> bool:
        tries.append(s.cli("lake", "reseed"))
        return tries[-1][0] == 0 or "--yes" in tries[-1][1]

    assert until(ends_or_asks, 120), tries[-1]
    if tries[-1][0] == 0:
        finish(False, f"the reseed went on unasked: {tries[-1][1]}")
    reseed(s)
    assert "catalog is damaged" in "".join(map(s.log, s.named("lake")))
    finish(s.ids("bolt", 60) == [1], f"it replaced the catalog after saying: {tries[-1][1]}")
