"""Lays out regions of unequal size, and their generators, on a list of hosts."""

import json
import math
import shutil
import subprocess
import sys
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from .plan import Arguments, Json, read_settings

PEAK_WRITES, PEAK_DATABASES = 300_000, 2_000_000
LARGEST_REGION = 0.15
ROLES = ["edge", "lake", "store", "generator"]
# Writes a second, for each of these.
GENERATOR_RATE, THREAD_RATE, SHARD_RATE = 4000, 1000, 5000
# A busier edge does more for each core. This is fitted to journal/one-region.md.
COST_POWER = 0.65
# Short, so that deleting replaced files is part of the run, and they don't fill the store's disk.
GRACE_SECONDS = 120
# As in the benchmark on one machine.
ROW_BYTES, DATA_TO_CACHES, LEAST_PAGE_CACHE = 500, 4, 16 << 20


@dataclass
class Host:
    name: str
    roles: list[str]
    cores: int
    cost: float = 0
    regions: list[str] = field(default_factory=list)


def prepare(args: Arguments) -> None:
    """Once: makes the folder with the configuration, the keys, the plan and the binary."""
    if args.folder.exists():
        sys.exit(f"{args.folder} exists: give a new folder")
    hosts, shares = read_hosts(args.hosts), region_shares(args.regions)
    rate = round(PEAK_WRITES * args.percent / 100)
    databases = args.databases or round(PEAK_DATABASES * args.percent / 100)
    needs = {region: share * rate / args.edge_rate for region, share in shares.items()}
    if unknown := dict(args.edges).keys() - shares.keys():
        sys.exit(f"--edges names {min(unknown)}, and the regions are r01 to r{args.regions:02}")
    edges = place_edges(hosts["edge"], needs, dict(args.edges))
    init = [args.program, "init", args.folder, "--port", str(args.port), "--data", "."]
    init += [f"--edge={region}={','.join(names)}" for region, names in edges.items()]
    init += [f"--lake={host.name}" for host in hosts["lake"]]
    init += [f"--store-node={host.name}" for host in hosts["store"]]
    if subprocess.run([*init, "--latency", args.latency], stdout=subprocess.DEVNULL).returncode:
        sys.exit(1)
    nodes = adjust_settings(args, hosts["edge"], rate, databases)["node"]
    generators = place_generators(hosts["generator"], shares, rate, databases, args.seed)
    plan = {"rate": rate, "rows": args.rows, "cold": args.cold, "generators": generators}
    plan |= {"stacks": args.stacks, "longest_trip_ms": int(args.latency.rpartition("-")[2])}
    plan |= choose_victims(nodes, hosts["edge"], list(shares))
    (args.folder / "plan.json").write_text(json.dumps(plan, indent=2))
    shutil.copy(shutil.which(args.program) or args.program, args.folder / "tidewater")
    print(f"{databases} databases, and {rate} writes a second from {len(generators)} generators")
    print("Edges in each region:", *map(len, edges.values()))
    print("Edges on each host:", *(len(host.regions) for host in hosts["edge"]))
    print(f"Evacuated: {plan['evacuated']}. Restarted: {plan['restarted']}")
    print(f"Killed: {plan['killed']['name']}, on {plan['killed']['host']}")


def read_hosts(path: Path) -> dict[str, list[Host]]:
    """The hosts of each role."""
    hosts: dict[str, Host] = {}
    for line in path.read_text().splitlines():
        if not (words := line.partition("#")[0].split()):
            continue
        name, roles, cores = words[0], "".join(words[1:2]).split(","), " ".join(words[2:]) or "8"
        if set(roles) - set(ROLES) or not cores.isdigit() or int(cores) == 0 or name in hosts:
            sys.exit(f"{line!r}: give each host one line of NAME ROLE,ROLE [CORES], with {ROLES}")
        hosts[name] = Host(name, roles, int(cores))
    by_role = {role: [it for it in hosts.values() if role in it.roles] for role in ROLES}
    if missing := [role for role in ROLES if not by_role[role]]:
        sys.exit(f"{path} has no host with the role {missing[0]}")
    if len(by_role["edge"]) < 3:
        sys.exit("a region's edges need three hosts")
    return by_role


