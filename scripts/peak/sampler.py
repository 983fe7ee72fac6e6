"""Notes each second what this machine and its processes are doing, for `report` and `table`."""

import contextlib
import json
import os
import re
import resource
import shutil
import socket
import threading
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from .cluster import Cluster, NoAnswer
from .plan import Arguments, Json, nodes_of
from .processes import GENERATOR, nodes_here, note, running, stat_of
from .stacks import follow_stacks

TICKS = os.sysconf("SC_CLK_TCK")
STATES = ["user", "user", "kernel", "idle", "disk", "kernel", "kernel", "stolen"]
METRICS_EVERY = 10
# Threads that have computed for fewer seconds than this aren't noted.
LEAST_NOTED = 0.2


def roles_here(args: Arguments, nodes: list[Json]) -> dict[str, str]:
    roles = {node["name"]: node["role"] for node in nodes}
    return roles | {it.stem: GENERATOR for it in args.logs.glob(f"{GENERATOR}-*.pid")}


def usage(args: Arguments, nodes: list[Json]) -> Json:
    """Times are in seconds so far, and sizes in MB."""
    processes = {}
    for name, role in roles_here(args, nodes).items():
        with contextlib.suppress(OSError):
            if pid := running(args.logs, name):
                stat = stat_of(pid)
                processes[name] = {
                    "role": role,
                    "pid": pid,
                    "cpu": (int(stat[11]) + int(stat[12])) / TICKS,
                    "memory_mb": int(stat[21]) * resource.getpagesize() // 1_000_000,
                    "threads": threads_of(pid),
                }
    return {
        "at": round(time.time(), 2),
        "machine": machine(),
        "free_mb": shutil.disk_usage(args.data).free // 1_000_000,
        "processes": processes,
    }


def threads_of(pid: int) -> dict[str, list[float]]:
    """By name and id, how long each has computed, and how long it has waited for a core."""
    threads = {}
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            ran, waited = (int(it) / 1e9 for it in (task / "schedstat").read_text().split()[:2])
            if ran >= LEAST_NOTED:
                name = f"{(task / 'comm').read_text().strip()} {task.name}"
                threads[name] = [round(ran, 2), round(waited, 2)]
    return threads


def machine() -> dict[str, float]:
    """What its cores have done, and what its disks and links have carried."""
    counts: Counter[str] = Counter()
    for state, ticks in zip(STATES, Path("/proc/stat").read_text().split()[1:], strict=False):
        counts[state] += int(ticks)
    figures = {state: ticks / TICKS for state, ticks in counts.items()}
    disks = [it.split() for it in Path("/proc/diskstats").read_text().splitlines()]
    disks = [it for it in disks if Path("/sys/block", it[2], "device").exists()]
    for name, field in [("read_mb", 5), ("written_mb", 9)]:
        figures[name] = sum(int(it[field]) for it in disks) * 512 // 1_000_000
    links = [it.replace(":", " ").split() for it in Path("/proc/net/dev").read_text().splitlines()]
    # A tunnel's bytes pass two links, so the busiest is taken.
    sent = (int(it[9]) for it in links[2:] if it[0] != "lo")
    return figures | {"sent_mb": max(sent, default=0) // 1_000_000}


def cpu(args: Arguments) -> None:
    """Prints the CPU seconds and the memory of this host's nodes and generators."""
    print(json.dumps(usage(args, nodes_here(args))))


def sample(args: Arguments) -> None:
    """Notes this host's use each second, until `stop`. `start` runs it."""
    nodes, cluster = nodes_here(args), Cluster(args.folder)
    note(args.logs, "machine", host=args.host, **describe_machine())
    beside: list[Callable[[], None]] = [lambda: follow_nodes(args, cluster, nodes)]
    beside += [lambda: probe(args, cluster, nodes)]
    if cluster.plan["stacks"]:
        beside += [lambda: follow_stacks(args.logs, lambda: own_processes(args, nodes))]
    for work in beside:
        threading.Thread(target=work, daemon=True).start()
    with open(args.logs / "cpu.jsonl", "a", buffering=1) as log:
        while args.logs.exists():
            print(json.dumps(usage(args, nodes)), file=log)
            for node in nodes:
                if cluster.plan["cold"] and node["role"] == "edge":
                    forget(args.data / node["name"])
            time.sleep(1 - time.time() % 1)


def own_processes(args: Arguments, nodes: list[Json]) -> set[int | None]:
    return {running(args.logs, name) for name in roles_here(args, nodes)}


def describe_machine() -> Json:
    """`slowness` is the seconds that a fixed sum takes, which tells unlike processors apart."""
    began = time.thread_time()
    sum(it * it for it in range(1_000_000))
    slowness = time.thread_time() - began
    model = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    return {"cores": os.cpu_count(), "processor": model and model[1], "slowness": slowness}


def follow_nodes(args: Arguments, cluster: Cluster, nodes: list[Json]) -> None:
    """Notes when this host's nodes were first ready, and then keeps their metrics."""
    nodes, began = [it for it in nodes if it["role"] != "store"], time.time()
    for node in nodes:
        while not answer(cluster, node, "/ready"):
            time.sleep(0.25)
    if nodes:
        note(args.logs, "ready", host=args.host, began=began)
    with open(args.logs / "metrics.jsonl", "a", buffering=1) as log:
        while True:
            time.sleep(METRICS_EVERY - time.time() % METRICS_EVERY)
            for node in nodes:
                text = answer(cluster, node, "/metrics") or ""
                found = re.findall(r"^tidewater_(\S+) (\S+)$", text, re.MULTILINE)
                kept = {
                    name: float(it) for name, it in found if "_bucket" not in name and it != "0"
                }
                print(json.dumps({"at": time.time(), "node": node["name"], "is": kept}), file=log)


def answer(cluster: Cluster, node: Json, path: str) -> str | None:
    with contextlib.suppress(NoAnswer, RuntimeError):
        return cluster.call(node, path) or "yes"
    return None


def probe(args: Arguments, cluster: Cluster, nodes: list[Json]) -> None:
    """Times what a request can't do without: a round trip within a region, and a sync of the disk."""
    regions = [it["region"] for it in nodes if it["role"] == "edge"]
    regions += [it["region"] for it in cluster.plan["generators"] if it["host"] == args.host]
    peers = nodes_of(args.folder, region=regions[0]) if regions else []
    peers = [it for it in peers if it["host"] != args.host]
    with open(args.logs / "probes.jsonl", "a", buffering=1) as log:
        file = os.open(args.data / "probe", os.O_WRONLY | os.O_CREAT | os.O_DSYNC)
        while peers:
            peer = peers[int(time.time()) % min(len(peers), 2)]
            address, times = (peer["host"], peer["port"]), [time.time()]
            with contextlib.suppress(OSError), socket.socket() as link:
                link.settimeout(1)
                link.connect(address)
                times += [time.time()]
                os.pwrite(file, bytes(4096), 0)
                trip, sync = (
                    round(1000 * it, 2) for it in (times[1] - times[0], time.time() - times[1])
                )
                print(json.dumps({"at": round(times[0]), "trip": trip, "sync": sync}), file=log)
            # Between this machine's samples, which would hold the interpreter's lock.
            time.sleep(1 - (time.time() - 0.5) % 1)


def forget(folder: Path) -> None:
    """Drops its files from the kernel's cache. A running edge may delete any at any moment."""
    for parent, _, names in os.walk(folder):
        for name in names:
            with contextlib.suppress(OSError), open(Path(parent, name)) as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
