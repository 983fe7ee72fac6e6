"""A backup that was made while a region was being evacuated can't rebuild the cluster."""

# R8. `check-backup` finds it whole. The reseed founds the region's closed groups again, empty, and the
# driver retires them before the reseed has stopped them. A retired group never stops
# (edge/src/leader/rifts.rs, `stop`), so every reseed fails. The control's backup is from just before.

import time

from harness import finish
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 3, "eu-west": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    for name, region in (("acme", "eu-west"), ("bystander", "us-east")):
        s.create(name, region)
        s.rows(name, "INSERT INTO jobs(id) VALUES (1)")
    s.lake("SELECT 1")
    time.sleep(2)
    backups = [s.back_up("0")]
    evacuation = s.launch("region", "evacuate", "eu-west")
    while evacuation.poll() is None:
        time.sleep(0.3)
        backups.append(s.back_up(str(len(backups))))

    for backup in backups[:1] if CONTROL else backups[1:][::-1]:
        s.destroy()
        s.put_in_store(backup)
        s.start()
        s.wait_for_problem("the catalog has stopped", 20)
        for _ in range(3):
            code, said = s.cli("lake", "reseed", "--yes")
            if code == 0:
                break
        got = [s.ids(name, 5) for name in ("acme", "bystander")]
        print(f"backup {backup.name} of {len(backups) - 1}:", code, got, flush=True)
        if code or got != [[1], [1]]:
            whole = s.cli("check-backup", "--config", s.file)[1]
            finish(False, f"expected a reseed, and it said {said.splitlines()[-1]!r}. {whole}")
    finish(True, "every backup was restored")
