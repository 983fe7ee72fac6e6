"""An AUTOINCREMENT id is given twice after the withdrawal of a release that also retired a version.

Promise: the counter never falls, so no id is given twice (docs/schema-changes.md), and ST4.
Cause: `keep_counting` in crates/schema/src/publish/storing.rs keeps the counter only for
live versions, and `check_still_stored` in withdrawal.rs refuses only for lost columns. 0.4.0 has
this too. Refusing the withdrawal passes. With --control the release retires nothing.
"""

from harness import Failure, cluster, finish
from rollouts_kit import IS_CONTROL, Shop
from schemas_kit import is_refusal, rebuild

with cluster() as c:
    shop = Shop(c, "CREATE TABLE bills(id INTEGER PRIMARY KEY AUTOINCREMENT, net);", "acme")
    shop.write("acme", "INSERT INTO bills(net) VALUES (5), (6)", "DELETE FROM bills WHERE id = 2")
    release = rebuild("bills", "(id INTEGER PRIMARY KEY, net)", "id, net")
    shop.publish(release, retire_before=1 if IS_CONTROL else 2)
    assert shop.upgrades("acme")
    try:
        shop.withdraw()
    except Failure as failure:
        finish(is_refusal(failure), f"the withdrawal was refused with {failure}")
    given = c.rows("acme/schema/3", "INSERT INTO bills(net) VALUES (7) RETURNING id")
    finish(given == [[3]], f"after ids 1 and 2, the next bill got {given}")
