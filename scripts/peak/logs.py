"""Reads the logs that `collect` has packed, and finds in them the faults and the use of CPU."""

import tarfile
from collections import Counter, defaultdict
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

from .plan import Json, json_lines, nodes_of, read_plan

# A fault is taken to hit its region from this many seconds before it, until this many after its end.
BEFORE, AFTER = 2, 30


@dataclass
class Fault:
    what: str
    region: str
    began: float
    ended: float

    def hits(self, region: str, at: float) -> bool:
        return region == self.region and self.began - BEFORE <= at <= self.ended + AFTER


@dataclass
class Use:
    """Mean cores, of one role's processes or of one host's."""

    cores: float = 0
    machine_cores: float = 0
    memory_mb: int = 0
    free_mb: float = float("inf")


class Logs:
    def __init__(self, folder: Path, collected: Path) -> None:
        self.plan, self.nodes = read_plan(folder), {it["name"]: it for it in nodes_of(folder)}
        # What the sampler has noted, by its kind and then by host.
        self.noted: dict[str, dict[str, list[Json]]] = defaultdict(dict)
        self.samples = self.noted["cpu"]
        self.all_events: list[Json] = []
        # For each run, what the generator with each seed has printed.
        self.runs: dict[str, dict[int, str]] = defaultdict(dict)
        for path in sorted(collected.rglob("*.tar.xz")):
            with tarfile.open(path) as archive:
                for member in archive:
                    if file := archive.extractfile(member):
                        self.add(Path(member.name), file.read().decode(errors="replace"))
        self.all_events.sort(key=lambda it: it["at"])

    def add(self, path: Path, text: str) -> None:
        if path.name == "events.jsonl":
            self.all_events += json_lines(text)
        elif path.suffix == ".jsonl":
            self.noted[path.stem][path.parent.name] = json_lines(text)
        elif path.suffix == ".run":
            name, _, seed = path.stem.rpartition(".")
            self.runs[name][int(seed)] = text

    def events(self, event: str, run: str | None = None) -> list[Json]:
        return [it for it in self.all_events if it["event"] == event and it.get("run") == run]

    def hosts(self, role: str) -> set[str]:
        nodes = [it for it in self.nodes.values() if it["role"] == role]
        return {it["host"] for it in (self.plan["generators"] if role == "generator" else nodes)}

    def cores(self, role: str) -> int:
        sizes, hosts = {it["host"]: it["cores"] for it in self.events("machine")}, self.hosts(role)
        return max(int(sum(cores for host, cores in sizes.items() if host in hosts)), 1)

    def databases_by_host(self) -> dict[str, float]:
        """A region's are taken to be spread evenly over its edges."""
        edges = [it for it in self.nodes.values() if it["role"] == "edge"]
        counts, sizes = Counter(it["region"] for it in edges), Counter[str]()
        for generator in self.plan["generators"]:
            sizes[generator["region"]] += generator["databases"]
        hosts: dict[str, float] = defaultdict(float)
        for edge in edges:
            hosts[edge["host"]] += sizes[edge["region"]] / counts[edge["region"]]
        return hosts

    def within(self, kind: str, host: str, began: float, ended: float) -> list[Json]:
        return [it for it in self.noted[kind].get(host, []) if began <= it["at"] <= ended]

    def around(self, host: str, began: float, ended: float) -> tuple[Json, Json] | None:
        """The samples at the two ends of a span, which may be shorter than their gap."""
        samples = self.within("cpu", host, began - 1, ended + 1)
        return (samples[0], samples[-1]) if samples[1:] else None

    def rates(self, host: str, began: float, ended: float) -> dict[str, float]:
        """How fast each of a machine's counts rose."""
        first, last = self.around(host, began, ended) or ({}, {"machine": {}})
        rises = ((name, it - first["machine"][name]) for name, it in last["machine"].items())
        return {name: rise / (last["at"] - first["at"]) for name, rise in rises}

    def threads(self, began: float, ended: float) -> dict[str, float]:
        """The share of a core that each thread of each process has used."""
        shares: dict[str, float] = {}
        for first, last in filter(None, (self.around(it, began, ended) for it in self.samples)):
            for process, now in last["processes"].items():
                before = first["processes"].get(process, {}).get("threads", {})
                for thread, (ran, _) in now["threads"].items():
                    share = (ran - before.get(thread, [0])[0]) / (last["at"] - first["at"])
                    name = f"`{thread.rpartition(' ')[0]}` of {process}"
                    shares[name] = max(shares.get(name, 0), share)
        return shares

    def faults(self, run: str, began: float, ended: float) -> list[Fault]:
        faults = [it for host in self.samples for it in self.outages(host)]
        for event in self.events("evacuating", run):
            done = min((it["at"] for it in self.events("evacuated", run)), default=ended)
            faults.append(Fault(f"{event['region']} evacuated", event["region"], event["at"], done))
        within = [it for it in faults if it.began < ended and it.ended > began]
        return sorted(within, key=lambda it: it.began)

    def outages(self, host: str) -> list[Fault]:
        """A node was down between the last sample of one process and the first of the next."""
        ends = {(it["name"], it["pid"]): it for it in self.events("ended")}
        samples, faults = self.samples.get(host, []), []
        for name in (name for name, node in self.nodes.items() if node["host"] == host):
            seen = [it for it in samples if name in it["processes"]]
            lives = [(it["at"], it["processes"][name]["pid"]) for it in seen]
            # The last process may have ended for good, and the sampler with it.
            for (last, pid), (back, later) in pairwise([*lives, (float("inf"), None)]):
                if pid != later:
                    end = ends.get((name, pid), {"at": last, "how": "went down"})
                    region = self.nodes[name]["region"]
                    faults.append(Fault(f"{name} {end['how']}", region, end["at"], back))
        return faults

    def use(self, role: str, began: float, ended: float) -> list[Use]:
        """For each host that has this role."""
        uses = []
        for samples in self.samples.values():
            within, use = [it for it in samples if began <= it["at"] <= ended], Use()
            for earlier, later in pairwise(within):
                seconds = within[-1]["at"] - within[0]["at"]
                busy = (later["machine"][it] - earlier["machine"][it] for it in ("user", "kernel"))
                use.machine_cores += max(sum(busy), 0) / seconds
                use.free_mb = min(use.free_mb, later["free_mb"])
                for name, now in later["processes"].items():
                    if now["role"] == role:
                        before = earlier["processes"].get(name, now)
                        use.cores += max(now["cpu"] - before["cpu"], 0) / seconds
                        use.memory_mb = max(use.memory_mb, now["memory_mb"])
            uses += [use] if use.memory_mb else []
        return uses
