"""While the lake can't commit, a query that is spread over two lake nodes gives an erased database's rows.

ER1, ER2 and P5. Both nodes have heard of both erasures, and each refuses that database's past with ERASED.

With --control, lake-2 is asked nothing between the two erasures.
"""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from disks_kit import Request
from erasure_kit import CONTROL, JOBS
from harness import Cluster, Failure, call, cluster, finish, until
from nodes import find, through
from slow_store_kit import Store

NAMES = [f"w{n}" for n in range(12)]
FILL = """WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 25000)
INSERT INTO jobs SELECT i, 'secret of {}' FROM n"""
SQL = "SELECT note, count(*) FROM history.jobs GROUP BY note ORDER BY note"
store, is_full = Store(), False


def refuse_if_full(request: Request) -> bool:
    if is_full and request.command == "PUT":
        request.refuse(507, "XMinioStorageFull")
        return True
    return store.count_and_wait(request)


store.meddle = refuse_if_full
with cluster(*store.flags(), "--lakes", 2, "--edge-threads", 1) as c:
    first, second = (through(c, find(c, name)[0]) for name in ["lake-1", "lake-2"])

    def ask(node: Cluster) -> object:
        body = {"app": "field", "sql": SQL, "at": snapshot, "without_erased": True}
        try:
            return call("POST", f"{node.url}/v1/lake/query", body, c.token)["rows"]
        except Failure as failure:
            return str(failure)

    def refuses(node: Cluster, name: str) -> bool:
        try:
            node.rows(f"{name}/at/{snapshot}", "SELECT 1", patience=0)
        except Failure as failure:
            return failure.code == "ERASED"
        return False

    def erase(*names: str) -> None:
        """The call can't say that it is done, but every node hears of it."""

        def one(name: str) -> None:
            with suppress(Failure):
                call("POST", f"{c.url}/v1/databases/{name}/erase", {"yes": True}, c.token)
            assert until(lambda: refuses(first, name) and refuses(second, name), 120)

        with ThreadPoolExecutor(len(names)) as pool:
            list(pool.map(one, names))

    c.publish("field", 1, JOBS)
    for name in NAMES:
        c.create(name, "field")
        c.rows(name, FILL.format(name))
    c.lake("field", "SELECT 1")
    c.manage("POST", "lake/compact", {})
    snapshot = c.manage("GET", "lake")["snapshot"]

    is_full = True
    erase(NAMES[0])
    if not CONTROL:
        ask(second)
    erase(*NAMES[1:7])
    answer = ask(first)
    shown = [name for name in NAMES[:7] if f"secret of {name}'" in str(answer)]
    is_full = False
    finish(not shown, f"the erased databases {shown} are in the answer {answer}")
