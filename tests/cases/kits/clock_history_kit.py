"""A cluster that was restored from its bucket, to before a time in which its clocks were fast."""

from __future__ import annotations

import shutil
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from harness import until
from members_kit import open_with
from operator_kit import CONTROL, Site, site
from record_kit import clock_shim, set_clock

ONE = "us-east-3"


@contextmanager
def restored_after_fast_clocks() -> Iterator[
    tuple[Site, Callable[[], None], Callable[[], dict[str, object]]]
]:
    """Job 2 is lost, and job 3 came after the restore. Also gives a way to put back one folder from
    the lost time, and one to ask which databases lack a job or have one too many."""
    with site({"us-east": 3}) as s:
        s.environment, image = clock_shim(s.folder), s.folder / "image"
        names = open_with(s, 4)

        def write(job: int) -> None:
            for name in names:
                s.rows(name, f"INSERT INTO jobs(id) VALUES ({job})")

        def put_back_one() -> None:
            s.destroy(ONE)
            shutil.move(image, s.data(ONE))

        def lacking() -> dict[str, object]:
            return {name: ids for name in names if (ids := s.ids(name, 1)) != [1, 3]}

        s.lake("SELECT 1")
        backup = s.back_up()
        s.kill()
        set_clock(s.folder, 0 if CONTROL else 3600)
        s.start()
        s.settle()
        write(2)
        s.kill()
        shutil.move(s.data(ONE), image)

        set_clock(s.folder, 0)
        s.destroy()
        s.put_in_store(backup)
        s.start()
        assert s.wait_for_problem("the catalog has stopped")
        assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 90)
        s.settle()
        write(3)
        yield s, put_back_one, lacking
