"""A paused retirement holds a database on a release that is then withdrawn. It must still be undone, forked and resumed."""

from harness import Failure, cluster, finish
from rollouts_kit import Shop

with cluster() as c:

    def read(path: str) -> object:
        try:
            return c.rows(path, "SELECT * FROM jobs")
        except Failure as failure:
            return failure.code

    def run(*arguments: str) -> None:
        done = c.cli(*arguments)
        assert done.returncode == 0, done.stdout + done.stderr

    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, price)", "acme")
    shop.write("acme", "INSERT INTO jobs VALUES (1, 5)")
    shop.publish("ALTER TABLE jobs ADD due; UPDATE jobs SET price = 0")
    assert shop.upgrades("acme")
    shop.publish("ALTER TABLE jobs ADD note", retire_before=2)
    shop.steer(pause=True)
    shop.withdraw()
    shop.steer(withdraw=True, version=2)
    got = [read("acme/schema/1"), read("acme/schema/2")]
    if got != [[[1, 0]], "VERSION_RETIRED"]:
        finish(False, f"under the pause, versions 1 and 2 get {got}")
    run("db", "restore", "--app", "shop", "--undo-upgrade", "2")
    run(
        "db",
        "create",
        "fork",
        "--from",
        "acme",
        "--region",
        c.manage("GET", "databases/acme")["region"],
    )
    got = [read("acme/schema/1"), read("fork/schema/1")]
    shop.steer(percent=100)
    shop.newest = 5
    shop.write("acme/schema/5", "UPDATE jobs SET price = price")
    assert read("acme/schema/1") == "VERSION_RETIRED"
    got += [read("acme"), read("fork/schema/5")]
    got += [[it] for it in c.lake("shop", "SELECT id, price FROM jobs")]
finish(got == [[[1, 5]]] * 6, f"the homes and the lake have {got}")
