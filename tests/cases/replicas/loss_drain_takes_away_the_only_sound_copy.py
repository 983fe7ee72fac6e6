"""A drain lets the only member with sound pages go, before the others have repaired theirs (D5)."""

from edge_kit import attempt
from failing_kit import EVERY_PAGE, loaded_cluster, packs
from harness import finish
from nodes import find, kill

with loaded_cluster() as c:
    right, group = c.rows("acme", EVERY_PAGE), c.manage("GET", "databases/acme")["group"]
    groups = c.manage("GET", "status")["groups"]
    leaver, *others = find(c, *next(g["members"] for g in groups if g["id"] == group))
    packs(leaver)
    for file in [file for node in others for file in packs(node)]:
        with file.open("r+b") as out:
            out.seek(file.stat().st_size // 4)
            out.write(bytes(file.stat().st_size // 2))
    c.cli("cluster", "drain", leaver["name"]).check_returncode()
    kill([leaver])
    got = attempt(c, "acme", EVERY_PAGE, patience=60)
    finish(got == right, f"expected {right}, got {got}")
