"""Prints a run's figures from all hosts' logs."""

import statistics
import sys
from collections import Counter
from collections.abc import Iterator

from .layout import PEAK_WRITES, ROLES
from .logs import Fault, Logs
from .plan import Arguments, Json, json_lines
from .processes import clock

MOST_LISTED = 12
SLOW_SECOND_MS = 100


def report(args: Arguments) -> None:
    """Prints each run's figures from the collected logs. It fails if anything was wrong."""
    logs, flaws = Logs(args.folder, args.collected), 0
    names = [name for name in logs.runs if name != "load" and args.name in (None, name)]
    if not logs.runs or (args.name and not names):
        sys.exit(f"{args.collected} has no logs of such a run")
    print(f"load: {describe_lag(logs, 'load')}")
    for name in names:
        results, missing = results_of(logs, name)
        for turn in range(max((len(it["series"]) for it in results), default=0)):
            run = Report(logs, name, [it | it["series"][turn] for it in results])
            print(f"{name}, from {clock(run.began)}. A pair is the median and the worst generator")
            for heading, text in run.rows():
                print(f"  {heading:<11}{text}")
            missing += run.flaws
        for flaw in missing[:MOST_LISTED]:
            print(f"  WRONG      {flaw[:300]}")
        flaws += len(missing)
    sys.exit(f"{flaws} things were wrong" if flaws else 0)


def results_of(logs: Logs, name: str) -> tuple[list[Json], list[str]]:
    """Each generator's result, and what the others said last."""
    results, missing = [], []
    for generator in logs.plan["generators"]:
        said = logs.runs[name].get(generator["seed"], "").strip()
        last = [{}, *json_lines(said)][-1]
        if "unaudited" in last:
            last = last.pop("unaudited") | {"wrong": 0, "lake_checks": []} | last
            missing.append(f"{generator['region']} was not audited: {said.splitlines()[-1][:200]}")
        if last:
            results.append(generator | last | {"series": last.get("series") or [last]})
        else:
            missing.append(f"{generator['region']} has no result: {said.splitlines()[-1:]}")
    return results, missing


