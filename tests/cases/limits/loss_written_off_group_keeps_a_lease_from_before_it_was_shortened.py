"""After `lease` is shortened, a written-off group serves on under the long one that it had."""

# Nodes that restart take what is left of their peers' leases, and a write-off waits only for the
# new length. In the control the lease has always been short.

from admitted_kit import IS_CONTROL
from harness import finish
from nodes import find, kill
from ops_kit import (
    JOBS,
    at,
    attempt,
    create,
    cut_off,
    declare_dead,
    insert,
    regions,
    run,
    settle,
    start_together,
)

with regions(3, "--lease", "10s" if IS_CONTROL else "1h") as c:
    c.publish("field", 1, JOBS)
    create(c, "acme", "ap-south")
    if not IS_CONTROL:
        file = c.folder / "cluster.toml"
        file.write_text('lease = "10s"\n' + file.read_text())
    old = at(c, "ap-south")
    for n in (1, 2, 3):
        nodes = [node for node in find(c, "edge", "lake") if node["name"].endswith(str(n))]
        kill(nodes)
        start_together(c, nodes)
        insert(old, "acme", n)
    settle(c)
    cut_off(c, "ap-south")
    declare_dead(c, find(c, "ap-south"))
    code, said = run(c, "cluster", "write-off", "--recover-to", "us-east")
    assert code == 0, said
    wrote = attempt(old, "acme", "INSERT INTO jobs VALUES (4)", 0)
    finish("no lease" in wrote, f"expected a refusal, got {wrote or 'an acknowledgement'}")
