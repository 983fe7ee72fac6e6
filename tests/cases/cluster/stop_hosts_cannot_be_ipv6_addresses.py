"""`init` refuses IPv6 addresses, and a node listens only on IPv4."""

import tempfile
from pathlib import Path

from harness import BINARY, finish
from operator_kit import IDS, JOBS, Site
from outside_kit import enter_private_network, run, shown

enter_private_network()
for n in range(1, 6):
    run("ip", "address", "add", f"2001:db8::{n}/64", "dev", "lo", "nodad")
with tempfile.TemporaryDirectory() as scratch:
    s = Site(Path(scratch), BINARY)
    edges = "us-east=2001:db8::1,[2001:db8::2],2001:DB8:0::3"
    s.init("--edge", edges, "--lake", "2001:db8::3", "--store-node", "[2001:db8::5]")
    assert s.nodes["lake-1"]["port"] == 7703, "two spellings are one host"
    # The lake node has ports of its own, and listens on every address.
    for name in s.named("edge", "store"):
        s.edit(f'name = "{name}"', f'name = "{name}"\nbind = "{s.nodes[name]["host"]}"')
    try:
        s.start()
        s.settle()
        s.door = "us-east-2"
        s.publish(1, JOBS)
        url = s.create("quill")["url"]
        assert url.startswith("https://[2001:db8::"), url
        s.must("sql", "quill", "INSERT INTO jobs VALUES (1, 'first')")
        assert shown(7703), "it listens on IPv4 too"
        found = s.lake(IDS)
        finish(found == [[1]], f"the lake has {found}")
    finally:
        s.kill()
