"""Of two versions that were published together, only the second can be withdrawn.

The second withdrawal names its version, as a request that is only repeated must take back nothing more.
"""

from harness import Failure, cluster, finish, until
from rollouts_kit import Shop, moment

SCHEMA = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, price UNIQUE, note);"

with cluster() as c:

    def withdrawn() -> list[int]:
        return [it["version"] for it in shop.status()["versions"] if it["withdrawn"]]

    def read(path: str) -> object:
        try:
            return c.rows(path, "SELECT * FROM jobs")
        except Failure as failure:
            return failure.code

    shop = Shop(c, SCHEMA, "took", "failed")
    shop.write("took", "INSERT INTO jobs VALUES (1, 5, 'pump')")
    shop.write("failed", "INSERT INTO jobs VALUES (1, 5, 'pump'), (2, 6, 'valve')")
    shop.publish("UPDATE jobs SET price = 0; ALTER TABLE jobs DROP note;")
    shop.publish("ALTER TABLE jobs ADD due;")
    assert shop.upgrades("took") and not shop.upgrades("failed")
    then = moment()
    shop.steer(pause=True)
    shop.withdraw()
    shop.steer(withdraw=True)
    assert withdrawn() == [3]
    shop.write("failed", "DELETE FROM jobs WHERE id = 2")
    for _ in range(2):
        said = c.cli("schema", "rollout", "shop", "--withdraw", "--release", 2)
    if withdrawn() != [2, 3, 4]:
        finish(False, f"two withdrawals took back only {withdrawn()}: {said.stderr}")
    assert "withdrawn by version 5" in said.stdout, said.stdout
    assert until(lambda: shop.version("took") == shop.version("failed") == 5, 60)
    assert read(f"took/at/{then}") == [[1, 0, None]]
    assert read(f"took/at/{then}/schema/2") == [[1, 0]]
    assert {read(f"took/schema/{it}") for it in (2, 3, 4)} == {"VERSION_RETIRED"}
    undone = c.cli("db", "restore", "--app", "shop", "--undo-upgrade", 2)
    assert undone.returncode == 0, undone.stderr
    c.create("new", "shop")
    shop.write("new", "INSERT INTO jobs VALUES (1, 5, 'pump')")
    got = [read(it) for it in ("took", "failed", "new", "took/schema/1", f"took/at/{moment()}")]
    got += [[it] for it in c.lake("shop", "SELECT id, price, note FROM jobs")]
finish(got == [[[1, 5, "pump"]]] * 8, f"the homes, the past and the lake have {got}")
