"""In a browser, text is read without its leading U+FEFF, so a key that was just read finds no row.

A CSV file's first cell often starts with that mark. With --control, the mark is at the key's end.
journal/bugs/browser-loses-its-file-or-a-mark.md has the cause.
"""

from connectors_kit import CONTROL
from harness import cluster, finish
from tabs_kit import in_chromium

KEY = "A-17\ufeff" if CONTROL else "\ufeffA-17"
SCENARIO = """
const tab = await browser.newPage();
await load(tab);
return run(tab, `(async () => {
  await db.sync();
  const [{ id }] = await db.execute("SELECT id FROM jobs");
  await db.execute("UPDATE jobs SET state = 'done' WHERE id = ?", [id]);
  await db.sync();
  return id;
})()`);
"""

with cluster("--auth", "--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id TEXT PRIMARY KEY, state TEXT)")
    c.create("acme", "field")
    c.rows("acme", f"INSERT INTO jobs VALUES ('{KEY}', 'open')")
    read = in_chromium(c, "acme/schema/1", SCENARIO)
    [[key, state]] = c.rows("acme", "SELECT id, state FROM jobs")
    finish(
        (read, state) == (key, "done"),
        f"the home has {key!a}, the browser read {read!a}, and the job is {state}",
    )
