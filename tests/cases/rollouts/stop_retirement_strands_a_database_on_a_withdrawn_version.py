"""`--retire-before N` also retires N if that was withdrawn, and is accepted though a database is stuck on it.

Promise: docs/schema-changes.md: the version of a database whose upgrade has failed "can't be retired".

With --control the retirement names the withdrawal.
"""

from harness import Failure, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

with cluster() as c:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title NOT NULL)", "acme")
    shop.publish("ALTER TABLE jobs DROP title", ["acme"])
    shop.write("acme/schema/2", "INSERT INTO jobs VALUES (1)")
    shop.withdraw()
    assert not shop.upgrades("acme")
    try:
        shop.publish("", retire_before=3 if IS_CONTROL else 2)
    except Failure as failure:
        finish("acme is stuck on it" in str(failure), f"the release got {failure}")
finish(False, "the only version that could mend acme is retired")
