"""The newest snapshot's id falls, if the store goes back as the committer dies, and then takes no puts."""

from functools import partial

from disks_kit import Request
from harness import finish
from slow_store_kit import Store
from swap_kit import falls, three_lakes


def refuse(request: Request) -> bool:
    if request.command == "PUT":
        request.refuse(507, "XMinioStorageFull")
    return request.command == "PUT"


def put_back(store: Store, key: str, head: bytes) -> None:
    store.meddle = refuse
    store.objects[key] = head


for _ in range(8):
    store = Store()
    with three_lakes(*store.flags()) as c:
        key = next(it for it in store.objects if it.endswith("head"))
        if fall := falls(c, partial(store.objects.__getitem__, key), partial(put_back, store, key)):
            finish(False, fall)
finish(True, "no snapshot fell")
