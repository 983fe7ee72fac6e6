"""Asks the running cluster, as its administrator."""

import http.client
import itertools
import json
import os
import re
import ssl
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from .plan import APP, Arguments, Json, nodes_of, read_plan

PATIENCE = 300


class NoAnswer(Exception):
    """It may pass."""


class Cluster:
    def __init__(self, folder: Path) -> None:
        self.folder, self.plan = folder, read_plan(folder)
        self.token = (folder / "admin.token").read_text().strip()
        self.tls = ssl.create_default_context(cafile=folder / "keys" / "ca.pem")
        self.edges, self.lakes = nodes_of(folder, role="edge"), nodes_of(folder, role="lake")

    def calm_node(self, region: str | None = None) -> Json:
        """One that no planned fault hits, and an edge of this region if there is such."""
        hit, host = (self.plan["evacuated"], self.plan["restarted"]), self.plan["killed"]["host"]
        calm = [it for it in self.edges if it["region"] not in hit and it["host"] != host]
        return [*(it for it in calm if it["region"] == region), *calm, *self.lakes][0]

    def environment(self, node: Json) -> dict[str, str]:
        host = f"[{node['host']}]" if ":" in node["host"] else node["host"]
        return os.environ | {
            "TIDEWATER_URL": f"https://{host}:{node['port']}",
            "TIDEWATER_CA": str(self.folder / "keys" / "ca.pem"),
            "TIDEWATER_TOKEN": self.token,
        }

    def call(self, node: Json, path: str, body: Json | None = None, timeout: float = 2) -> str:
        link = http.client.HTTPSConnection(
            node["host"], node["port"], timeout=timeout, context=self.tls
        )
        headers = {"authorization": f"Bearer {self.token}", "content-type": "application/json"}
        method, sent = ("GET", None) if body is None else ("POST", json.dumps(body))
        try:
            link.request(method, path, sent, headers)
            reply = link.getresponse()
            text = reply.read().decode()
        except (OSError, http.client.HTTPException) as error:
            raise NoAnswer(f"{node['name']}: {error}") from error
        finally:
            link.close()
        if reply.status >= 300:
            may_pass = reply.status > 500 or reply.status in (421, 425, 429)
            raise (NoAnswer if may_pass else RuntimeError)(f"{path} at {node['name']}: {text}")
        return text

    def insist(self, nodes: list[Json], path: str, body: Json, timeout: float = PATIENCE) -> Any:
        """Posts to each node in turn, until one answers."""
        deadline = time.time() + timeout
        for node in itertools.cycle(nodes):
            try:
                return json.loads(self.call(node, path, body, timeout))
            except NoAnswer:
                if time.time() > deadline:
                    raise
                time.sleep(0.5)

    def query(self, sql: str, at: int | str | None, first: int) -> Any:
        """`first` picks the lake node that is asked first."""
        first %= len(self.lakes)
        body = {"app": APP, "sql": sql} | ({} if at is None else {"at": at})
        return self.insist(self.lakes[first:] + self.lakes[:first], "/v1/lake/query", body)

    def committer(self) -> Json:
        """It is the node that has made the newest snapshot."""

        def last_commit(node: Json) -> float:
            try:
                found = re.search(
                    r"\ntidewater_lake_snapshot\S* (\S+)", self.call(node, "/metrics")
                )
            except NoAnswer:
                return -1
            return float(found[1]) if found else 0

        commits = [last_commit(node) for node in self.lakes]
        if max(commits) <= 0:
            raise NoAnswer("no lake node that answers has committed")
        return self.lakes[commits.index(max(commits))]


def ask(args: Arguments) -> None:
    """Runs a command of tidewater's on the cluster, as in `ask FOLDER -- status --wait`."""
    cluster, command = Cluster(args.folder), [args.folder / "tidewater", *args.rest]
    sys.exit(subprocess.run(command, env=cluster.environment(cluster.calm_node())).returncode)


def committer(args: Arguments) -> None:
    """Prints the host of the lake node that commits now."""
    print(Cluster(args.folder).committer()["host"])
