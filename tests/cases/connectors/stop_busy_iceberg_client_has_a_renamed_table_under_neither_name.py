"""After a rename, an Iceberg client that goes on reading other tables can load neither name for up to two minutes."""

# H4, E2. The old name is gone at the newest snapshot, and the new one isn't at the client's. The
# table is not "newer than the client's snapshot". The control reads no other tables meanwhile.

import itertools
import threading
import time

from connectors_kit import CONTROL, need, settle_iceberg
from harness import cluster, finish

rest = need("pyiceberg.catalog.rest")

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(a); CREATE TABLE crews(a); CREATE TABLE notes(a);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO notes VALUES (1)")
    settle_iceberg(c, "field")
    catalog, stop = rest.RestCatalog("lake", uri=f"{c.url}/iceberg", token="x"), threading.Event()

    def dashboard() -> None:
        for table in itertools.cycle(["jobs", "crews"]):
            catalog.load_table(f"field.{table}")
            if CONTROL or stop.wait(0.3):
                return

    threading.Thread(target=dashboard, daemon=True).start()
    time.sleep(1)
    c.publish("field", 2, "ALTER TABLE notes RENAME TO remarks;")
    c.rows("acme", "INSERT INTO remarks VALUES (2)")
    settle_iceberg(c, "field")
    errors = []
    for name in ["notes", "remarks"]:
        try:
            catalog.load_table(f"field.{name}")
        except Exception as error:
            errors.append(str(error))
    stop.set()
    finish(len(errors) < 2, "\n".join(errors) if len(errors) == 2 else "one name loads")
