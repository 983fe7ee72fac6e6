"""After the lake nodes have restarted, most of the console's snapshot slider gives `PAST_RETENTION`.

A restart makes snapshot ids jump, and the slider had a place for each id that was skipped. With --control no
node restarts.
"""

import json
import subprocess
import sys

import nodes
from fieldwork_browser_kit import need_chromium
from harness import CHECKOUT, Failure, cluster, finish

SLIDE = """import { closeBrowser, newPage } from "./js/browser.js";
const page = await newPage();
await page.goto(process.argv[1]);
const slider = page.getByLabel("Snapshot", { exact: true });
await slider.waitFor({ timeout: 90_000 });
const offered = await slider.evaluate((input) =>
  Array.from({ length: 21 }, (_, step) => {
    input.value = Math.round(+input.min + ((input.max - input.min) * step) / 20);
    input.dispatchEvent(new Event("input"));
    return Number(document.querySelector("output").value.split(" ").pop());
  }),
);
console.log(JSON.stringify(offered));
await closeBrowser();"""

need_chromium()
with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
    c.create("acme", "field")
    c.lake("field", "SELECT 1")
    if "--control" not in sys.argv:
        lakes = nodes.find(c, "lake")
        nodes.kill(lakes)
        for node in lakes:
            (c.folder / node["dir"] / "snapshot").unlink()
        nodes.start(c, lakes)
    c.rows("acme", "INSERT INTO jobs VALUES (1)")
    assert c.lake("field", "SELECT id FROM jobs") == [[1]]
    newest = c.manage("GET", "lake")["snapshot"]
    assert newest > 1000 or "--control" in sys.argv, newest

    words = ["node", "--input-type=module", "--eval", SLIDE, f"{c.url}/console/query"]
    offered = json.loads(subprocess.check_output(words, cwd=CHECKOUT / "tests/clients"))
    refused = []
    for snapshot in offered:
        try:
            c.lake("field", "SELECT 1", snapshot)
        except Failure as failure:
            refused += [snapshot] if failure.code != "NOT_FOUND" else []
    finish(not refused and max(offered) >= newest, f"of {offered}, {refused} can't be read")
