"""Runs an edge whose clocks are slewed, as NTP does to mend a wrong one. A library stands in for the kernel, on x86-64."""

from __future__ import annotations

import os
import struct
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from harness import SKIPPED, Cluster, Json, command
from nodes import kill

# chrony's highest rate by default, or none with `--control`.
PPM = 0 if "--control" in sys.argv else 83_333
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#define syscall declared_syscall
#include <unistd.h>
#undef syscall
static volatile long *knob; /* when the slew began, its rate in ppm, and the seconds by which the wall clock starts out fast */
static long kernel(long n, long a, long b, long c, long d, long e, long f) {
    register long r10 __asm__("r10") = d, r8 __asm__("r8") = e, r9 __asm__("r9") = f;
    __asm__ volatile("syscall" : "+a"(n) : "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8), "r"(r9) : "rcx", "r11", "memory");
    return n;
}
static long raw(int clock) { struct timespec t; kernel(SYS_clock_gettime, clock, (long)&t, 0, 0, 0, 0); return t.tv_sec * 1000000000 + t.tv_nsec; }
static long gained(long steady) { return knob && knob[1] ? (steady - knob[0]) * (knob[1] / 1e6) : 0; }
static int slewed(clockid_t clock, struct timespec *t) {
    if (clock != CLOCK_REALTIME && clock != CLOCK_BOOTTIME && clock != CLOCK_MONOTONIC) return kernel(SYS_clock_gettime, clock, (long)t, 0, 0, 0, 0);
    long n = raw(clock);
    n += gained(clock == CLOCK_MONOTONIC ? n : raw(CLOCK_MONOTONIC)) + (clock == CLOCK_REALTIME && knob ? knob[2] * 1000000000 : 0);
    *t = (struct timespec){n / 1000000000, n % 1000000000};
    return 0;
}
/* A wait until a time of the steady clock must be told to the kernel by its own. */
long syscall(long n, long a, long b, long c, long d, long e, long f) {
    struct timespec t;
    if (n == SYS_futex && (b & 0x17f) == 9 && d) {
        long at = ((struct timespec *)d)->tv_sec * 1000000000 + ((struct timespec *)d)->tv_nsec - gained(raw(CLOCK_MONOTONIC));
        t = (struct timespec){at / 1000000000, at % 1000000000}; d = (long)&t;
    }
    n = kernel(n, a, b, c, d, e, f);
    return n < 0 && n > -4096 ? (errno = -n, -1) : n;
}
/* The program reads its boot clock through the vDSO, so this process's copy of that is redirected. */
__attribute__((constructor)) static void begin(void) {
    knob = mmap(0, 24, PROT_READ, MAP_SHARED, open(getenv("SLEW"), O_RDONLY), 0);
    void *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_NOW | RTLD_NOLOAD), "__vdso_clock_gettime"), *to = slewed;
    unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};
    memcpy(jump + 2, &to, 8);
    if (pwrite(open("/proc/self/mem", O_RDWR), jump, 12, (off_t)entry) != 12) _exit(77);
}
"""


@contextmanager
def wrong_clock(c: Cluster, edge: Json, seconds_fast: int) -> Iterator[Callable[[], None]]:
    """Restarts the edge with a wrong wall clock. The result begins to slew it towards the right time."""
    library, knob = c.folder / "slew.so", c.folder / "slew"
    words = ["cc", "-O1", "-shared", "-fPIC", "-xc", "-", "-o", str(library)]
    subprocess.run(words, input=SHIM, text=True, check=True)
    knob.write_bytes(struct.pack("<qqq", 0, 0, seconds_fast))

    def slew() -> None:
        with knob.open("r+b") as file:
            file.write(struct.pack("<qq", time.monotonic_ns(), -PPM if seconds_fast > 0 else PPM))

    kill([edge])
    words = command("node", "--config", c.folder / "cluster.toml", "--name", edge["name"])
    variables = os.environ | {"LD_PRELOAD": str(library), "SLEW": str(knob)}
    with (c.folder / "logs/slewed.log").open("w") as log:
        process = subprocess.Popen(words, stdout=log, stderr=log, env=variables)
    try:
        time.sleep(12)
        if process.poll() == SKIPPED:
            print("this kernel doesn't let a process change its vDSO")
            sys.exit(SKIPPED)
        yield slew
    finally:
        process.kill()
        process.wait()
