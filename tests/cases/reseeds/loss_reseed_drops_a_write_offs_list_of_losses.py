"""After a reseed has joined a backup, a repeat of the backup's write-off lists nothing.

docs/recovery.md: a write-off ends with a list of the databases, each with the time after which writes may be lost,
and a repeat prints the same list.

With --control, the backup is put in before the edges start, so its catalog is the one that is kept.
"""

import re

from harness import finish
from operator_kit import CONTROL, JOBS
from operators_kit import put_bucket_back, quiet, reseed, started, write_off

with started({"ap-south": 3, "eu-west": 3, "us-east": 3}) as s:

    def losses() -> list[tuple[str, str]]:
        reply = s.manage("POST", "lake/write-off", {"recover_to": ["eu-west"]})
        return [(it["name"], it["lost_after"]) for it in reply["losses"]]

    s.publish(1, JOBS)
    s.create("acme", "us-east")
    s.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    quiet(s)
    lost = [it for it in s.named("us-east") if it in s.named("edge")]
    s.kill(*lost)
    write_off(s, "us-east", to="eu-west")
    listed = losses()
    assert [it[0] for it in listed] == ["acme"]
    quiet(s)
    backup = s.back_up()

    s.destroy()
    tables = re.split(r"(?=\[\[node\]\])", s.file.read_text())
    text = "".join(it for it in tables if not any(f'name = "{name}"' in it for name in lost))
    s.file.write_text(re.sub(r"(?m)^catalog = .*", "catalog = [1, 2, 3]", text))
    s.read()
    if not CONTROL:
        s.start()
        s.settle()
    put_bucket_back(s, backup)
    reseed(s)
    s.settle()
    assert s.ids("acme", 60) == [1]
    finish(losses() == listed, f"the list was {listed}, and is {losses()}")
