"""A resharding beside a damaged shared file stops the lake for every app, as the new shards can't be loaded.

P8. One bit of one note's value is flipped. The resharding must be refused until the file is mended.
"""

from contextlib import suppress

from disks_kit import S3
from harness import Failure, finish, until
from shards_kit import damage_file_with, two_apps, write_note

store = S3()
with two_apps(store) as c:

    def check_count(count: int) -> None:
        c.rows("bolt", "INSERT INTO notes(body) VALUES (NULL)")
        c.rows("acme", f"INSERT INTO jobs VALUES ({count})")
        try:
            assert c.lake("field", "SELECT count(*) FROM jobs") == [[count]]
        except Failure as failure:
            finish(False, f"the sound app's query got {failure}")

    def is_in_use() -> bool:
        with suppress(Failure):
            c.lake("other", "SELECT body IS NULL FROM notes")
        return bool(c.manage("GET", "lake")["damaged"])

    notes = [write_note(c), write_note(c)]
    damage_file_with(store, *notes)
    assert until(is_in_use, 60)
    try:
        c.manage("POST", "lake/reshard", {"shards": 4})
    except Failure as failure:
        assert failure.code == "CONFLICT" and ".parquet" in str(failure), failure
    check_count(2)
    with store.lock:
        damaged = bytes([notes[0][0] ^ 1]) + notes[0][1:]
        store.objects.update({k: it.replace(damaged, notes[0]) for k, it in store.objects.items()})
    assert c.manage("POST", "lake/reshard", {"shards": 4})["shards"] == 4
    check_count(3)
    finish(True, "the lake went on, and was resharded once it was mended")
