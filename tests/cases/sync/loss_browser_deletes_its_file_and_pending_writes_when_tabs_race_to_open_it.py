"""With the manual's browser example, a tab that loses the race for the file can delete it.

Here the worker is as printed, four tabs are reloaded together, and a tab whose worker fails starts it
again. The race was hit about once in 20 rounds, so this tries for up to five minutes. With --control,
there is one tab. journal/bugs/browser-loses-its-file-or-a-mark.md has the cause.
"""

from connectors_kit import CONTROL
from harness import cluster, finish
from tabs_kit import in_chromium

SCENARIO = """
const tabs = [];
for (let n = 0; n < given.tabs; n++) tabs.push(await browser.newPage());
const holder = () => Promise.any(tabs.map((tab) => opened(tab).then(() => tab)));
for (const tab of tabs) await tab.goto(site + "?wait");
let tab = await holder(), rounds = 0;
await run(tab, "db.sync()");
await run(tab, `db.execute("INSERT INTO jobs VALUES ('a', 'Fix the boiler')")`);
if ((await run(tab, "db.pending()")) !== 1) throw new Error("the write did not commit");
for (const end = Date.now() + given.ms; Date.now() < end && (await run(tab, "db.pending()")) === 1; rounds++) {
  await Promise.all(tabs.map((it) => it.reload()));
  tab = await holder();
}
const error = await run(tab, "db.sync()");
return { rounds, error, rows: await run(tab, `db.execute("SELECT id FROM jobs")`), rejected: await run(tab, "db.rejected()") };
"""

with cluster("--auth", "--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id TEXT PRIMARY KEY, title TEXT NOT NULL)")
    c.create("acme", "field")
    tabs, ms = (1, 40_000) if CONTROL else (4, 300_000)
    got = in_chromium(c, "acme/schema/1", SCENARIO, tabs=tabs, ms=ms)
    home = c.rows("acme", "SELECT id FROM jobs")
    finish(
        home == [["a"]], f"after the reloads and a sync, the home has {home}, and the browser {got}"
    )
