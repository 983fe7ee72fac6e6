"""After one download with a flipped bit, the operator is told to put back a sound object.

For `head`, doing so loses the history since the backup. With --control no download is damaged.
"""

from disks_kit import IS_CONTROL, Request, etag
from harness import finish, tidewater
from nodes import find, kill
from slow_store_kit import Store, lake_on

store, met = Store(), set[str]()


def flip_the_first_download(request: Request) -> bool:
    if request.command != "GET" or request.key not in store.objects or request.key in met:
        return False
    met.add(request.key)
    body = store.objects[request.key]
    headers = {"ETag": etag(body)}
    if is_part := "Range" in request.headers:
        first, last = map(int, request.headers["Range"].removeprefix("bytes=").split("-"))
        headers["Content-Range"] = f"bytes {first}-{last}/{len(body)}"
        body = body[first : last + 1]
    request.reply(206 if is_part else 200, body[:-1] + bytes([body[-1] ^ 1]), headers)
    return True


with lake_on(store, 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1)")
    c.lake("field", "SELECT * FROM jobs")
    kill(find(c, "lake"))
    if not IS_CONTROL:
        store.meddle = flip_the_first_download
    done = tidewater("check-backup", "--config", c.folder / "cluster.toml")
    finish(done.returncode == 0, " ".join((done.stdout + done.stderr).split()))
