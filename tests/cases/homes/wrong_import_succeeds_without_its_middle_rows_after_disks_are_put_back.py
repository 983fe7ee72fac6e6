"""An import reports success and lacks some of its rows, if the cluster's disks are put back while it runs.

C4: an import is exact. All machines return to one instant's snapshot of their disks, half way through an import. The manual says
that nothing can notice such a put-back, and so excuses the lost writes. But the command outlives it and sends its next batch,
which is taken although those before it are gone. The result is a database with a hole, which `db verify` passes.

The home must take batches only in order. Their numbers used to be only their idempotency keys.

With --control the nodes are killed and restarted on their own disks.
"""

import shutil
import signal
import sqlite3
import time
from contextlib import closing
from pathlib import Path

from harness import finish
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 3}) as s:

    def pause_after(sent: int) -> None:
        """Only so that the faults fall between the same batches on any machine."""
        load.send_signal(signal.SIGCONT)
        while int(Path(f"/proc/{load.pid}/io").read_text().split()[3]) < sent:
            assert load.poll() is None, load.communicate()
            time.sleep(0.002)
        load.send_signal(signal.SIGSTOP)
        time.sleep(2)

    s.edit("[edge]", "[edge]\nthreads = 1")
    s.start()
    s.settle()
    s.publish(1, JOBS)
    file = s.folder / "acme.sqlite"
    with closing(sqlite3.connect(file)) as source:
        source.executescript(f"""{JOBS} WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 20000)
            INSERT INTO jobs SELECT i, hex(randomblob(500)) FROM n""")
    load = s.processes["import"] = s.launch(
        "db", "create", "acme", "--region", "us-east", "--from", file, "--app", "field"
    )
    pause_after(5_000_000)
    s.take_images("us-east")
    backup = s.back_up()
    pause_after(11_000_000)
    s.kill()
    if not CONTROL:
        s.destroy("us-east")
        s.put_in_store(backup)
        for name in s.named("us-east"):
            shutil.move(f"{s.data(name)}.old", s.data(name))
    s.start()
    time.sleep(8)
    load.send_signal(signal.SIGCONT)
    said = load.communicate(timeout=200)[0]
    if load.returncode:
        finish("NOT_FOUND" in str(s.ids("acme")), f"the import failed: {said}")
    [[count]] = s.rows("acme", "SELECT count(*) FROM jobs")
    finish(count == 20000, f"the import succeeded, and acme has {count} of the file's 20000 rows")