def region_shares(count: int) -> dict[str, float]:
    """They fall by a power of their rank. The largest has 15%, or more among only a few."""

    def weights(power: float) -> list[float]:
        return [rank**-power for rank in range(1, count + 1)]

    powers = (step / 1000 for step in range(300, 2000))
    best = next(it for it in map(weights, powers) if 1 / sum(it) >= LARGEST_REGION)
    return {f"r{rank:02}": weight / sum(best) for rank, weight in enumerate(best, 1)}


def least_busy(hosts: list[Host], cost: float) -> Host:
    """Charges it with this cost."""
    host = min(hosts, key=lambda it: (it.cost + cost) / it.cores)
    host.cost += cost
    return host


def place_edges(
    hosts: list[Host], needs: dict[str, float], chosen: dict[str, int]
) -> dict[str, list[str]]:
    """Each region's hosts, given the edges that it would fill. It has at most one on a host."""
    counts = {it: min(max(chosen.get(it, math.ceil(needs[it])), 3), len(hosts)) for it in needs}
    for region in sorted(needs, key=lambda it: -needs[it] / counts[it]):
        cost = (needs[region] / counts[region]) ** COST_POWER
        for _ in range(counts[region]):
            least_busy([it for it in hosts if region not in it.regions], cost).regions += [region]
    return {region: [it.name for it in hosts if region in it.regions] for region in needs}


def place_generators(
    hosts: list[Host], shares: dict[str, float], rate: int, databases: int, seed: int
) -> list[Json]:
    """A region's generators split it evenly."""
    generators: list[Json] = []
    for region, whole in shares.items():
        count = max(math.ceil(whole * rate / GENERATOR_RATE), 1)
        share = whole / count
        size = {"share": share, "databases": max(round(share * databases), 1)}
        size["threads"] = max(math.ceil(share * rate / THREAD_RATE), 1)
        for _ in range(count):
            generators.append({"region": region, "seed": seed + len(generators)} | size)
    for generator in sorted(generators, key=lambda it: -it["share"]):
        generator["host"] = least_busy(hosts, generator["share"]).name
    return generators


def choose_victims(nodes: list[Json], hosts: list[Host], regions: list[str]) -> Json:
    """The edge to kill is the busiest on the smallest host, or on the one with the fewest edges."""
    sizes = {it.name: (it.cores, len(it.regions)) for it in hosts}
    killed = min((it for it in nodes if it["role"] == "edge"), key=lambda it: sizes[it["host"]])
    others = [region for region in regions if region != killed["region"]]
    restarted = others[len(others) // 10] if len(others) > 1 else killed["region"]
    others = [region for region in others if region != restarted]
    # The smallest, since one region takes all of its databases, and a moved one needs more disk.
    evacuated = others[-1] if others else None
    return {"killed": killed, "restarted": restarted, "evacuated": evacuated}


def adjust_settings(args: Arguments, hosts: list[Host], rate: int, databases: int) -> Json:
    settings = read_settings(args.folder)
    roles = [node["role"] for node in settings["node"]]
    shards = max(rate / SHARD_RATE, 2 * roles.count("lake"), settings["lake"]["shards"])
    settings["lake"]["shards"] = 2 ** math.ceil(math.log2(shards))
    settings["lake"]["grace_seconds"] = GRACE_SECONDS
    # An edge has a loop, and leads two groups, for each of its threads.
    shares = [host.cores // len(host.regions) for host in hosts if host.regions]
    settings["edge"]["threads"] = max(min(shares), 1)
    if not args.quick_store:
        settings["store"]["like_s3"] = {}
    if args.cold:
        cache = databases * args.rows * ROW_BYTES // DATA_TO_CACHES // roles.count("edge")
        settings["edge"]["page_cache"] = max(cache, LEAST_PAGE_CACHE)
    for changes in args.set:
        overlay(settings, changes)
    # `init` adds a node by appending such a table.
    nodes = [f"\n[[node]]\n{as_lines(node)}" for node in settings["node"]]
    others = as_lines({key: value for key, value in settings.items() if key != "node"})
    (args.folder / "cluster.toml").write_text(others + "".join(nodes))
    return settings


def overlay(settings: Json, changes: Json) -> None:
    for key, change in changes.items():
        if isinstance(change, dict):
            overlay(settings.setdefault(key, {}), change)
        else:
            settings[key] = change


def as_lines(table: Json) -> str:
    return "".join(f"{key} = {as_toml(value)}\n" for key, value in table.items())


def as_toml(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {as_toml(it)}" for key, it in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(as_toml, value)) + "]"
    return json.dumps(value)
