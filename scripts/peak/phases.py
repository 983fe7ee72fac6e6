"""Finds a run's phases in the logs, with when each machine was done and the least time each needs."""

import re
from dataclasses import dataclass
from datetime import datetime

from .logs import Logs
from .plan import Json

TIMED = re.compile(r"^  (.+) took ([\d.]+) s, from (\S+)$", re.MULTILINE)
# The floors are core-seconds. journal/where-the-time-goes.md says how each was measured.
NAME, INSERT, GET, REQUEST, SCANNED_ROW = 6e-6, 9e-6, 4.4e-6, 33e-6, 6e-9
VERSIONS, TABLES = 78, 120


@dataclass
class Phase:
    name: str
    began: float
    # When each machine was done. An edge's is done once all generators of its regions are.
    ends: dict[str, float]
    least_seconds: float

    def until(self, share: float) -> float:
        """When this share of the machines was done."""
        ends = sorted(self.ends.values())
        return ends[max(round(share * len(ends)) - 1, 0)]


def phases_of(logs: Logs, run: str, results: list[Json]) -> list[Phase]:
    """In the order in which they began. `results` are the generators', at the run's first rate."""
    databases = sum(it["databases"] for it in logs.plan["generators"])
    rows, edges, lakes = databases * logs.plan["rows"], logs.cores("edge"), logs.cores("lake")
    longest_trip = logs.plan["longest_trip_ms"] / 1000
    floors = {
        "publishing": VERSIONS * longest_trip,
        "creating": databases * NAME,
        "filling": rows * INSERT / edges,
        "finding the leaders": databases * GET / edges,
        "reading the homes": databases * TABLES * GET / edges,
        "the homes' audit": databases * TABLES * GET / edges,
    }
    spans: dict[str, list[tuple[str, float, float]]] = {}
    for generator in logs.plan["generators"]:
        said = [logs.runs[it].get(generator["seed"], "") for it in ("load", run)]
        for name, seconds, since in TIMED.findall("\n".join(said)):
            began = datetime.fromisoformat(since).timestamp()
            spans.setdefault(name, []).append((generator["region"], began, began + float(seconds)))
    spans["the traffic"] = [
        (it["region"], it["began_at"], it["began_at"] + it["seconds"]) for it in results
    ]
    rates = [(it["writes_per_second"] + it["reads_per_second"], it["seconds"]) for it in results]
    floors["the traffic"] = (
        sum(rate * seconds for rate, seconds in rates) * REQUEST / (edges + lakes)
    )

    phases = [
        on_machines(logs, name, it, floors.get(name, longest_trip)) for name, it in spans.items()
    ]
    if ready := logs.events("ready"):
        began, ends = min(it["began"] for it in ready), {it["host"]: it["at"] for it in ready[::-1]}
        phases.append(Phase("starting", began, ends, longest_trip))
    for audit in logs.events("audit", run)[-1:]:
        counted = sum(it[0] for it in audit["sums"].values())
        ends = dict.fromkeys(logs.hosts("lake"), audit["at"])
        began = audit["at"] - audit["seconds"]
        phases.append(Phase("the lake's audit", began, ends, counted * SCANNED_ROW / lakes))
    return sorted(phases, key=lambda it: it.began)


def on_machines(
    logs: Logs, name: str, spans: list[tuple[str, float, float]], least: float
) -> Phase:
    """`spans` has each generator's region, start and end."""
    regions: dict[str, float] = {}
    for region, _, ended in spans:
        regions[region] = max(regions.get(region, 0), ended)
    # One generator publishes, and each version is done once all regions have it.
    everywhere = max(regions.values()) if name == "publishing" else 0
    ends: dict[str, float] = {}
    for node in logs.nodes.values():
        if node["role"] == "edge" and (ended := regions.get(node["region"], everywhere)):
            ends[node["host"]] = max(ends.get(node["host"], 0), ended)
    return Phase(name, min(it[1] for it in spans), ends, least)
