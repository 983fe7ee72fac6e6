"""The newest snapshot's id falls, if the store goes back a moment and the committer dies."""

from harness import finish
from swap_kit import falls, three_lakes

for _ in range(5):
    with three_lakes() as c:
        head = c.folder / "store/objects/head"
        if fall := falls(c, head.read_bytes, head.write_bytes):
            finish(False, fall)
finish(True, "no snapshot fell")
