"""A stopped cluster's bucket on MinIO, and a backup of it in the bucket `backup`."""

import hashlib
import hmac
import re
import tempfile
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import quote

from admitted_kit import KEY, SECRET, Minio, minio
from harness import tidewater
from operator_kit import JOBS, Site, site


def s3(
    store: Minio, method: str, path: str, query: str = "", body: bytes = b""
) -> tuple[int, bytes]:
    """One request to any bucket, under AWS's signature version 4."""
    path, stamp = quote(path), time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    scope, content = f"{stamp[:8]}/us-east-1/s3/aws4_request", hashlib.sha256(body).hexdigest()
    headers = {"host": store.address, "x-amz-content-sha256": content, "x-amz-date": stamp}
    lines, names = "".join(f"{k}:{v}\n" for k, v in headers.items()), ";".join(headers)
    digest = hashlib.sha256("\n".join([method, path, query, lines, names, content]).encode())
    signature = f"AWS4{SECRET}".encode()
    for part in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{stamp}\n{scope}\n{digest.hexdigest()}"]:
        signature = hmac.digest(signature, part.encode(), "sha256")
    headers["authorization"] = (
        f"AWS4-HMAC-SHA256 Credential={KEY}/{scope}, SignedHeaders={names}, "
        f"Signature={signature.hex()}"
    )
    with closing(HTTPConnection(store.address, timeout=30)) as connection:
        connection.request(method, f"{path}?{query}", body, headers)
        response = connection.getresponse()
        return response.status, response.read()


def keys(store: Minio, bucket: str) -> list[str]:
    found: list[str] = []
    while True:
        after = quote(found[-1] if found else "", safe="")
        listing = s3(store, "GET", f"/{bucket}/", f"list-type=2&start-after={after}")[1]
        page = re.findall("<Key>(.*?)</Key>", listing.decode())
        if not page:
            return found
        found += page


def check(config: Path) -> tuple[int, str]:
    done = tidewater("check-backup", "--config", config, "--bucket", "backup")
    return done.returncode, " ".join((done.stdout + done.stderr).split())


@contextmanager
def backed_up() -> Iterator[tuple[Site, Minio, str]]:
    """The last is the folder that MinIO's own is in."""
    with tempfile.TemporaryDirectory() as scratch:
        tempfile.tempdir = scratch
        with minio() as store, site({"us-east": 3}, *store.flags) as s:
            s.edit("[edge]", "[edge]\nthreads = 1")
            s.edit("shards = 8", "shards = 16")
            s.start()
            s.settle()
            s.publish(1, JOBS)
            for n in range(48):
                s.create(f"shop-{n}")
                s.rows(f"shop-{n}", "INSERT INTO jobs VALUES (1, randomblob(100000))")
            s.lake("SELECT 1")
            s.manage("POST", "lake/compact", {})
            s.kill()
            s3(store, "PUT", "/backup/")
            for key in keys(store, "lake"):
                body = s3(store, "GET", f"/lake/{key}")[1]
                assert s3(store, "PUT", f"/backup/{key}", body=body)[0] == 200
            assert check(s.file)[0] == 0
            yield s, store, scratch
