"""After a busy edge sheds its COMMIT, Python's next transaction commits its first write by itself."""

# T1, T2, P2. A request that is refused before it is parsed is answered by hrana/src/http.rs
# (`unread`), which takes its batch for `Outline::Statement(None)`. So the COMMIT fails as a command,
# `get_autocommit` says false, and the stream closes. The client never hears that the transaction has
# ended, and sends no BEGIN for its next block. The edge sheds as unfinished requests fill the
# database's places, and those that are kept for open transactions too.

import resource
import select
import socket
import sys
from urllib.parse import urlsplit

from clients_kit import python_client
from edge_kit import Stream, attempt
from harness import Failure, cluster, finish, until
from nodes import leader, through

most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
WRITE = "POST /db/acme/v2/pipeline HTTP/1.1\r\nHost: x\r\nContent-Length: 99999\r\n\r\n"

with cluster("--lakes", 1) as c:
    c.create("acme")
    Stream(c, "acme").must(
        "CREATE TABLE notes(body)",
        "CREATE TABLE accounts(name, balance CHECK (balance >= 0))",
        "INSERT INTO accounts VALUES ('a', 50), ('b', 0)",
    )
    c = through(c, leader(c, "acme"))
    address = ("127.0.0.1", urlsplit(c.url).port)
    crowd = [
        socket.create_connection(address) for _ in range(0 if "--control" in sys.argv else 5200)
    ]
    client = python_client(c, "acme")
    client.execute("INSERT INTO notes VALUES ('first')")
    for other in crowd:
        other.sendall(WRITE.replace("Host: x", f"Host: {urlsplit(c.url).netloc}").encode())
    if crowd:
        # Only a request that finds no place at all is refused before its body has come.
        replies = select.poll()
        for other in crowd:
            replies.register(other, select.POLLIN)
        assert replies.poll(4000), "no request was refused"
    try:
        client.end("COMMIT")
        assert not crowd, "the COMMIT was not shed"
    except Failure as failure:
        assert "too many requests" in failure.message, failure
    for other in crowd:
        other.close()
    assert until(lambda: attempt(c, "acme", "DELETE FROM notes") == [], 30)

    overdrawn = client.block(
        "UPDATE accounts SET balance = balance + 100 WHERE name = 'b'",
        "UPDATE accounts SET balance = balance - 100 WHERE name = 'a'",
    )
    assert "CHECK" in str(overdrawn), overdrawn
    got = c.rows("acme", "SELECT balance FROM accounts ORDER BY name")
    finish(got == [[50], [0]], f"expected [[50], [0]] after a transfer that failed, got {got}")
