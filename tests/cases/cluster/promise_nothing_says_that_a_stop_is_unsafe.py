"""Neither `status` nor `/ready?stop` says that an edge can't be stopped beside one that is down."""

from harness import Failure, finish, until
from operator_kit import site

with site({"us-east": 3}) as s:

    def verdicts(name: str) -> list[bool | None]:
        (listed,) = [it.get("safe_to_stop") for it in s.status()["nodes"] if it["name"] == name]
        try:
            return [listed, s.call("GET", "/ready?stop", door=name)["ready"]]
        except Failure as failure:
            return [listed, False if failure.status == 503 else None]

    s.start()
    s.settle()
    assert until(lambda: verdicts("us-east-2") == [True, True], 20)
    s.kill("us-east-3")
    assert verdicts("us-east-2")[1] is False, "it must not wait for the leader to notice"
    assert until(lambda: verdicts("us-east-2") == [False, False], 20)
    assert verdicts("lake-1") == [True, True]
    assert "it is not safe to stop us-east-1, us-east-2" in s.cli("status")[1]

    s.start("us-east-3")
    assert until(lambda: verdicts("us-east-2") == [True, True], 30)
    s.kill("us-east-3")
    s.stop("us-east-2")
    finish("so it waits" not in s.log("us-east-2"), "with no spare, there is nothing to wait for")
