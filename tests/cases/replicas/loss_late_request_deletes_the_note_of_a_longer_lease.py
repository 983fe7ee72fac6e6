"""A late request for a lease deletes the store's note of a longer one, which a write-off goes by.

The lake node stalls with requests in its sockets, and their edges fall silent. The script then leaves
the notes that another lake node would have left for longer leases. They must stay until the edges
themselves say that they use the short length.

Promise: W3 and P3.
"""

import signal
import time
from pathlib import Path

from harness import Json, cluster, finish, until
from nodes import find, kill, send_signal, start, stat


def leave(notes: list[Path], like: Path) -> None:
    """Only a note's name is ever read."""
    for note in notes:
        note.write_bytes(like.read_bytes())


def is_stopped(node: Json) -> bool:
    return stat(node)[0] == "T"


with cluster("--lease", "12s", "--lakes", 1, "--edge-threads", 2) as c:
    edges, lake = find(c, "edge"), find(c, "lake")
    store = find(c, "store")
    objects, pattern = Path(store[0]["dir"], "objects"), "leases%2F*%2F12000"
    assert until(lambda: len(list(objects.glob(pattern))) == len(edges), 60)
    short = list(objects.glob(pattern))
    notes = [it.with_name(it.name.removesuffix("12000") + "50000") for it in short]
    # The store learns its keys as it starts, and lists those whose files are there.
    send_signal(lake, signal.SIGSTOP)
    kill(store)
    leave(notes, short[0])
    start(c, store)
    time.sleep(2)
    for note in notes:
        note.unlink()
    send_signal(lake, signal.SIGCONT)
    time.sleep(5)

    send_signal(lake, signal.SIGSTOP)
    time.sleep(0.5)
    send_signal(edges, signal.SIGSTOP)
    assert until(lambda: all(map(is_stopped, edges)), 60)
    leave(notes, short[0])
    send_signal(lake, signal.SIGCONT)
    time.sleep(3)
    kept = sum(it.exists() for it in notes)
    send_signal(edges, signal.SIGCONT)
    assert until(lambda: not any(it.exists() for it in notes), 60), "outdated notes stay for ever"

finish(kept == len(notes), f"{kept} of {len(notes)} notes of longer leases were kept")
