"""Runs this host's generators. The host of the plan's first also watches the lag."""

import contextlib
import itertools
import json
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from .cluster import Cluster, NoAnswer
from .plan import Arguments, Json
from .processes import GENERATOR, clock, enrol, note

LAG_EVERY = 0.5
# Shares of the plan's rate. The first also teaches the app servers their databases' leaders.
CLIMB = [0.5, 0.75, 1]


def conducts(args: Arguments, cluster: Cluster) -> bool:
    """Whether this host does what only one may."""
    return bool(cluster.plan["generators"][0]["host"] == args.host)


def log_of(args: Arguments, generator: Json) -> Path:
    return Path(args.logs, f"{args.name}.{generator['seed']}.run")


def generate(
    args: Arguments, cluster: Cluster, options: Callable[[Json], list[str]], releases: list[str]
) -> bool:
    """Says whether all went well. The first generator publishes, with the options `releases`."""
    plan, started = cluster.plan, []
    with watching_lag(args, cluster):
        for number, it in enumerate(plan["generators"]):
            if it["host"] != args.host:
                continue
            env = cluster.environment(cluster.calm_node(it["region"]))
            command = [args.folder / "tidewater", "bench", "--json", "--traffic=app"]
            command += [f"--only={it['region']}", f"--seed={it['seed']}", f"--rows={plan['rows']}"]
            command += [f"--url={env['TIDEWATER_URL']}", f"--databases={it['databases']}"]
            command += [f"--threads={args.threads or it['threads']}", *options(it), *args.rest]
            command += ["--follow-releases"] if number else releases
            with open(log_of(args, it), "w") as log:
                process = subprocess.Popen(command, env=env, stdout=log, stderr=log)
            enrol(args.logs, f"{GENERATOR}-{number}", process.pid)
            started.append((it, process))
        codes = [process.wait() for _, process in started]
    for it, process in started:
        lines = [line for line in log_of(args, it).read_text().splitlines() if line[:1] != "{"]
        print(f"{it['region']}:", "\n".join(lines[-5 if process.returncode else -1 :]))
    return not any(codes)


@contextlib.contextmanager
def watching_lag(args: Arguments, cluster: Cluster) -> Iterator[None]:
    is_over = threading.Event()
    if conducts(args, cluster):
        threading.Thread(target=watch_lag, args=(args, cluster, is_over), daemon=True).start()
    yield
    is_over.set()


def watch_lag(args: Arguments, cluster: Cluster, is_over: threading.Event) -> None:
    """While no lake node answers, the lag is taken to grow with the silence."""
    complete_to, lakes = time.time(), itertools.cycle(cluster.lakes)
    while not is_over.wait(LAG_EVERY):
        for node in itertools.islice(lakes, len(cluster.lakes)):
            with contextlib.suppress(NoAnswer):
                lag = json.loads(cluster.call(node, "/v1/lake"))["lag_seconds"]
                complete_to = time.time() - lag
                break
        note(args.logs, "lag", run=args.name, seconds=round(time.time() - complete_to, 2))


def rates_of(generator: Json, rates: list[int]) -> str:
    return "--rate=" + ",".join(str(max(round(rate * generator["share"]), 1)) for rate in rates)


def load(args: Arguments) -> None:
    """Waits for the cluster, and loads this host's generators' databases. It is safe to repeat."""
    cluster = Cluster(args.folder)
    if conducts(args, cluster):
        wait = [args.folder / "tidewater", "status", "--wait"]
        subprocess.run(wait, env=cluster.environment(cluster.calm_node()), capture_output=True)
    went_well = generate(args, cluster, lambda _: ["--load-only"], [])
    if conducts(args, cluster):
        print(f"The time is {time.time():.0f}")
    sys.exit(not went_well)


def offer(args: Arguments) -> None:
    """Offers each rate in turn, with no faults, and checks the homes afterwards."""
    options = ["--loaded", "--no-lake-audit", f"--seconds={args.seconds}"]
    options += ["--scenario=watch", "--each-second"] if args.watch else []
    options += [f"--start-at={clock(args.at)}"] if args.at else []
    cluster, releases = Cluster(args.folder), [f"--release-every={args.release_every}"]
    shares = CLIMB[-1:] if args.watch else CLIMB
    rates = args.rate or [round(share * cluster.plan["rate"]) for share in shares]
    sys.exit(not generate(args, cluster, lambda it: [*options, rates_of(it, rates)], releases))
