"""With a region down, answers must say so, and so must `status` if retention waits for it."""

import json
import re
import shutil
import subprocess

from harness import finish, now, until
from nodes import find, kill, start
from outages_kit import JOBS, attempt, once, regions

QUERY = {"app": "field", "sql": "SELECT count(*) FROM jobs"}

with regions(3, "--lakes", 1) as c:
    c.publish("field", 1, JOBS)
    c.create("acme", "field")
    c.lake("field", QUERY["sql"])
    assert "stale_regions" not in once(c, "POST", "lake/query", QUERY)
    down = find(c, "ap-south")
    kill(down + find(c, "lake"))
    start(c, find(c, "lake"))

    def stale() -> object:
        return c.manage("POST", "lake/query", QUERY).get("stale_regions")

    def retention_waits() -> bool:
        warnings = [it["what"] for it in c.manage("GET", "status")["warnings"]]
        return any("expires no history" in it and "ap-south-1" in it for it in warnings)

    assert until(retention_waits, 30)
    refusal = attempt(once, c, "POST", "lake/query", QUERY | {"at": now()}).reply
    latest = re.search(r"latest time that can be asked is (\S+Z)", refusal)
    assert latest, refusal
    assert once(c, "POST", "lake/query", QUERY | {"at": latest[1]})["rows"] == [[0]]
    assert until(lambda: stale() == ["ap-south"], 60), stale()
    assert "ap-south" in c.cli("query", "field", QUERY["sql"]).stderr
    if shutil.which("psql"):
        url = json.loads((c.folder / "cluster.json").read_text())["postgres_url"]
        line = ["psql", "-X", f"{url}/field", "-c", QUERY["sql"]]
        assert "ap-south" in subprocess.run(line, capture_output=True, text=True, check=True).stderr
    start(c, down)
    is_whole = until(lambda: not stale() and not retention_waits(), 60)
    finish(is_whole, f"the region was named while it was down, and no longer: {is_whole}")