def describe_lag(logs: Logs, name: str) -> str:
    if not (samples := logs.events("lag", name)):
        return "no lag was sampled"
    lags, seconds = sorted(it["seconds"] for it in samples), samples[-1]["at"] - samples[0]["at"]
    median, p99 = lags[len(lags) // 2], lags[len(lags) * 99 // 100]
    return f"lag p50 {median:.1f}, p99 {p99:.1f} and at most {lags[-1]:.1f} s, over {seconds:.0f} s"


class Report:
    def __init__(self, logs: Logs, name: str, generators: list[Json]) -> None:
        self.logs, self.name, self.generators = logs, name, generators
        self.began = min(it["began_at"] for it in generators)
        self.ended = min(it["began_at"] + len(it["each_second"]) for it in generators)
        # A process's last sample may be up to a second older than its end.
        self.faults = logs.faults(name, self.began, self.ended - 1)
        self.flaws = [it["why"] for it in logs.events("failure", name)]
        self.flaws += [f"{it['region']}: {error}" for it in generators for error in it["errors"]]
        self.flaws += [f"{it['region']}: {it['wrong']} wrong" for it in generators if it["wrong"]]
        # Each generator's seconds, as their p99, failures, region and time.
        self.seconds = [
            (p99, failed, it["region"], it["began_at"] + second)
            for it in generators
            for second, (p99, failed) in enumerate(it["each_second"])
        ]

    def rows(self) -> Iterator[tuple[str, str]]:
        parts = [self.size, self.load, self.latency, self.lag, self.meanwhile, self.support]
        for part in [*parts, self.afterwards, self.cores]:
            for number, text in enumerate(part()):
                yield "" if number else part.__name__.capitalize(), text

    def total(self, name: str) -> int:
        return round(float(sum(it[name] for it in self.generators)))

    def pair(self, name: str) -> str:
        worst = max(self.generators, key=lambda it: it[name])
        median = statistics.median_low(it[name] for it in self.generators)
        return f"{median:.1f} / {worst[name]:.1f} ({worst['region']})"

    def size(self) -> Iterator[str]:
        roles = Counter(node["role"] for node in self.logs.nodes.values())
        regions = {it["region"] for it in self.generators}
        yield (
            f"{self.total('databases')} databases of {self.logs.plan['rows']} rows, "
            f"{len(regions)} regions, {roles['edge']} edges, {roles['lake']} lake nodes"
        )

    def load(self) -> Iterator[str]:
        writes, late = (
            self.total("writes_per_second"),
            max(it["began_at"] for it in self.generators),
        )
        yield (
            f"{self.total('offered_writes_per_second')} writes a second offered; {writes} "
            f"({writes / PEAK_WRITES:.1%} of the peak) and {self.total('reads_per_second')} reads "
            f"served, for {self.ended - self.began:.0f} s"
        )
        failed = self.total("refused") + self.total("unknown")
        yield f"{failed} requests failed. The last generator began {late - self.began:.0f} s late"
        failures = [(*kind, it["region"]) for it in self.generators for kind in it["failures"]]
        for count, example, region in sorted(failures, reverse=True)[:MOST_LISTED]:
            yield f"{count} in {region}, such as {example[:200]}"

    def latency(self) -> Iterator[str]:
        yield f"writes, ms: p50 {self.pair('ack_p50_ms')}, p99 {self.pair('ack_p99_ms')}"
        yield f"reads, ms: p50 {self.pair('read_p50_ms')}, p99 {self.pair('read_p99_ms')}"
        yield f"the usual second's p99, ms: {self.pair('usual_second_p99_ms')}"
        calm = [it for it in self.seconds if not any(fault.hits(*it[2:]) for fault in self.faults)]
        if calm:
            (p99, _, region, at), slow = max(calm), sum(it[0] > SLOW_SECOND_MS for it in calm)
            yield (
                f"outside the faults: the worst second's p99 is {p99:.0f} ms ({region} at "
                f"{at - self.began:.0f} s); {slow} of {len(calm)} are over {SLOW_SECOND_MS} ms; "
                f"{sum(it[1] for it in calm)} requests failed"
            )

    def lag(self) -> Iterator[str]:
        yield describe_lag(self.logs, self.name)
        yield f"the most that a generator saw, s: {self.pair('lag_max_seconds')}"

    def meanwhile(self) -> Iterator[str]:
        if releases := [ms for it in self.generators for ms in it["releases_ms"]]:
            median, longest = statistics.median_low(releases), max(releases)
            yield f"{len(releases)} releases: p50 {median:.0f} and at most {longest:.0f} ms"
        if stages := [f"{ms:.0f}" for it in self.generators for ms in it["stages_ms"]]:
            yield f"a staged backfill, in steps of {', '.join(stages)} ms"
        ends = [self.logs.events(it, self.name) for it in ("evacuating", "evacuated")]
        for start, end in zip(*ends, strict=False):
            moved, seconds = end["moved"], end["at"] - start["at"]
            yield f"{moved} homes moved in {seconds:.0f} s: {60 * moved / seconds:.0f} a minute"
        yield from map(self.describe_fault, self.faults[:MOST_LISTED])
        if self.faults[MOST_LISTED:]:
            yield f"and {len(self.faults) - MOST_LISTED} more faults"

    def describe_fault(self, fault: Fault) -> str:
        lasted = min(fault.ended, self.ended) - fault.began
        text = f"at {fault.began - self.began:.0f} s {fault.what}, for {lasted:.0f} s"
        if hit := [it for it in self.seconds if fault.hits(*it[2:])]:
            text += f": worst second's p99 {max(hit)[0]:.0f} ms, {sum(it[1] for it in hit)} failed"
        lags = self.logs.events("lag", self.name)
        lag = max((it["seconds"] for it in lags if fault.hits(fault.region, it["at"])), default=0)
        return f"{text}; lag {lag:.1f} s"

    def support(self) -> Iterator[str]:
        yield (
            f"{self.total('past_reads')} reads of the past, {self.total('past_wrong')} wrong, ms: "
            f"p50 {self.pair('past_p50_ms')}, p99 {self.pair('past_p99_ms')}"
        )
        if len(queries := self.logs.events("query", self.name)) == 2:
            first, again = queries
            is_same = first["rows"] == again["rows"]
            self.flaws += [] if is_same else [f"a query gave {first['rows']}, then {again['rows']}"]
            yield (
                f"a query over {sum(row[1] for row in first['rows'])} rows of all workspaces took "
                f"{first['seconds']:.1f} s, and gave {'the same' if is_same else 'ANOTHER'} answer "
                f"{again['at'] - first['at']:.0f} s later in {again['seconds']:.1f} s"
            )

    def afterwards(self) -> Iterator[str]:
        yield f"{self.total('wrong')} wrong answers, or rows at their homes"
        for audit in self.logs.events("audit", self.name)[-1:]:
            expected: Counter[tuple[str, int]] = Counter()
            for check in (check for it in self.generators for check in it["lake_checks"]):
                expected.update({(check["name"], at): it for at, it in enumerate(check["sums"])})
            wrong = [
                f"the lake has {row} in {name}, and {wanted} was acknowledged"
                for name, row in audit["sums"].items()
                if row != (wanted := [expected[name, at] for at in range(len(row))])
            ]
            self.flaws += wrong
            changes = sum(it[0] for name, it in audit["sums"].items() if name.startswith("history"))
            yield (
                f"{len(wrong)} wrong of {len(audit['sums'])} sums over the lake's {changes} changes, "
                f"in {audit['seconds']:.0f} s. It has {audit['lake']['files']} files of "
                f"{audit['lake']['bytes'] / 1e9:.2f} GB"
            )
            return
        is_whole_run = self.logs.events("timetable", self.name)
        self.flaws += ["the run's audit is missing: run the step `audit`"] if is_whole_run else []
        yield "the lake was not audited"

    def cores(self) -> Iterator[str]:
        for role in ROLES:
            if uses := self.logs.use(role, self.began, self.ended):
                machines = [it.machine_cores for it in uses]
                yield (
                    f"{role} {sum(it.cores for it in uses):.1f}; their {len(uses)} hosts "
                    f"{sum(machines):.1f}, the busiest {max(machines):.1f}; largest process "
                    f"{max(it.memory_mb for it in uses)} MB; least free disk "
                    f"{min(it.free_mb for it in uses) / 1000:.1f} GB"
                )
