"""Runs a Node module whose uploads go over a narrow link."""

import json
import subprocess
from pathlib import Path

from harness import Json

CLIENTS = Path(__file__).resolve().parents[2] / "clients"

# `root` leads to `given.url` over a link that carries 8 Mbit/s towards the edge, and never pauses.
# `link.sent` counts those bytes, and `link.answered` the bytes that came back in the first second.
NARROW_LINK = """
import net from "node:net";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
const link = net.createServer(async (client) => {
  const edge = net.connect(new URL(given.url).port, "127.0.0.1").on("error", () => {});
  const began = performance.now();
  edge.pipe(client.on("error", () => {}));
  edge.on("data", (it) => (link.answered += performance.now() - began < 1000 ? it.length : 0));
  let free = 0;
  try {
    for await (const piece of client) {
      edge.write(piece);
      link.sent += piece.length;
      free = Math.max(free, performance.now()) + piece.length / 1000;
      await sleep(free - performance.now());
    }
  } catch {}
}).listen(0, "127.0.0.1");
link.sent = link.answered = 0;
await once(link, "listening");
const root = `http://127.0.0.1:${link.address().port}`;
"""


def node(script: str, **given: object) -> Json:
    """The script sees `given`, and its last line of output is JSON."""
    module = f"const given = {json.dumps(given)};\n{NARROW_LINK}{script}\nprocess.exit(0);"
    words = ["node", "--input-type=module", "-e", module]
    ran = subprocess.run(words, cwd=CLIENTS, capture_output=True, text=True, timeout=200)
    assert ran.returncode == 0, ran.stderr
    printed: Json = json.loads(ran.stdout.splitlines()[-1])
    return printed
