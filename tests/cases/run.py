#!/usr/bin/env python3
"""Runs the cases in the folders beside this file. Words pick cases by part of FOLDER/NAME."""

from __future__ import annotations

import argparse
import json
import math
import os
import re
import subprocess
import sys
import tomllib
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import Any, Literal

from harness import SKIPPED, Cluster, Failure, Json, Rows, cluster, finish, now
from open_bugs import OPEN_BUGS

HERE = Path(__file__).resolve().parent
KITS = HERE / "kits"
CI_LISTS = HERE.parents[1] / "crates/tidewater/tests/cluster/cases"


@dataclass(frozen=True)
class Outcome:
    name: str
    # A node's crash is "wrong". A script that ends before its verdict is "broken".
    kind: Literal["right", "refused", "wrong", "broken", "skipped", "open"]
    detail: str = ""
    refusal_ok: bool = False

    @property
    def holds(self) -> bool:
        return self.kind == "right" or (self.kind == "refused" and self.refusal_ok)

    def __str__(self) -> str:
        return f"{self.kind:8}{self.name}: {self.detail}"


def load(file: Path, words: Sequence[str] = ()) -> Json:
    data = tomllib.loads(file.read_text())
    cases = [case for case in data["case"] if is_picked(f"{name_of(file)}/{case['name']}", words)]
    return data | {"case": cases}


def name_of(file: Path) -> str:
    return f"{file.parent.name}/{file.stem}"


def is_picked(name: str, words: Sequence[str]) -> bool:
    """A word picks the cases that contain it. `=FOLDER/NAME` picks one, with `_` for each `-`."""
    folder, *_, last = name.replace("-", "_").split("/")
    return not words or any(word in name or word == f"={folder}/{last}" for word in words)


def same(got: Any, expected: Any) -> bool:
    if isinstance(got, list) and isinstance(expected, list):
        return len(got) == len(expected) and all(map(same, got, expected))
    if isinstance(got, int | float) and isinstance(expected, float):
        return math.isclose(got, expected, rel_tol=1e-9)
    return bool(got == expected)


def judge(case: Json, ask: Callable[[], Rows]) -> Outcome:
    outcome = partial(Outcome, case["name"], refusal_ok=case.get("refusal_ok", False))
    expected = json.loads(case["expected"])
    wanted = f"expected {json.dumps(expected)}"
    try:
        got = ask()
    except Failure as failure:
        detail = f"{wanted}, got {str(failure)[:200]}"
        return outcome("refused" if failure.is_clear_refusal else "wrong", detail)
    return outcome("right" if same(got, expected) else "wrong", f"{wanted}, got {json.dumps(got)}")


def migrate(c: Cluster, case: Json) -> Rows:
    name = case["name"]
    c.publish(name, 2, case["migration"])
    try:
        c.rows(f"{name}/schema/2", "SELECT 1 FROM sqlite_schema")  # upgrades it
        return c.rows(f"{name}/schema/{case.get('reader', 2)}", case["query"])
    except Failure as failure:  # only publishing may refuse
        raise Failure(0, {"code": failure.code, "message": failure.message}) from None


def migrations(c: Cluster, data: Json) -> Iterator[Outcome]:
    """Each case gets an app and a database of its own name."""
    for case in data["case"]:
        name = case["name"]
        c.publish(name, 1, case["schema"])
        c.create(name, name)
        for statement in case["rows"]:
            c.rows(name, statement)
        yield judge(case, partial(migrate, c, case))


def queries(c: Cluster, data: Json) -> Iterator[Outcome]:
    """All cases read one app."""
    c.publish(data["app"], 1, data["schema"])
    for name, statements in data["databases"].items():
        c.create(name, data["app"])
        for statement in statements:
            c.rows(name, statement)
    moment = now()
    for case in data["case"]:
        yield judge(case, partial(c.lake, data["app"], case["query"], moment))


