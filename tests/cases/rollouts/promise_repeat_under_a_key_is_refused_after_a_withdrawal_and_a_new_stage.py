"""A repeat under an Idempotency-Key gets VERSION_RETIRED for a write that was applied, once a later version is staged elsewhere.

A client of a staged version 2 writes under a key. Version 2 is withdrawn, and its repeat still gets the first reply. The
corrected release is then staged for another database. From then on the same repeat gets 410 VERSION_RETIRED, which
docs/apps.md lists as "Applied? No". A client that had lost the first reply believes that, and enters the job again.

Promise: K1, "A repeat under an Idempotency-Key gets the first reply for 24 hours by default".

With --control the corrected release is staged for this database too.
"""

import json
import urllib.error
import urllib.request

from harness import DIRECT, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

with cluster() as c:

    def send() -> object:
        body = {"stmt": {"sql": "INSERT INTO jobs(title) VALUES ('Fix pump') RETURNING id"}}
        url, key = f"{c.url}/db/acme/schema/2/v1/execute", {"Idempotency-Key": "k1"}
        try:
            with DIRECT.open(urllib.request.Request(url, json.dumps(body).encode(), key)) as reply:
                return json.load(reply)["result"]["rows"]
        except urllib.error.HTTPError as error:
            return json.load(error)["code"]

    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT)", "acme", "bolt")
    shop.publish("ALTER TABLE jobs ADD urgnet", stage=["acme"])
    first = send()
    shop.withdraw()
    assert send() == first
    shop.publish("ALTER TABLE jobs ADD urgent", stage=["bolt"] + ["acme"] * IS_CONTROL)
    repeat = send()
    rows = c.rows("acme", "SELECT id, title FROM jobs")
finish(repeat == first, f"the repeat got {repeat}, and the database has {rows}")
