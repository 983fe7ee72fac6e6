#!/usr/bin/env python3
"""Runs the benchmark's real app on real machines.

It acts only on the machine that it runs on. Run `prepare` once, copy its folder to every host, and
then run each other step on the hosts with whatever tool you have. A host that has no part in a step
does nothing. See docs/performance.md.
"""

import argparse
import contextlib
import json
import os
import random
import resource
import shutil
import signal
import statistics
import subprocess
import sys
import time
import tomllib
from collections import Counter, defaultdict
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path
from typing import Any

Json = dict[str, Any]
Arguments = argparse.Namespace

# As in the benchmark on one machine.
ROW_BYTES, DATA_TO_CACHES, LEAST_PAGE_CACHE = 500, 4, 16 << 20
TICKS = os.sysconf("SC_CLK_TCK")
SAMPLER = "sampler"


def prepare(args: Arguments) -> None:
    """Once: makes the folder with the configuration, the keys, the plan and the binary."""
    if args.folder.exists():
        sys.exit(f"{args.folder} exists: give a new folder")
    generators = plan_generators(args)
    init = [args.program, "init", args.folder, "--port", str(args.port), "--data", "."]
    init += [f"--edge={edges}" for edges in args.edge]
    init += ["--lake", args.lake, "--store-node", args.store]
    init += ["--latency", args.latency] if args.latency else []
    if subprocess.run(init, stdout=subprocess.DEVNULL).returncode:
        sys.exit(1)
    settings = read_settings(args.folder)
    if not args.quick_store:
        settings["store"]["like_s3"] = {}
    if args.cold:
        edges = sum(node["role"] == "edge" for node in settings["node"])
        cache = args.databases * args.rows * ROW_BYTES // DATA_TO_CACHES // edges
        settings["edge"]["page_cache"] = max(cache, LEAST_PAGE_CACHE)
    for changes in args.set:
        overlay(settings, changes)
    lines = [f"{key} = {as_toml(value)}\n" for key, value in settings.items()]
    (args.folder / "cluster.toml").write_text("".join(lines))
    plan = {"rows": args.rows, "cold": args.cold, "generators": generators}
    (args.folder / "plan.json").write_text(json.dumps(plan, indent=2))
    shutil.copy(shutil.which(args.program) or args.program, args.folder / "tidewater")
    for node in settings["node"]:
        print(f"{node['host']}: {node['name']}, on port {node['port']}")
    for it in generators:
        print(f"{it['host']}: a generator for {it['databases']} databases in {it['region']}")


def plan_generators(args: Arguments) -> list[Json]:
    """A region's share follows its edges unless it has a weight. Its generators split it evenly."""
    edges, hosts = hosts_by_region(args.edge), hosts_by_region(args.generator)
    if unknown := hosts.keys() - edges.keys():
        sys.exit(f"there are no edges in {', '.join(unknown)}")
    given = dict(weight.split("=") for weight in args.weight)
    weights = {region: float(given.get(region, len(edges[region]))) for region in hosts}
    generators: list[Json] = []
    for region, weight in weights.items():
        share = weight / sum(weights.values()) / len(hosts[region])
        size = {"share": share, "databases": max(round(share * args.databases), 1)}
        for host in hosts[region]:
            seed = args.seed + len(generators)
            generators.append({"host": host, "region": region, "seed": seed, **size})
    return generators


def hosts_by_region(lists: list[str]) -> dict[str, list[str]]:
    regions = defaultdict(list)
    for text in lists:
        place, _, hosts = text.partition("=")
        if not hosts:
            sys.exit(f"write {text} as REGION=HOST,HOST")
        regions[place.partition("/")[0]].extend(hosts.split(","))
    return regions


def read_settings(folder: Path) -> Json:
    return tomllib.loads((folder / "cluster.toml").read_text())


def read_plan(folder: Path) -> Any:
    return json.loads((folder / "plan.json").read_text())


def overlay(settings: Json, changes: Json) -> None:
    for key, change in changes.items():
        if isinstance(change, dict):
            overlay(settings.setdefault(key, {}), change)
        else:
            settings[key] = change


def as_toml(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {as_toml(it)}" for key, it in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ",\n  ".join(map(as_toml, value)) + "]"
    return json.dumps(value)


def nodes_here(args: Arguments) -> list[Json]:
    nodes = [node for node in read_settings(args.folder)["node"] if node["host"] == args.host]
    return [node for node in nodes if args.node in (None, node["name"])]


