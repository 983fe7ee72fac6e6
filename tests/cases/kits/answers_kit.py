"""Publishes a folder of migrations, and checks analysts' answers."""

from __future__ import annotations

import tempfile
from pathlib import Path

from harness import Cluster, Failure, Rows


def wrong_answers(c: Cluster, expected: dict[str, Rows]) -> list[str]:
    """Asks each query across the databases of `field`. A clear refusal is not wrong."""
    faults = []
    for sql, rows in expected.items():
        try:
            if (got := c.lake("field", sql)) != rows:
                faults.append(f"{sql}: expected {rows}, got {got}")
        except Failure as failure:
            assert failure.is_clear_refusal, failure
    return faults


def publish_folder(c: Cluster, migrations: list[str], *flags: str) -> None:
    with tempfile.TemporaryDirectory() as folder:
        for version, sql in enumerate(migrations, 1):
            Path(folder, f"{version}.sql").write_text(sql)
        c.cli("schema", "publish", "field", folder, *flags).check_returncode()
