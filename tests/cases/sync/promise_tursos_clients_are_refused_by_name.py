"""Turso's sync clients get an error that names @tidewater/sync, and the home keeps their cursors for `adopt`."""

from harness import call, cluster, finish
from live_kit import TURSO_JS, TURSO_PYTHON, Phone
from protocol_kit import refusal

CURSORS = "turso_sync_last_change_id"
COLUMNS = "(client_id TEXT PRIMARY KEY, pull_gen INTEGER, change_id INTEGER)"
MOVE = f"""INSERT INTO {CURSORS}(client_id, pull_gen, change_id) VALUES ('old', 3, 50)
           ON CONFLICT(client_id) DO UPDATE SET change_id = excluded.change_id"""

with cluster() as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE jobs(id TEXT PRIMARY KEY)")
    said = [
        Phone(c, client, "acme", f"phone-{number}").refusal("pull")
        for number, client in enumerate([TURSO_JS, TURSO_PYTHON])
    ]

    def cursor(client: str) -> object:
        return call("POST", f"{c.url}/db/acme/sync/turso-cursor", {"client": client}, None)[
            "cursor"
        ]

    assert cursor("old") is None
    c.rows("acme", f"CREATE TABLE {CURSORS} {COLUMNS}")
    c.rows("acme", f"INSERT INTO {CURSORS} VALUES ('old', 3, 41)")
    # A file that has synced before begins a push with the first of these. It may be amid the second.
    for steps in [
        [f"SELECT pull_gen, change_id FROM {CURSORS} WHERE client_id = ?"],
        ["BEGIN IMMEDIATE", "INSERT INTO jobs VALUES ('pushed')", MOVE, "COMMIT"],
    ]:
        batch = {"type": "batch", "batch": {"steps": [{"stmt": {"sql": it}} for it in steps]}}
        body = {"requests": [batch]}
        said.append(refusal(lambda it=body: call("POST", f"{c.url}/db/acme/v2/pipeline", it, None)))
    assert c.rows("acme", "SELECT * FROM jobs") == []
    assert (cursor("old"), cursor("new")) == ({"pull_gen": 3, "change_id": 41}, None)
    finish(all("@tidewater/sync" in it for it in said), f"the clients were told: {said}")
