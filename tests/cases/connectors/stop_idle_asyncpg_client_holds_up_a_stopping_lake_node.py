"""An idle asyncpg client that has prepared a statement keeps a lake node from stopping for 32 s."""

# X1, in spirit: nothing is in flight, yet the node waits out its whole allowance. asyncpg ends
# `prepare` with Flush and no Sync, so the connection's cycle never ends. The control also runs it.

import asyncio
import signal
import time

from connectors_kit import CONTROL, need, postgres_url, settle
from harness import Cluster, cluster, finish, until
from nodes import find, is_running, kill, send_signal


async def seconds_to_stop(c: Cluster) -> float:
    db = await need("asyncpg").connect(postgres_url(c, "field"))
    statement = await db.prepare("SELECT id FROM jobs WHERE id = $1")
    if CONTROL:
        await statement.fetch(1)
    lakes, start = [n for n in find(c, "lake") if n["role"] == "lake"], time.monotonic()
    send_signal(lakes, signal.SIGTERM)
    until(lambda: not any(map(is_running, lakes)), 16)
    took = time.monotonic() - start
    kill(lakes)
    db.terminate()
    return took


with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    settle(c, "field")
    took = asyncio.run(seconds_to_stop(c))
    finish(
        took < 15, f"the node had {'stopped' if took < 15 else 'not stopped'} after {took:.0f} s"
    )