def table(file: Path, words: Sequence[str]) -> list[Outcome]:
    """The picked cases of a file of migrations or of queries, on one cluster."""
    data = load(file, words)
    if not data["case"]:
        return []
    with cluster() as c:
        outcomes = queries(c, data) if "databases" in data else migrations(c, data)
        return [replace(one, name=f"{name_of(file)}/{one.name}") for one in outcomes]


def script(file: Path, verbose: bool = False) -> list[Outcome]:
    path = os.pathsep.join(filter(None, [str(HERE), str(KITS), os.environ.get("PYTHONPATH")]))
    done = subprocess.run(
        [sys.executable, "-B", file],
        env=os.environ | {"PYTHONPATH": path},
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        check=False,
    )
    if verbose:
        print(done.stdout + done.stderr, end="", flush=True)
    last = (done.stdout.strip() or "no output").splitlines()[-1]
    if done.returncode == SKIPPED:
        return [Outcome(name_of(file), "skipped", last)]
    if done.returncode and "Traceback (most recent call last)" in done.stderr:
        return [Outcome(name_of(file), "broken", done.stderr.strip().splitlines()[-1])]
    return [Outcome(name_of(file), "wrong" if done.returncode else "right", last)]


def everything(
    words: Sequence[str] = (), root: Path = HERE, jobs: int = 1, verbose: bool = False
) -> Iterator[Outcome]:
    scripts = [file for file in sorted(root.glob("*/*.py")) if file.parent != KITS]
    work = [partial(table, file, words) for file in sorted(root.glob("*/*.toml"))]
    work += [partial(script, file, verbose) for file in scripts if is_picked(name_of(file), words)]
    with ThreadPoolExecutor(jobs) as pool:
        for outcomes in pool.map(lambda run: run(), work):
            yield from outcomes


def unlisted(words: Sequence[str]) -> list[str]:
    """Words that pick just those of the picked scripts that CI doesn't run."""
    listed = {
        f"{file.stem}/{name}"
        for file in CI_LISTS.glob("*.rs")
        for name in re.findall(r"^ +(\w+)", file.read_text(), re.MULTILINE)
    }
    names = [name_of(file) for file in HERE.glob("*/*.py") if file.parent != KITS]
    return [f"={name}" for name in names if name not in listed and is_picked(name, words)]


def expecting_open_bugs(outcome: Outcome) -> Outcome:
    symptom = OPEN_BUGS.get(outcome.name)
    if symptom and outcome.holds:
        return replace(outcome, kind="wrong", detail="it holds now: remove it from OPEN_BUGS")
    if symptom and outcome.kind == "wrong" and symptom in outcome.detail:
        return replace(outcome, kind="open")
    return outcome


def show(outcomes: Iterable[Outcome]) -> list[Outcome]:
    """Prints a line for each that doesn't hold, as it comes, and returns them all."""
    seen = []
    for outcome in outcomes:
        seen.append(outcome)
        if not outcome.holds:
            print(outcome, flush=True)
    return seen


def count(outcomes: Sequence[Outcome]) -> str:
    held = sum(outcome.holds for outcome in outcomes)
    skipped = sum(outcome.kind == "skipped" for outcome in outcomes)
    known = sum(outcome.kind == "open" for outcome in outcomes)
    failed = len(outcomes) - held - skipped
    expected = f" ({known} as expected)" if known else ""
    return f"{held} of {len(outcomes)} cases hold, {failed} fail{expected}, {skipped} skipped"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("words", nargs="*")
    parser.add_argument("--jobs", type=int, default=1, help="cases to run at once")
    parser.add_argument("--verbose", action="store_true", help="show all that scripts print")
    parser.add_argument("--unlisted", action="store_true", help="only cases that CI leaves out")
    options = parser.parse_args()
    picked = unlisted(options.words) if options.unlisted else options.words
    if options.unlisted and not picked:
        parser.error("CI runs every case that those words pick")
    found = everything(picked, jobs=options.jobs, verbose=options.verbose)
    seen = show(map(expecting_open_bugs, found) if options.unlisted else found)
    finish(bool(seen) and all(o.holds or o.kind in ("skipped", "open") for o in seen), count(seen))
