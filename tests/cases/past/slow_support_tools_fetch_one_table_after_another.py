"""An export, a diff, a restore or a fork waits for the store once or more for each of 120 tables.

A wait is a request for a Parquet file that is sent while no other is under way. Each tool runs on a
lake node that has just started.
"""

import time

from disks_kit import Request
from slow_store_kit import Store, cold, lake_on
from support_kit import TABLES, fill, tools
from wide_kit import judge


class CountsWaits(Store):
    under_way = waits = 0
    is_counting = False

    def count_and_wait(self, request: Request) -> bool:
        if self.is_counting and request.key.endswith(".parquet"):
            with self.lock:
                self.waits += self.under_way == 0
                self.under_way += 1
            time.sleep(0.1)
            with self.lock:
                self.under_way -= 1
        return super().count_and_wait(request)


def waits_of(name: str) -> int:
    store.waits, store.is_counting = 0, True
    every[name]()
    store.is_counting = False
    return store.waits


store = CountsWaits()
with lake_on(store, shards=1) as c:
    every = tools(c, *fill(c))
    waits = {name: cold(c, store, waits_of, name).answer for name in every}
    print(waits)
    judge(0.1, "as many waits as tables", {name: n / TABLES for name, n in waits.items()})
