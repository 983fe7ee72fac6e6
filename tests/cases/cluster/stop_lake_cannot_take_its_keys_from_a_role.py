"""A lake node can't take the store's keys from its machine's role, and renew them."""

# The metadata service is a mock on loopback, which every node is told of.

import json
import os
import threading
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import finish, until
from operator_kit import IDS, JOBS, site

given: list[str] = []


class Metadata(BaseHTTPRequestHandler):
    secret = ""

    def do_PUT(self) -> None:
        self.answer(200, "a-session")

    def do_GET(self) -> None:
        if not self.path.endswith("/lake-role"):
            return self.answer(200, "lake-role")
        given.append(self.path)
        ends = (datetime.now(UTC) + timedelta(seconds=2)).isoformat()
        keys = {"AccessKeyId": "tidewater", "SecretAccessKey": self.secret, "Token": "made-up"}
        self.answer(200 if len(given) > 1 else 503, json.dumps(keys | {"Expiration": ends}))

    def answer(self, status: int, text: str) -> None:
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text.encode())


for name in [it for it in os.environ if it.startswith("AWS_") or it.lower().endswith("_proxy")]:
    del os.environ[name]
mock = ThreadingHTTPServer(("127.0.0.1", 0), Metadata)
threading.Thread(target=mock.serve_forever, daemon=True).start()
os.environ["AWS_METADATA_ENDPOINT"] = f"http://127.0.0.1:{mock.server_port}"

with site({"us-east": 3}) as s:
    Metadata.secret = (s.folder / "keys" / "store.key").read_text()
    # To the other nodes, the embedded store is then any S3 service.
    whole = s.folder / "with-store.toml"
    whole.write_text(s.file.read_text())
    s.file.write_text(whole.read_text().rpartition("[[node]]")[0])
    s.start("store", file=whole)
    s.start("lake")
    assert s.processes["lake-1"].wait(60) and not given, "it must ask only if it is told to"

    s.edit("[store]", "[store]\nuse_role = true")
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("quill")
    before = len(given)
    s.rows("quill", "INSERT INTO jobs VALUES (1, 'first')")
    assert s.lake(IDS) == [[1]]
    is_renewed = until(lambda: len(given) > before, 30)
    finish(is_renewed, f"the role's keys were asked for {len(given)} times")
