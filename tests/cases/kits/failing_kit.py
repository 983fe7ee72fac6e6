"""Disks that fail the syncs or reads of one folder."""

from __future__ import annotations

import os
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from edge_kit import numbers
from harness import Cluster, Json, cluster, until
from nodes import find, through

# A call fails if its file is under the folder that the link `sync` or `read` in $FAULTS names.
SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int fails(const char *kind, int fd) {
    char link[4096], folder[4096] = {0}, path[4096] = {0};
    int before = errno;
    sprintf(link, "%s/%s", getenv("FAULTS"), kind);
    int is_on = readlink(link, folder, 4095) > 0;
    sprintf(link, "/proc/self/fd/%d", fd);
    int is_hit = is_on && readlink(link, path, 4095) > 0 && strstr(path, folder);
    errno = is_hit ? EIO : before;
    return is_hit;
}
int fsync(int fd) { return fails("sync", fd) ? -1 : syscall(SYS_fsync, fd); }
int fdatasync(int fd) { return fails("sync", fd) ? -1 : syscall(SYS_fdatasync, fd); }
ssize_t pread64(int fd, void *to, size_t count, off_t at) {
    return fails("read", fd) ? -1 : syscall(SYS_pread64, fd, to, count, at);
}
"""
EVERY_PAGE = "SELECT count(*), sum(unicode(substr(body, 900))) FROM jobs"


@contextmanager
def loaded_cluster() -> Iterator[Cluster]:
    """Four edges, reached through a lake node. `acme` has 50 MB, far more than their caches."""
    with tempfile.TemporaryDirectory() as faults:
        words = ["cc", "-shared", "-fPIC", "-o", f"{faults}/shim.so", "-x", "c", "-"]
        subprocess.run(words, input=SHIM, text=True, check=True)
        os.environ.update(LD_PRELOAD=f"{faults}/shim.so", FAULTS=faults)
        with cluster("--edges", 4, "--page-cache", "1MiB") as first:
            del os.environ["LD_PRELOAD"]
            c = through(first, find(first, "lake-1")[0])
            c.create("acme")
            c.rows("acme", "CREATE TABLE jobs(id INTEGER PRIMARY KEY, body)")
            fill = f"INSERT INTO jobs SELECT NULL, hex(randomblob(500)) FROM {numbers(1000)}"
            for _ in range(50):
                c.rows("acme", fill)
            yield c


@contextmanager
def failing(kind: str, node: Json, folder: str) -> Iterator[None]:
    """`kind` is "sync" or "read"."""
    link = Path(os.environ["FAULTS"], kind)
    link.symlink_to(Path(node["dir"], folder))
    try:
        yield
    finally:
        link.unlink()


def packs(node: Json) -> list[Path]:
    """Waits until a checkpoint has put most of `acme` in the node's packs, and returns those."""

    def files() -> list[Path]:
        return list(Path(node["dir"], "groups").glob("*/*/packs/*"))

    assert until(lambda: sum(f.stat().st_size for f in files()) > 40e6, 240), "no checkpoint"
    return [f for f in files() if f.stat().st_size > 1e6]


def is_well(c: Cluster) -> bool:
    return until(lambda: c.cli("status").returncode == 0, 90)
