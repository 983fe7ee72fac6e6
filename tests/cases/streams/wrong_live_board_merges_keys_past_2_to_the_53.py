"""The manual's live board keeps apart two jobs whose keys round to the same double."""

from board_kit import board
from harness import cluster, finish, until

with cluster("--auth") as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, state TEXT);")
    c.create("acme", "field")
    keys = [2**60 + 1, 2**60 + 2]
    c.rows("acme", f"INSERT INTO jobs VALUES ({keys[0]}, 'read')")
    with board(f"{c.url}/db/acme/schema/1/", c.token) as page:
        assert until(lambda: page.ids, 60), "the board was not drawn"
        c.rows("acme", f"INSERT INTO jobs VALUES ({keys[1]}, 'heard')")
        holds = until(lambda: page.ids == list(map(str, keys)), 30)
        finish(holds, f"the home has {keys}, and the board {page.ids}")