def stat_of(pid: int) -> list[str]:
    """The fields of /proc/PID/stat from the third on."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


def running(logs: Path, name: str) -> int | None:
    """The id of a process that `launch` started. Its start time tells it from a later one."""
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
    (logs / f"{name}.pid").write_text(f"{process.pid} {stat_of(process.pid)[19]}")
    print(f"{clock()} started {name}")


def clock(at: float | None = None) -> str:
    at = at or time.time()
    return time.strftime(f"%Y-%m-%dT%H:%M:%S.{int(at % 1 * 1000):03}Z", time.gmtime(at))


def start(args: Arguments) -> None:
    """Starts those of this host's nodes that aren't running, and the sampler of their CPU."""
    if not (nodes := nodes_here(args)):
        return
    # A node's folder lies beside its settings.
    shutil.copytree(args.folder / "keys", args.data / "keys", copy_function=put, dirs_exist_ok=True)
    put(args.folder / "cluster.toml", args.data / "cluster.toml")
    node_command = [args.folder / "tidewater", "node", "--config", args.data / "cluster.toml"]
    for node in nodes:
        launch(args.logs, node["name"], [*node_command, "--name", node["name"]])
    places = [args.folder, "--host", args.host, "--logs", args.logs, "--data", args.data]
    launch(args.logs, SAMPLER, [sys.executable, __file__, "sample", *places])


def put(source: Any, target: Any) -> None:
    """A running node never sees half a file."""
    os.replace(shutil.copy(source, f"{target}.new"), target)


def stop(args: Arguments) -> None:
    """Stops this host's nodes, and waits until they are gone."""
    for node in nodes_here(args):
        if pid := running(args.logs, node["name"]):
            print(f"{clock()} stopping {node['name']}")
            os.kill(pid, signal.SIGKILL if args.kill else signal.SIGTERM)
    while any(running(args.logs, node["name"]) for node in nodes_here(args)):
        time.sleep(0.02)


def restart(args: Arguments) -> None:
    """Stops this host's nodes if they run, and starts them."""
    stop(args)
    for node in nodes_here(args):
        if args.empty and node["role"] == "edge":
            shutil.rmtree(args.data / node["name"])
    start(args)


def usage(logs: Path, nodes: list[Json]) -> Json:
    """CPU is in seconds so far. The machine's includes its network's and the generators'."""
    processes = {}
    for node in nodes:
        with contextlib.suppress(OSError):
            if pid := running(logs, node["name"]):
                stat = stat_of(pid)
                processes[node["name"]] = {
                    "role": node["role"],
                    "cpu": (int(stat[11]) + int(stat[12])) / TICKS,
                    "memory_mb": int(stat[21]) * resource.getpagesize() // 1_000_000,
                }
    user, nice, system, _, _, *interrupts = Path("/proc/stat").read_text().split()[1:8]
    machine = sum(map(int, [user, nice, system, *interrupts])) / TICKS
    return {"at": time.time(), "machine_cpu": machine, "nodes": processes}


def cpu(args: Arguments) -> None:
    """Prints the CPU seconds and the memory of this host's nodes."""
    print(json.dumps(usage(args.logs, nodes_here(args))))


def sample(args: Arguments) -> None:
    """Notes the nodes' CPU each second, until none has run for a minute. `start` runs it."""
    nodes, is_cold, seen = nodes_here(args), read_plan(args.folder)["cold"], time.time()
    with open(args.logs / "cpu.jsonl", "a", buffering=1) as log:
        while time.time() < seen + 60 and args.logs.exists():
            now = usage(args.logs, nodes)
            print(json.dumps(now), file=log)
            seen = now["at"] if now["nodes"] else seen
            for node in nodes:
                if is_cold and node["role"] == "edge":
                    forget(args.data / node["name"])
            time.sleep(1 - time.time() % 1)


def forget(folder: Path) -> None:
    """Drops its files from the kernel's cache. A running edge may delete any at any moment."""
    for parent, _, names in os.walk(folder):
        for name in names:
            with contextlib.suppress(OSError), open(Path(parent, name)) as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def environment(folder: Path) -> dict[str, str]:
    """It names a lake node, so that any edge may fail."""
    lake = next(node for node in read_settings(folder)["node"] if node["role"] == "lake")
    host = f"[{lake['host']}]" if ":" in lake["host"] else lake["host"]
    return os.environ | {
        "TIDEWATER_URL": f"https://{host}:{lake['port']}",
        "TIDEWATER_CA": str(folder / "keys" / "ca.pem"),
        "TIDEWATER_TOKEN": (folder / "admin.token").read_text().strip(),
    }


