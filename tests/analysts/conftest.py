"""The cluster that `cargo test` has started and filled, and the way to ask it directly."""

import json
import os
import urllib.request
from dataclasses import dataclass
from typing import Any

import pytest

# Every client is given its endpoint and keys. This keeps AWS's library from looking for more.
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"


@dataclass(frozen=True)
class Cluster:
    url: str
    postgres_port: int
    # For the lake of app `field`, and for that of app `other`.
    token: str
    other_token: str
    # When `jobs` had only its first rows, under version 1.
    old_snapshot: int

    def address(self, app: str = "field") -> str:
        token = self.token if app == "field" else self.other_token
        return f"postgresql://analyst:{token}@127.0.0.1:{self.postgres_port}/{app}"

    def query(self, sql: str, at: int | None = None) -> Any:  # noqa: ANN401
        body = json.dumps({"app": "field", "sql": sql, "at": at}).encode()
        headers = {"authorization": f"Bearer {self.token}"}
        request = urllib.request.Request(f"{self.url}/v1/lake/query", body, headers)
        with urllib.request.urlopen(request) as reply:
            return json.load(reply)["rows"]


@pytest.fixture(scope="session")
def cluster() -> Cluster:
    return Cluster(**json.loads(os.environ["TIDEWATER_CLUSTER"]))
