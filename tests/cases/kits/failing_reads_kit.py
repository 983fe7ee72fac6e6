"""A cluster whose edges' disks can be made to fail their reads."""

from __future__ import annotations

import os
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import harness
from harness import Cluster, Json

# Every read of a cluster's files fails while $FAULTS has a file that is named after the process.
SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t count, off_t at) {
    char name[4096], path[4096] = {0};
    int before = errno;
    sprintf(name, "%s/%d", getenv("FAULTS"), getpid());
    int is_on = !access(name, F_OK);
    sprintf(name, "/proc/self/fd/%d", fd);
    int is_hit = is_on && readlink(name, path, 4095) > 0 && strstr(path, "/cluster/");
    errno = is_hit ? EIO : before;
    return is_hit ? -1 : syscall(SYS_pread64, fd, to, count, at);
}
"""


@contextmanager
def cluster_with_faulty_disks() -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as faults:
        words = ["cc", "-shared", "-fPIC", "-o", f"{faults}/shim.so", "-xc", "-"]
        subprocess.run(words, input=SHIM, text=True, check=True)
        os.environ.update(LD_PRELOAD=f"{faults}/shim.so", FAULTS=faults)
        with harness.cluster("--lakes", 1, "--edge-threads", 1) as c:
            del os.environ["LD_PRELOAD"]
            yield c


@contextmanager
def failing_reads(edges: list[Json]) -> Iterator[None]:
    """No byte on their disks is changed."""
    flags = [Path(os.environ["FAULTS"], str(it["pid"])) for it in edges]
    for flag in flags:
        flag.touch()
    try:
        yield
    finally:
        for flag in flags:
            flag.unlink()
