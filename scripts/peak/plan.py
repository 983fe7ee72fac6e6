"""The folder that `prepare` makes and every host gets, as the other steps read it."""

import argparse
import json
import tomllib
from pathlib import Path
from typing import Any

Json = dict[str, Any]
Arguments = argparse.Namespace

APP = "bench"


def read_settings(folder: Path) -> Json:
    return tomllib.loads((folder / "cluster.toml").read_text())


def read_plan(folder: Path) -> Any:
    return json.loads((folder / "plan.json").read_text())


def nodes_of(folder: Path, **wanted: str | None) -> list[Json]:
    """The nodes that have these values. `None` stands for any."""
    nodes = read_settings(folder)["node"]
    return [it for it in nodes if all(value in (None, it[key]) for key, value in wanted.items())]


def json_lines(text: str) -> list[Json]:
    """It passes over other lines, such as one that a kill has cut short."""
    found = []
    for line in text.splitlines():
        try:
            found += [json.loads(line)] if line.startswith("{") else []
        except ValueError:
            continue
    return found
