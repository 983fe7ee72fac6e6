"""After a push during a pull, two edits of a new row with no key end its only writer's pushes for good.

Y1 and E2: the error blames "another writer". The README admits only that the row shows twice "until its next push".
A push during a pull is ordinary with `longPollTimeoutMs`. Here the client's `fetch` holds the pull's reply.

Cause: the second pull replays the insert beside the home's row, so the next UPDATE takes a note for each. The
double's note has `IS_OWN` and finds no row, and `has_half` in crates/sync/src/notes/keyless.rs now refuses it.

With --control, the push comes before the pull.
"""

import live_kit
from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone

live_kit.IN_NODE = live_kit.IN_NODE.replace("let db;", "let db, overlaps;").replace(
    "connect({ path, url });",
    """connect({ path, url, async fetch(to, init) {
    const reply = await globalThis.fetch(to, init);
    if (!overlaps || !String(to).includes("pull-updates")) return reply;
    const body = await reply.arrayBuffer();
    overlaps = false;
    await db.push();
    return new Response(body);
  } });
  if ((overlaps = order === "push during a pull")) return db.pull();""",
)

with cluster() as c:
    c.publish(
        "field", 1, "CREATE TABLE hours(job, hours); CREATE TABLE ticks(id INTEGER PRIMARY KEY)"
    )
    c.create("acme", "field")
    phone = Phone(c, TURSO_JS, "acme/schema/1")
    EDIT = "UPDATE hours SET hours = hours + 1 WHERE job = 'a'"
    phone.sql("INSERT INTO hours VALUES ('a', 1)")
    first = ["push", "pull"] if CONTROL else ["push during a pull"]
    for orders in [*first, EDIT], ["pull", EDIT, "push"], ["pull", "push"], ["pull", "push"]:
        c.rows("acme", "INSERT INTO ticks VALUES (NULL)")
        refusal = phone.refusal(*orders)
    got = c.rows("acme", "SELECT * FROM hours")
    finish(not refusal and got == [["a", 3]], f"the home has {got}. {refusal}")
