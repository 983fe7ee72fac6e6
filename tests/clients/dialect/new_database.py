"""Makes an empty database, and prints its URL for SQLAlchemy."""

import uuid

from test_clients import URL, manage

name = f"db-{uuid.uuid4()}"
region = manage("GET", "/v1/cluster")["regions"][0]["name"]
manage("PUT", f"/v1/databases/{name}", {"region": region})
token = manage("POST", "/v1/tokens", {"db": name})["token"]
scheme, address = URL.split("://")
print(f"sqlite+tidewater://:{token}@{address}/db/{name}/?secure={scheme == 'https'}")
