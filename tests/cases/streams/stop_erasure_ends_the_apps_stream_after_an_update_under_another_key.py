"""An app's stream ends with ERASED, if an erased database had updated a row after its change of key failed.

The consumer never hears that the database was deleted, nor other databases' later writes, and gets no PAST_RETENTION at which to reload.

Promises ER1, streams see a deleted database, and F4.

Cause: crates/history/src/feed/kept_keys.rs, `are_kept` looks the erased database up. With --control, it is only deleted.
"""

from harness import Failure, cluster, finish
from rollouts_kit import Shop
from streams_kit import CONTROL, app_events

ADD_KEY: str = """CREATE TABLE n(a INT PRIMARY KEY, b); INSERT INTO n SELECT * FROM t;
DROP TABLE t; ALTER TABLE n RENAME TO t;"""

with cluster() as c:
    shop = Shop(c, "CREATE TABLE t(a INT, b);", "untidy")
    shop.write("untidy", "INSERT INTO t VALUES (1, 0), (1, 0), (3, 0)")
    shop.publish(ADD_KEY)
    loaded: int = shop.query("SELECT * FROM t")["snapshot"]
    shop.write("untidy/schema/1", "UPDATE t SET b = 1 WHERE a = 3")
    shop.query("SELECT 1")
    if CONTROL:
        c.manage("DELETE", "databases/untidy")
    else:
        c.cli("db", "erase", "untidy", "--yes").check_returncode()
    try:
        heard = app_events(c, "shop", loaded)
    except Failure as failure:
        finish(failure.code == "PAST_RETENTION", f"the stream ends with {failure}")
    finish(any(it[2].get("deleted") for it in heard), f"the consumer heard {len(heard)} events")
