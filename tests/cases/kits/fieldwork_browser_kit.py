"""Runs the live board of docs/live.md, exactly as printed, in headless Chromium."""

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
from pathlib import Path

from harness import CHECKOUT, SKIPPED, Cluster, running, until

CHROMIUM = [
    *("chromium", "--headless", "--no-sandbox", "--disable-gpu", "--no-proxy-server"),
    *("--disable-background-networking", "--disable-component-update"),
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
]

# The page tells its server what it draws, and when its stream has an error.
PAGE = """<script>
const tell = (news) => fetch("/", {{ method: "POST", body: JSON.stringify(news) }});
EventSource = class extends EventSource {{
  constructor(...all) {{
    super(...all);
    this.addEventListener("error", () => tell({{ error: true }}));
  }}
}};
{example}
liveBoard("{url}", "{token}", (jobs) => tell({{ jobs: [...jobs] }}));
</script>"""


@dataclass
class Board:
    jobs: dict[int, str] | None = None
    stream_errors: int = 0


def need_chromium() -> None:
    if not shutil.which("chromium"):
        print("this needs chromium")
        sys.exit(SKIPPED)


@contextmanager
def two_regions() -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as scratch:
        folder, log = Path(scratch, "cluster"), Path(scratch, "log")
        flags = ["--port", 0, "--regions", 2, "--latency", 0, "--auth"]
        with running(log, "dev", "--dir", folder, *flags):
            assert until(lambda: "ready at" in log.read_text(), 60), log.read_text()
            yield Cluster(folder)


@contextmanager
def live_board(url: str, token: str) -> Iterator[Board]:
    example = re.findall(r"```js\n(.*?)```", (CHECKOUT / "docs/live.md").read_text(), re.S)[0]
    page, board = PAGE.format(example=example, url=url, token=token).encode(), Board()

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(200)
            self.send_header("Content-Type", "text/html")
            self.end_headers()
            self.wfile.write(page)

        def do_POST(self) -> None:
            news = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            if "jobs" in news:
                board.jobs = dict(news["jobs"])
            board.stream_errors += "error" in news
            self.send_response(204)
            self.end_headers()

        def log_message(self, *_: object) -> None:
            pass

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as profile:
        address = f"http://127.0.0.1:{server.server_port}/"
        words = [*CHROMIUM, f"--user-data-dir={profile}", address]
        quiet = subprocess.DEVNULL
        browser = subprocess.Popen(words, stdout=quiet, stderr=quiet, process_group=0)
        try:
            yield board
        finally:
            os.killpg(browser.pid, signal.SIGKILL)
            browser.wait()
            server.shutdown()
