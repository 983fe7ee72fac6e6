"""One replica's refused syncs make every sound replica of that database fail for good.

Y2 and E2: a pull gives the home's rows, and an error has a true cause. The sound file is told that it "was
synced from another database". A file that is left from a deleted database of the same name sends this
request, if its random generation is the higher one. With `syncInterval: 1` it gets there in 28 hours. Long
before that, each refusal costs every sound replica one more request at its next generation.

Cause: `Copies::frames` in crates/sync/src/copies.rs claims a generation in the catalog before it checks that
the client can reach it. So each refused request uses one up, and a replica may skip only 100,000.

This sends the request itself, and takes about seven minutes. With --control, it is sent only 10 times.
"""

from http.client import HTTPConnection
from urllib.parse import urlsplit

from harness import call, cluster, finish
from live_kit import CONTROL, LIBSQL_JS, Phone

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, photo)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, NULL)")
    replica = Phone(c, LIBSQL_JS, "acme/schema/1")
    replica.pull()
    other = call("GET", f"{c.url}/db/acme/schema/1/info", None, None)["current_generation"] + 10**7
    connection = HTTPConnection(urlsplit(c.url).netloc, timeout=60)
    for _ in range(10 if CONTROL else 100_100):
        connection.request("GET", f"/db/acme/schema/1/sync/{other}/3/131")
        connection.getresponse().read()
    # These writes end the replica's generation.
    for _ in range(40):
        c.rows("acme", "UPDATE jobs SET photo = randomblob(100000)")
        refusal = replica.refusal("pull")
    finish(not refusal, f"the sound replica's last sync got: {refusal or 'success'}")
