"""The live board of docs/live.md, as it is written there, in a real browser."""

from __future__ import annotations

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import CHECKOUT, SKIPPED

MANUAL = CHECKOUT / "docs/live.md"
# The page tells what it draws, and when its stream begins and fails.
PAGE = """<!doctype html><script>
let told = Promise.resolve();
const tell = (it) => { told = told.then(() => fetch("/", { method: "POST", body: JSON.stringify(it) })); };
window.EventSource = class extends EventSource {
  constructor(...all) {
    super(...all);
    tell({ has_begun: true });
    this.addEventListener("error", () => tell({ has_failed: true }));
  }
};
%s
const shown = (key) => (typeof key === "bigint" ? String(key) : key);
liveBoard(%s, %s, (jobs) => tell({ ids: [...jobs.keys()].sort((a, b) => (a < b ? -1 : 1)).map(shown) }));
</script>"""

if not (shutil.which("chromium") and MANUAL.exists()):
    print("skipped: this needs chromium and a checkout")
    sys.exit(SKIPPED)


@dataclass
class Board:
    has_begun: bool = False
    has_failed: bool = False
    ids: list[int | str] | None = None


@contextmanager
def board(url: str, token: str | None) -> Iterator[Board]:
    blocks = re.findall(r"```js\n(.*?)```", MANUAL.read_text(), re.DOTALL)
    code = next(block for block in blocks if "function liveBoard" in block)
    page, seen = (PAGE % (code, json.dumps(url), json.dumps(token))).encode(), Board()

    class Site(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(200)
            self.send_header("Content-Type", "text/html")
            self.end_headers()
            self.wfile.write(page)

        def do_POST(self) -> None:
            vars(seen).update(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
            self.send_response(204)
            self.end_headers()

        def log_message(self, *_: object) -> None:
            pass

    server = ThreadingHTTPServer(("127.0.0.1", 0), Site)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as profile:
        words = ["chromium", "--headless", "--no-sandbox", "--disable-gpu", "--no-proxy-server"]
        words += ["--disable-background-networking", "--disable-component-update"]
        words += ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
        words += [f"--user-data-dir={profile}", f"http://127.0.0.1:{server.server_port}/"]
        browser = subprocess.Popen(
            words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, process_group=0
        )
        try:
            yield seen
        finally:
            os.killpg(browser.pid, signal.SIGKILL)
            browser.wait()
            server.shutdown()
