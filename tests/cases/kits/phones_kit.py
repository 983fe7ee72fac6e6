"""Additions to `live_kit`. It belongs in kits/."""

from __future__ import annotations

import json
from typing import Any

import live_kit


class Phone(live_kit.Phone):
    """It passes over what a client's library prints, and takes its crash for an error."""

    def sql(self, order: str) -> Any:
        assert self.process.stdin and self.process.stdout
        if self.process.poll() is None:
            print(json.dumps(order), file=self.process.stdin, flush=True)
        while line := self.process.stdout.readline():
            if line.startswith("{"):
                reply = json.loads(line)
                if "error" in reply:
                    raise live_kit.Refused(reply["error"])
                return reply.get("rows")
        raise live_kit.Refused(f"the client ended with status {self.process.wait()}")

    def answer(self, sql: str) -> Any:
        """The rows, or else the error."""
        try:
            return self.sql(sql)
        except live_kit.Refused as refused:
            return str(refused)