def ask(args: Arguments) -> None:
    """Runs a command of tidewater's on the cluster, as in `ask FOLDER -- status --wait`."""
    command = [args.folder / "tidewater", *args.rest]
    sys.exit(subprocess.run(command, env=environment(args.folder)).returncode)


def generate(args: Arguments, name: str, options: Callable[[Json], list[str]]) -> None:
    """Runs this host's generators side by side, and prints the end of what each said."""
    plan, env, started = read_plan(args.folder), environment(args.folder), []
    for it in plan["generators"]:
        if it["host"] == args.host:
            command = [args.folder / "tidewater", "bench", "--json", "--traffic=app"]
            command += [f"--only={it['region']}", f"--seed={it['seed']}", f"--rows={plan['rows']}"]
            command += [f"--url={env['TIDEWATER_URL']}", f"--databases={it['databases']}"]
            command += [f"--threads={args.threads or usual_threads(plan, args.host)}"]
            command += [*options(it), *args.rest]
            path = args.logs / f"{name}.{it['seed']}.run"
            with open(path, "w") as log:
                started.append((path, subprocess.Popen(command, env=env, stdout=log, stderr=log)))
    failures = [process.wait() for _, process in started]
    for path, _ in started:
        lines = path.read_text().splitlines()
        lines = [it for it in lines if not it.startswith(("{", "  second", f"  {clock()[:4]}-"))]
        print(path, *lines[-60:], sep="\n")
    sys.exit(any(failures))


