"""Samples all cores' stacks with `perf`, since the kernel's own counts don't tell sending from disk."""

import json
import re
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

SAMPLES_A_SECOND, WINDOW_SECONDS, FUNCTIONS_KEPT = 19, 5, 8
WORK = {
    "sending": re.compile(r"^(_*(tcp|udp|sock|inet|ip|tun|netif|napi|virtnet)_|net_rx_action)"),
    "disk": re.compile(r"^_*(ext4|xfs|btrfs|jbd2|iomap|blk|virtblk|filemap|aio|wb|submit_bio)"),
}
HEAD = re.compile(r"^\s*(.*?)\s+(-?\d+)\s+(\d+)\.\d+:")


def follow_stacks(logs: Path, own_processes: Callable[[], set[int | None]]) -> None:
    """Notes how many samples of each window found which work, and our commonest functions."""
    record = ["perf", "record", "-q", "-a", "-e", "cpu-clock", "-F", str(SAMPLES_A_SECOND)]
    record += ["-g", "-k", "monotonic", "-m", "8", "-o", "-"]
    # Both end when their pipes break, as this process goes.
    recording = subprocess.Popen(record, stdout=subprocess.PIPE)
    script = ["perf", "script", "-i", "-", "-F", "comm,pid,time,ip,sym", "--no-inline"]
    reading = subprocess.Popen(script, stdin=recording.stdout, stdout=subprocess.PIPE, text=True)
    assert recording.stdout and reading.stdout
    recording.stdout.close()
    boot, window, own = time.time() - time.monotonic(), 0, own_processes()
    work: Counter[str] = Counter()
    functions: Counter[str] = Counter()
    with open(logs / "stacks.jsonl", "a", buffering=1) as log:
        for thread, pid, second, stack in samples(reading.stdout):
            if second // WINDOW_SECONDS > window:
                at, commonest = boot + (window + 0.5) * WINDOW_SECONDS, functions.most_common()
                line = {"at": round(at), "work": work, "in": dict(commonest[:FUNCTIONS_KEPT])}
                print(json.dumps(line), file=log)
                window, own = second // WINDOW_SECONDS, own | own_processes()
                work.clear()
                functions.clear()
            if kind := kind_of(stack, pid, pid in own):
                work[kind] += 1
                whose = stack[0][:100] if pid in own and stack else "another program"
                functions[f"{thread}: {whose}"] += 1


def samples(lines: Iterable[str]) -> Iterator[tuple[str, int, int, list[str]]]:
    """Each one's thread, process, second and functions, from the innermost."""
    head, stack = None, list[str]()
    for line in lines:
        if line.startswith("\t"):
            stack.append(line.strip().partition(" ")[2])
        elif found := HEAD.match(line):
            if head:
                yield head[1], int(head[2]), int(head[3]), stack
            head, stack = found, []


def kind_of(stack: list[str], pid: int, is_own: bool) -> str | None:
    """It is `None` for an idle core."""
    for function in stack:
        for kind, pattern in WORK.items():
            if pattern.match(function):
                return kind
    return "computing" if is_own else "other programs" if pid else None
