"""Behind the shipped balancer, a browser's sixth live board hangs, and so does every later request."""

# F1, CL7 and docs/live.md, whose board "keeps a list of jobs current in a page of any origin". In ALPN
# the server's order decides (RFC 7301, 3.2), so `alpn http/1.1,h2` in deploy/haproxy.cfg gives browsers
# HTTP/1.1, where an edge gives them HTTP/2. A browser then opens six connections to a host for all of
# a site's tabs, and each EventSource keeps one, as the HTML standard's notes for authors warn. No error
# is given. It needs `haproxy` and `chromium`. In the control, the pages go straight to an edge.

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from balancer_kit import balanced
from harness import CHECKOUT, SKIPPED, finish, until
from operator_kit import CONTROL

BOARDS = 8
# Each page opens the next in a new tab, once it has drawn its own board.
PAGE = """<!doctype html><script>
%s
const number = Number(location.hash.slice(1));
let told;
liveBoard(%s, %s, () => told ??= fetch(`/${number}`, { method: "POST" }).then(() => {
  if (number < %d) open(`/#${number + 1}`);
}));
</script>"""
drawn: set[str] = set()


class Pages(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(200)
        self.send_header("Content-Type", "text/html")
        self.end_headers()
        self.wfile.write(page.encode())

    def do_POST(self) -> None:
        drawn.add(self.path)
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_: object) -> None:
        pass


if not shutil.which("chromium"):
    print("skipped: this needs chromium")
    sys.exit(SKIPPED)

with balanced() as b:
    b.site.publish(2, "ALTER TABLE jobs ADD COLUMN state TEXT;")
    b.site.rows("acme/schema/2", "INSERT INTO jobs(id, state) VALUES (1, 'open')")
    blocks = re.findall(r"```js\n(.*?)```", (CHECKOUT / "docs/live.md").read_text(), re.DOTALL)
    code = next(block for block in blocks if "function liveBoard" in block)
    port = b.site.nodes["us-east-1"]["port"] if CONTROL else b.port
    url = f"https://127.0.0.1:{port}/db/acme/schema/2/"
    page = PAGE % (code, json.dumps(url), json.dumps(b.site.token), BOARDS)
    server = ThreadingHTTPServer(("127.0.0.1", 0), Pages)
    threading.Thread(target=server.serve_forever, daemon=True).start()

    words = ["chromium", "--headless", "--no-sandbox", "--disable-gpu", "--no-proxy-server"]
    words += ["--disable-background-networking", "--disable-component-update"]
    words += ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
    words += ["--ignore-certificate-errors", "--disable-popup-blocking"]
    words += [f"--user-data-dir={b.site.folder}/browser"]
    words += [f"http://127.0.0.1:{server.server_port}/#1"]
    quiet = subprocess.DEVNULL
    browser = subprocess.Popen(words, stdout=quiet, stderr=quiet, process_group=0)
    try:
        assert until(lambda: drawn, 40), "not even the first board was drawn"
        until(lambda: len(drawn) == BOARDS, 40)
    finally:
        os.killpg(browser.pid, signal.SIGKILL)
        browser.wait()
    finish(len(drawn) == BOARDS, f"expected {BOARDS} tabs to draw their boards, got {len(drawn)}")
