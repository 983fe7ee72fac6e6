"""A fork outside a stage refused `--without-release` by saying that no release had come since.

Promise: errors have a true cause (E2).
"""

from harness import cluster, finish
from rollouts_kit import Shop, moment

with cluster() as c:
    shop = Shop(c, "CREATE TABLE jobs(cost)", "acme")
    shop.write("acme", "INSERT INTO jobs VALUES (12)")
    fork = ["db", "create", "copy", "--region", c.region, "--from", f"acme@{moment()}"]
    shop.publish("UPDATE jobs SET cost = 0", ["acme"])
    said = c.cli(*fork, "--without-release", 2).stderr
    c.cli(*fork).check_returncode()
    assert c.rows("copy", "SELECT cost FROM jobs") == [[12]]
finish("not rolled out to copy" in said, said)