def usual_threads(plan: Json, host: str) -> int:
    """A quarter of the cores is left to the network."""
    generators = sum(it["host"] == host for it in plan["generators"])
    return max(len(os.sched_getaffinity(0)) * 3 // 4 // int(generators), 1)


def load(args: Arguments) -> None:
    """Waits for the cluster, and loads this host's generators' databases. It is safe to repeat."""
    if any(it["host"] == args.host for it in read_plan(args.folder)["generators"]):
        wait = [args.folder / "tidewater", "status", "--wait"]
        subprocess.run(wait, env=environment(args.folder), stdout=subprocess.DEVNULL)
    generate(args, "load", lambda _: ["--load-only"])


def run(args: Arguments) -> None:
    """Offers each rate in turn to the loaded databases, and checks homes and lake afterwards."""
    options = ["--loaded", "--each-second", f"--seconds={args.seconds}"]
    options += ["--scenario=watch"] if args.watch else []
    options += [f"--start-at={clock(time.time() + args.start_in)}"] if args.start_in else []

    def with_rates(generator: Json) -> list[str]:
        rates = [max(round(int(rate) * generator["share"]), 1) for rate in args.rate.split(",")]
        return [*options, "--rate=" + ",".join(map(str, rates))]

    generate(args, args.name, with_rates)


def report(args: Arguments) -> None:
    """Once the hosts' log folders are gathered in one: prints each run's figures and cores."""
    runs = defaultdict(list)
    for path in sorted(args.folder.rglob("*.run")):
        results = json_lines(path)[-1:]
        name = path.name.rsplit(".", 2)[0]
        if not results and name != "load":
            print(f"{path} has no result")
        for result in results:
            for turn, figures in enumerate(result.get("series", [result])):
                runs[name, turn].append(figures | {"wrong": result["wrong"]})
    hosts = [json_lines(path) for path in args.folder.rglob("cpu.jsonl")]
    for (name, _), generators in sorted(runs.items(), key=lambda it: it[1][0]["began_at"]):
        print(f"{name}: {describe(generators, hosts)}")


def json_lines(path: Path) -> list[Json]:
    lines = path.read_text().splitlines()
    return [json.loads(line) for line in lines if line.startswith("{") and line.endswith("}")]


def describe(generators: list[Json], hosts: list[list[Json]]) -> str:
    def total(name: str) -> float:
        return float(sum(it[name] for it in generators))

    def spread(name: str) -> str:
        values = [it[name] for it in generators]
        return f"{statistics.median_low(values):.1f}/{max(values):.1f}"

    began = max(it["began_at"] for it in generators)
    roles, machines = cores(hosts, began, min(it["began_at"] + it["seconds"] for it in generators))
    writes = total("writes_per_second")
    used = ", ".join(f"{role} {count:.2f}" for role, count in sorted(roles.items()))
    return (
        f"from {clock(began)}, {total('offered_writes_per_second'):.0f} writes a second offered, "
        f"{writes:.0f} and {total('reads_per_second'):.0f} reads served, "
        f"{total('refused') + total('unknown'):.0f} failed, {total('wrong'):.0f} wrong\n"
        f"  median/worst generator, ms: write p50 {spread('ack_p50_ms')}, "
        f"write p99 {spread('ack_p99_ms')}, read p99 {spread('read_p99_ms')}, "
        f"usual second's p99 {spread('usual_second_p99_ms')}, "
        f"worst second's {spread('worst_second_p99_ms')}; lag {spread('lag_max_seconds')} s\n"
        f"  cores: {used}, their machines {machines:.2f}; "
        f"{writes / (sum(roles.values()) or float('nan')):.0f} writes a core-second"
    )


def cores(hosts: list[list[Json]], began: float, ended: float) -> tuple[dict[str, float], float]:
    """The mean number of cores that each role used in that time, and that their machines did."""
    roles: Counter[str] = Counter()
    machines = 0.0
    for samples in hosts:
        within = [it for it in samples if began <= it["at"] <= ended]
        for earlier, later in pairwise(within):
            seconds = within[-1]["at"] - within[0]["at"]
            machines += max(later["machine_cpu"] - earlier["machine_cpu"], 0) / seconds
            for name, node in later["nodes"].items():
                used = node["cpu"] - earlier["nodes"].get(name, node)["cpu"]
                roles[node["role"]] += max(used, 0) / seconds
    return dict(roles), machines


def add_preparing_options(step: argparse.ArgumentParser) -> None:
    many: Json = {"action": "append", "default": []}
    lists: Json = {"metavar": "REGION=HOST,HOST", "required": True, **many}
    option = step.add_argument
    option("--program", default="tidewater", help="the binary, which is copied into the folder")
    option("--edge", **lists)
    option("--generator", help="one generator for each mention of a host", **lists)
    option("--lake", required=True, metavar="HOST,HOST")
    option("--store", required=True, metavar="HOST,HOST")
    option("--weight", metavar="REGION=N", help="its share of all (default: its edges)", **many)
    option("--port", type=int, default=7700, help="a host's first port. Each node takes three")
    option("--databases", type=int, default=3000, help="in all regions together")
    option("--rows", type=int, default=800, help="the mean for a database")
    option("--seed", type=int, default=random.randrange(1 << 30))
    option("--latency", metavar="MS-MS", help="round trips to inject between regions")
    option("--cold", action="store_true", help="small page caches, and nothing in the kernel's")
    option("--quick-store", action="store_true", help="leave out S3's delays")
    option("--set", type=tomllib.loads, metavar="KEY=VALUE", help="a line of cluster.toml", **many)


def parse(words: list[str]) -> Arguments:
    parser = argparse.ArgumentParser(description=__doc__)
    steps = parser.add_subparsers(required=True)
    for act in [prepare, start, load, run, stop, restart, cpu, ask, report, sample]:
        step = steps.add_parser(act.__name__, help=act.__doc__, description=act.__doc__)
        step.set_defaults(act=act, logs=None)
        option = step.add_argument
        option("folder", type=lambda text: Path(text).resolve())
        if act is prepare:
            add_preparing_options(step)
        if act not in (prepare, ask, report):
            option("--host", required=True, help="this machine's name, as `prepare` was given it")
            option("--logs", required=True, type=Path, help="this machine's folder for logs")
        if act in (start, stop, restart, cpu, sample):
            option("--node", help="only this one of the host's nodes")
        if act in (start, restart, sample):
            option("--data", required=True, type=Path, help="this machine's folder for data")
        if act in (stop, restart):
            option("--kill", action="store_true", help="as in a crash")
        if act is restart:
            option("--empty", action="store_true", help="delete the edges' data in between")
        if act in (load, run):
            step.epilog = "What follows -- is given to `tidewater bench`."
            option("--threads", type=int, help="for each generator")
        if act is run:
            option("--name", required=True, help="the same on every host, and new for each run")
            option("--rate", required=True, metavar="N,N", help="all generators' writes a second")
            option("--seconds", type=int, default=30, help="for each rate, after its warm-up")
            option("--watch", action="store_true", help="follow the faults that you bring about")
            option("--start-in", type=int, metavar="SECONDS", help="keeps generators in step")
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
    except OSError as error:
        sys.exit(str(error))
