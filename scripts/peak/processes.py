"""Starts and stops this machine's processes, and keeps its logs."""

import contextlib
import io
import json
import os
import shutil
import signal
import subprocess
import sys
import tarfile
import time
from pathlib import Path
from typing import Any

from .plan import Arguments, Json, nodes_of

SAMPLER, TIMETABLE, GENERATOR = "sampler", "timetable", "generator"
# Of each log that only people read, this much of its start and of its end is collected.
KEPT_BYTES = 256 << 10


def clock(at: float | None = None) -> str:
    at = at or time.time()
    return time.strftime(f"%Y-%m-%dT%H:%M:%S.{int(at % 1 * 1000):03}Z", time.gmtime(at))


def note(logs: Path, event: str, **facts: Any) -> None:
    """For the report."""
    with open(logs / "events.jsonl", "ab", buffering=0) as log:
        log.write(json.dumps({"at": time.time(), "event": event, **facts}).encode() + b"\n")


def stat_of(pid: int) -> list[str]:
    """The fields of /proc/PID/stat from the third on."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


def enrol(logs: Path, name: str, pid: int) -> None:
    (logs / f"{name}.pid").write_text(f"{pid} {stat_of(pid)[19]}")


def running(logs: Path, name: str) -> int | None:
    """The id of an enrolled process. Its start time tells it from a later one."""
    with contextlib.suppress(OSError, ValueError):
        pid, started = (logs / f"{name}.pid").read_text().split()
        stat = stat_of(int(pid))
        has_ended = stat[0] == "Z" and stat[17] == "1"
        if stat[19] == started and not has_ended:
            return int(pid)
    return None


def launch(logs: Path, name: str, command: list[Any]) -> None:
    if running(logs, name):
        return
    with open(logs / f"{name}.log", "a") as log:
        process = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
        )
    enrol(logs, name, process.pid)


def nodes_here(args: Arguments) -> list[Json]:
    return nodes_of(args.folder, host=args.host, name=args.node)


def start(args: Arguments) -> None:
    """Starts those of this host's nodes that aren't running, and the sampler of their CPU."""
    # A node's folder lies beside its settings.
    shutil.copytree(args.folder / "keys", args.data / "keys", copy_function=put, dirs_exist_ok=True)
    put(args.folder / "cluster.toml", args.data / "cluster.toml")
    for node in nodes_here(args):
        start_node(args, node)
    places = [args.folder, "--host", args.host, "--logs", args.logs, "--data", args.data]
    launch(args.logs, SAMPLER, [sys.executable, sys.argv[0], "sample", *places])


def start_node(args: Arguments, node: Json) -> None:
    command = [args.folder / "tidewater", "node", "--config", args.data / "cluster.toml"]
    launch(args.logs, node["name"], [*command, "--name", node["name"]])


def put(source: Any, target: Any) -> None:
    """A running node never sees half a file."""
    os.replace(shutil.copy(source, f"{target}.new"), target)


def end(logs: Path, names: list[str], kills: bool) -> None:
    """Returns once they are gone."""
    for name in names:
        if pid := running(logs, name):
            note(logs, "ended", name=name, pid=pid, how="killed" if kills else "restarted")
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL if kills else signal.SIGTERM)
    while any(running(logs, name) for name in names):
        time.sleep(0.02)


def stop(args: Arguments) -> None:
    """Stops all that the other steps have started on this host, or else one node."""
    if not args.node:
        end(args.logs, [TIMETABLE], kills=True)
    names = [args.node] if args.node else [it.stem for it in args.logs.glob("*.pid")]
    end(args.logs, names, args.kill)


def restart(args: Arguments) -> None:
    """Stops this host's nodes if they run, and starts them."""
    end(args.logs, [node["name"] for node in nodes_here(args)], args.kill)
    for node in nodes_here(args):
        if args.empty and node["role"] == "edge":
            shutil.rmtree(args.data / node["name"])
    start(args)


def collect(args: Arguments) -> None:
    """Waits for this host's run to end, and packs its logs into one small file for `report`."""
    deadline = time.time() + args.wait
    while running(args.logs, TIMETABLE) and time.time() < deadline:
        time.sleep(0.2)
    is_over = not running(args.logs, TIMETABLE)
    args.to.mkdir(parents=True, exist_ok=True)
    with tarfile.open(args.to / f"{args.host}.tar.xz", "w:xz") as archive:
        for path in sorted(args.logs.iterdir()):
            if path.suffix in (".log", ".jsonl", ".run"):
                text = path.read_bytes()
                if path.suffix == ".log" and len(text) > 2 * KEPT_BYTES:
                    text = text[:KEPT_BYTES] + b"\n...\n" + text[-KEPT_BYTES:]
                member = tarfile.TarInfo(f"{args.host}/{path.name}")
                member.size = len(text)
                archive.addfile(member, io.BytesIO(text))
    if not is_over:
        sys.exit("the run goes on, so these logs are not whole")
