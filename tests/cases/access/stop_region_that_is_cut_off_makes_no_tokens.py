"""A region that reaches neither the catalog nor the lake must go on signing its users in."""

# Those tokens reach the audit trail, and a later `revoke --db` voids them, wherever the database is.

from harness import Cluster, finish, now, until
from nodes import dev, find, kill, leader, start, through
from outages_kit import JOBS, attempt, once, regions

with regions(3, "--auth") as c:
    c.publish("field", 1, JOBS)
    c.publish("other", 1, JOBS)
    c.manage("PUT", "databases/acme", {"region": "ap-south", "app": "field"})
    south = through(c, find(c, "ap-south")[2])
    stranger = through(south, find(c, "ap-south")[2])
    stranger.token = c.manage("POST", "tokens", {"app": "other"})["token"]
    void: list[str] = []

    def sign_in(at: Cluster = south) -> str:
        token: str = at.manage("POST", "tokens", {"db": "acme", "history": True})["token"]
        return token

    def works(token: str, path: str = "acme") -> bool:
        read = attempt(south.rows, path, "SELECT 1", token)
        assert read.is_ok or "revoked" in read.reply, read
        return read.is_ok

    def revoke(path: str = "acme") -> None:
        void.append(sign_in())
        assert works(void[-1], path), "a token that was made after a revocation is refused"
        c.manage("POST", "tokens/revoke", {"db": "acme"})
        assert not any(works(it, path) for it in void), "a revoked token works"

    revoke()
    for other in ("us-east", "eu-west", "lake"):
        dev(c, "cut", "ap-south", other)
    made = once(south, "POST", "tokens", {"db": "acme"})
    assert works(made["token"]) and not works(void[0])
    assert "FORBIDDEN" in attempt(sign_in, stranger).reply
    void.append(made["token"])
    dev(c, "heal")
    assert until(lambda: made["id"] in str(c.manage("GET", "audit?action=token")), 30)

    c.manage("POST", "databases/acme/move", {"region": "eu-west"})
    assert works(made["token"])
    revoke()
    void.append(sign_in())
    lost = [leader(c, "acme")]
    kill(lost)
    revoke()
    start(c, lost)
    past = f"acme/at/{now()}"
    c.manage("DELETE", "databases/acme")
    revoke(past)
    c.manage("PUT", "databases/acme", {"region": "us-east", "app": "field"})
    revoke()
    finish(True, "tokens were made in the cut-off region, and each revocation voided the earlier")
