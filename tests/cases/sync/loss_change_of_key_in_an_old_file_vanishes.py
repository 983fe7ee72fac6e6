"""From JavaScript, an update of a text key in a file of 0.4.0 vanishes, if it pulls first or the update is not finalized.

Y1. No call fails, as in 0.4.0.
Cause: Turso 0.7 replays and pushes the update by its new key, and such a file has no trigger to note the old one.

With --control, the client is Python's.
"""

from harness import finish
from live_kit import CONTROL, TURSO_JS, TURSO_PYTHON, Phone
from update_kit import front
from updating_kit import finalize, old_site, update

ORDERS: dict[str, list[str]] = {"unfinalized": ["push"], "pulling": ["pull", "push"]}

with old_site() as s:
    s.publish(1, "CREATE TABLE jobs(id TEXT PRIMARY KEY, state)")
    door, client = front(s), TURSO_PYTHON if CONTROL else TURSO_JS
    phones = {db: Phone(door, client, f"{db}/schema/1", db) for db in ORDERS}
    for db, phone in phones.items():
        s.create(db)
        s.rows(db, "INSERT INTO jobs VALUES ('a', 'open')")
        phone.sql("UPDATE jobs SET id = 'b', state = 'done'")
    update(s)
    lost: list[str] = []
    for db, orders in ORDERS.items():
        s.rows(db, "INSERT INTO jobs VALUES ('z', 'open')")
        refusal = phones[db].refusal(*orders)
        if not refusal and s.rows(db, "SELECT id FROM jobs ORDER BY 1") != [["b"], ["z"]]:
            lost.append(db)
        if db == "unfinalized":
            finalize(s)
    finish(not lost, f"the change was lost with no error in {lost}")
