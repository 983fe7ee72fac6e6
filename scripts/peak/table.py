"""Prints where a run's time went, as Markdown."""

import statistics
import sys
from collections import Counter
from collections.abc import Iterable, Iterator

from .layout import ROLES
from .logs import Logs
from .phases import Phase, phases_of
from .plan import Arguments, Json
from .report import results_of

SHARES = ["computing", "sending", "other programs", "disk", "stolen", "waiting"]
LAST_SHOWN = 3


def table(args: Arguments) -> None:
    """Prints where a run's time went: each phase's tail, and what the machines did meanwhile."""
    logs = Logs(args.folder, args.collected)
    if not (results := results_of(logs, args.name)[0] if args.name in logs.runs else []):
        sys.exit(f"{args.collected} has no result of such a run")
    results = [it | it["series"][0] for it in results]
    phases = phases_of(logs, args.name, results)
    for rows in (
        times(logs, phases),
        shares(logs, phases),
        requests(logs, results),
        last(logs, phases),
    ):
        heading = next(rows)
        for row in [heading, ["---"] * len(heading), *rows]:
            print(f"| {' | '.join(row)} |")
        print()


def times(logs: Logs, phases: list[Phase]) -> Iterator[list[str]]:
    yield ["Phase", "Half, s", "90%", "All", "Limit", "The busiest thread, and its share of a core"]
    for it in phases:
        seconds = [f"{it.until(share) - it.began:.1f}" for share in (0.5, 0.9, 1)]
        threads = logs.threads(it.began, it.until(0.9))
        name = max(threads, key=lambda name: threads[name], default="")
        busiest = name and f"{name}, {threads[name]:.0%}"
        yield [it.name.capitalize(), *seconds, f"{it.least_seconds:.2g}", busiest]


def shares(logs: Logs, phases: list[Phase]) -> Iterator[list[str]]:
    sizes = ["Read, MB/s", "Written", "Sent"]
    yield ["Phase, up to its 90%", "Machines", *(it.capitalize() for it in SHARES), *sizes]
    for phase in phases:
        span, shown = (phase.began, phase.until(0.9)), list[str]()
        for role in ROLES:
            hosts = logs.hosts(role) - {it for earlier in shown for it in logs.hosts(earlier)}
            if role != "store" and (spent := spending(logs, hosts, *span)):
                cells = [f"{spent[it]:.0%}" for it in SHARES]
                cells += [f"{spent[it]:.0f}" for it in ("read_mb", "written_mb", "sent_mb")]
                yield ["" if shown else phase.name.capitalize(), f"{role}s'", *cells]
                shown.append(role)


def spending(logs: Logs, hosts: Iterable[str], began: float, ended: float) -> dict[str, float]:
    """The shares of these machines' cores, and their MB a second.

    The kernel counts how long cores were busy, and the stacks divide that. Without stacks, all of
    it is taken for computing. An idle core whose last thread waits for the disk counts as on disk.
    """
    spent: dict[str, float] = dict.fromkeys([*SHARES, "read_mb", "written_mb", "sent_mb"], 0)
    for host in hosts:
        rates, work = logs.rates(host, began, ended), Counter[str]()
        for window in logs.within("stacks", host, began - 2, ended + 2):
            work.update(window["work"])
        busy = rates.pop("user", 0) + rates.pop("kernel", 0)
        for kind, count in (work or {"computing": 1}).items():
            spent[kind] += busy * count / (work.total() or 1)
        for name, rate in rates.items():
            spent["waiting" if name == "idle" else name] += rate
    cores = sum(spent[it] for it in SHARES)
    return spent | {it: spent[it] / cores for it in SHARES} if cores else {}


def requests(logs: Logs, results: list[Json]) -> Iterator[list[str]]:
    yield ["During the traffic, ms", "Typical", "Slowest 10%", "Slowest 1%", "Slowest 0.1%"]
    for name, key in [("A write", "write_micros"), ("A read", "read_micros")]:
        counts = [(micros / 1000, count) for it in results for micros, count in it[key]]
        yield [name, *quantiles(counts)]
    began = min(it["began_at"] for it in results)
    ended = max(it["began_at"] + it["seconds"] for it in results)
    for name, role, key in [
        ("A bare round trip from a generator to an edge", "generator", "trip"),
        ("A bare round trip between edges", "edge", "trip"),
        ("A bare sync of an edge's disk", "edge", "sync"),
    ]:
        probes = [
            it for host in logs.hosts(role) for it in logs.within("probes", host, began, ended)
        ]
        yield [name, *quantiles([(it[key], 1) for it in probes])]


def quantiles(counts: list[tuple[float, int]]) -> Iterator[str]:
    total, counts = sum(count for _, count in counts), sorted(counts)
    for share in (0.5, 0.9, 0.99, 0.999):
        left = share * total
        reached = (ms for ms, count in counts if (left := left - count) <= 0)
        yield next((f"{ms:,.1f}" for ms in reached), "")


def last(logs: Logs, phases: list[Phase]) -> Iterator[list[str]]:
    """Each figure is a multiple of the median edge machine's."""
    yield [
        "Phase",
        "Among the last",
        "Regions",
        "Done at, s",
        "Databases",
        "Slowness",
        "Busy",
        "Faults",
    ]
    edges, databases = logs.hosts("edge"), logs.databases_by_host()
    slowness = {it["host"]: it["slowness"] for it in logs.events("machine") if it["host"] in edges}
    for phase in phases:
        span, ends = (phase.began, phase.until(1)), phase.ends
        rates = {host: logs.rates(host, *span) for host in edges}
        busy = {host: it.get("user", 0) + it.get("kernel", 0) for host, it in rates.items()}
        late = [host for host in edges & ends.keys() if ends[host] > phase.until(0.5)]
        for host in sorted(late, key=lambda it: (-ends[it], -busy[it]))[:LAST_SHOWN]:
            regions = [it["region"] for it in logs.nodes.values() if it["host"] == host]
            faults = [it for it in logs.outages(host) if it.began < span[1] and it.ended > span[0]]
            figures = [against_median(it, host) for it in (databases, slowness, busy)]
            cells = [host, ", ".join(regions), f"{ends[host] - phase.began:.1f}", *figures]
            yield [phase.name.capitalize(), *cells, ", ".join(it.what for it in faults) or "None"]


def against_median(figures: dict[str, float], host: str) -> str:
    median = statistics.median(figures.values()) if host in figures else 0
    return f"{figures[host] / median:.2f}" if median else ""
