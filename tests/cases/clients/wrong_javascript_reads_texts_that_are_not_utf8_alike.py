"""`@libsql/client` reads two different texts alike, with no error, if neither is valid UTF-8."""

# KB35. The client skips the field `base64`, and doesn't name itself. A refusal passes. The control's texts are valid.

import subprocess
import sys

from harness import CHECKOUT, cluster, finish

SCRIPT = """
import { createClient } from "@libsql/client/web";
const [url, sql] = process.argv.slice(1);
const say = ({ rows: [row] }) => (row.one === row.other ? "alike" : "differently");
console.log(await createClient({ url }).execute(sql).then(say, (error) => error.code));
"""
ONE, OTHER = ("61", "62") if "--control" in sys.argv else ("fe", "ff")

with cluster("--lakes", 1) as c:
    c.create("acme")
    sql = f"SELECT CAST(x'{ONE}' AS TEXT) AS one, CAST(x'{OTHER}' AS TEXT) AS other"
    c.rows("acme", "SELECT 1")
    words = ["node", "--input-type=module", "--eval", SCRIPT, f"{c.url}/db/acme/", sql]
    read = subprocess.check_output(words, cwd=CHECKOUT / "tests/clients", text=True).strip()
    finish(read in ("differently", "BAD_REQUEST"), f"the texts read {read}")
