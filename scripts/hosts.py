#!/usr/bin/env python3
"""Runs the benchmark's real app on real machines, at a share of Fernroute's peak.

It acts only on the machine that it runs on. Run `prepare` once, copy its folder to every host, and
then run each other step on all hosts with whatever tool you have. A host that has no part in a step
does nothing. See docs/performance.md.
"""

import argparse
import random
import resource
import sys
import tomllib
from collections.abc import Callable
from pathlib import Path

from peak.cluster import NoAnswer, ask, committer
from peak.generators import load, offer
from peak.layout import prepare
from peak.plan import Arguments
from peak.processes import collect, restart, start, stop
from peak.report import report
from peak.sampler import cpu, sample
from peak.table import table
from peak.timetable import audit, run

ON_EVERY_HOST = [start, load, offer, run, audit, collect, stop, restart, cpu, sample]


def whole_path(text: str) -> Path:
    return Path(text).resolve()


def count(text: str) -> int:
    if int(text) < 1:
        raise ValueError
    return int(text)


def counts(text: str) -> list[int]:
    return [count(it) for it in text.split(",")]


def edges(text: str) -> tuple[str, int]:
    region, _, number = text.partition("=")
    return region, count(number)


def percent(text: str) -> float:
    if not 0 < (number := float(text.removesuffix("%"))) <= 1000:
        raise ValueError
    return number


def add_preparing_options(step: argparse.ArgumentParser) -> None:
    option = step.add_argument
    option("hosts", type=Path, help="a file with a line for each host: NAME ROLE,ROLE [CORES]")
    option("--percent", type=percent, required=True, help="of the peak's writes and databases")
    option("--regions", type=count, default=40)
    option("--program", default="tidewater", help="the binary, which is copied into the folder")
    option("--port", type=count, default=7700, help="a host's first port. Each node takes three")
    option("--databases", type=count, help="in all regions together (default: by --percent)")
    option("--rows", type=count, default=30, help="the mean for a database")
    option("--edge-rate", type=count, default=1000, help="the most writes a second for an edge")
    option("--edges", type=edges, action="append", default=[], help="REGION=N, whatever its rate")
    option("--stacks", action="store_true", help="tell computing, sending and disk apart, by perf")
    option("--seed", type=int, default=random.randrange(1 << 30))
    option("--latency", default="60-200", metavar="MS-MS", help="round trips between regions")
    option("--cold", action="store_true", help="small page caches, and nothing in the kernel's")
    option("--quick-store", action="store_true", help="leave out S3's delays")
    option("--set", type=tomllib.loads, action="append", default=[], help="a line of cluster.toml")


def add_traffic_options(step: argparse.ArgumentParser, act: Callable[[Arguments], None]) -> None:
    option, step.epilog = step.add_argument, "What follows -- is given to `tidewater bench`."
    option("--threads", type=count, help="for each generator")
    at = "when the traffic starts, in seconds since 1970. Generators first read their databases"
    if act in (offer, run):
        option("--release-every", type=count, default=18, metavar="SECONDS")
    if act is offer:
        option("--at", type=float, help=at)
        climb = "all writes a second (default: from half of the plan's to the whole)"
        option("--rate", type=counts, metavar="N,N", help=climb)
        option("--seconds", type=count, default=30, help="for each rate, after its warm-up")
        option("--watch", action="store_true", help="follow the faults that you bring about")
    if act is run:
        option("--at", type=float, required=True, help=at)
        option("--rate", type=count, help="all writes a second (default: the plan's)")
        option("--seconds", type=count, default=900, help="after the warm-up")
        option("--leave-kills", action="store_true", help="you cut the power, and then run `start`")


def parse(words: list[str]) -> Arguments:
    parser = argparse.ArgumentParser(description=__doc__)
    steps = parser.add_subparsers(required=True)
    for act in [prepare, *ON_EVERY_HOST, ask, committer, report, table]:
        step = steps.add_parser(act.__name__, help=act.__doc__, description=act.__doc__)
        step.set_defaults(act=act, logs=None, name="load" if act is load else None)
        option = step.add_argument
        option("folder", type=whole_path)
        if act is prepare:
            add_preparing_options(step)
        if act in ON_EVERY_HOST:
            option("--host", required=True, help="this machine's name, as `prepare` was given it")
            option("--logs", required=True, type=whole_path, help="this machine's folder for logs")
            option("--data", required=True, type=whole_path, help="this machine's folder for data")
        if act in (start, stop, restart, cpu, sample):
            option("--node", help="only this one of the host's nodes")
        if act in (stop, restart):
            option("--kill", action="store_true", help="as in a crash")
        if act is restart:
            option("--empty", action="store_true", help="delete the edges' data in between")
        if act in (load, offer, run):
            add_traffic_options(step, act)
        if act in (offer, run, audit):
            option("--name", required=True, help="the run's, which is the same on every host")
        if act is collect:
            option("--to", required=True, type=Path, help="the folder for HOST.tar.xz")
            option("--wait", type=int, default=0, metavar="SECONDS", help="at most")
        if act in (report, table):
            option("collected", type=Path, help="a folder with every host's file from `collect`")
            option("--name", required=act is table, help="only this run")
    own = words.index("--") if "--" in words else len(words)
    return parser.parse_args(words[:own], Arguments(rest=words[own + 1 :]))


if __name__ == "__main__":
    arguments = parse(sys.argv[1:])
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    try:
        if arguments.logs:
            arguments.logs.mkdir(parents=True, exist_ok=True)
        arguments.act(arguments)
    except (OSError, NoAnswer, RuntimeError) as error:
        sys.exit(str(error))
