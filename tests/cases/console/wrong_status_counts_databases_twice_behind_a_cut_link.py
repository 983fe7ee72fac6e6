"""With a link cut during hand-overs, `status` and the console count databases twice, and advise a write-off.

Promise: H6: the console shows what happened. Both groups are running, and both hold the sealed databases.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from fieldwork_browser_kit import need_chromium
from harness import CHECKOUT, finish, until
from leases_kit import at, create
from nodes import dev, find
from record_kit import in_background, regions

SHOW: str = """import { closeBrowser, newPage } from "./js/browser.js";
const page = await newPage();
await page.goto(process.argv[1]);
await page.getByText("has had no answer").first().waitFor({ timeout: 90_000 });
console.log(await page.locator(".figure strong").first().innerText());
console.log(await page.locator(".notice").allInnerTexts());
await closeBrowser();"""
NAMES: list[str] = [f"shop-{n}" for n in range(40)]

need_chromium()
with regions("200", "--regions", 3, "--edge-threads", 2) as c:
    with ThreadPoolExecutor(len(NAMES)) as pool:
        list(pool.map(lambda db: create(c, db, "eu-west"), NAMES))
    for db in NAMES:
        in_background(find(c, "eu-west")[0], f"databases/{db}/move", {"region": "ap-south"})
        time.sleep(0.05)
    dev(c, "cut", "ap-south", "eu-west")
    third = at(c, "us-east")
    assert until(lambda: "has had no answer" in str(third.manage("GET", "status")), 60)
    # Each pair of groups stalls in its own time.
    time.sleep(5)
    counted: int = sum(it["databases"] for it in third.manage("GET", "status")["regions"])
    words = ["node", "--input-type=module", "--eval", SHOW, f"{third.url}/console/overview"]
    page: str = subprocess.check_output(words, cwd=CHECKOUT / "tests/clients", text=True)
shown: str = page.splitlines()[0]
advises: bool = "write it off" in page.lower()
finish(
    (counted, shown, advises) == (40, "40", False),
    f"of 40 databases, status counts {counted} and the page {shown}. Advises a write-off: {advises}",
)
