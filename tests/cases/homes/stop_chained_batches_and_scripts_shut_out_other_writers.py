"""A batch or a script that commits and begins again gives other writers a turn, and answers as SQLite would."""

import time
from concurrent.futures import ThreadPoolExecutor

from edge_kit import Stream, attempt
from harness import Json, cluster, finish

INSERT, FAULTY = "INSERT INTO jobs VALUES (1)", "INSERT INTO missing VALUES (1)"


def batch(*steps: tuple[str, Json | None]) -> Json:
    all_steps = [{"stmt": {"sql": sql}, "condition": when} for sql, when in steps]
    return {"type": "batch", "batch": {"steps": all_steps}}


def script(sql: str) -> Json:
    return {"type": "sequence", "sql": sql}


def ok(step: int) -> Json:
    return {"type": "ok", "step": step}


def told(stream: Stream, request: Json) -> str:
    """Which steps succeeded (+), failed (!) or were skipped (-), and whether a transaction is open."""
    result, state = stream.post([request, {"type": "get_autocommit"}])
    marks = "+" if result["type"] == "ok" else "!"
    if request["type"] == "batch":
        steps = result["response"]["result"]
        pairs = zip(steps["step_results"], steps["step_errors"], strict=True)
        marks = "".join("+" if rows else "!" if error else "-" for rows, error in pairs)
    return marks + (" closed" if state["response"]["is_autocommit"] else " open")


def errors(stream: Stream, request: Json) -> list[str]:
    """The codes with which it or its steps failed."""
    [result] = stream.post([request])
    if result["type"] != "ok":
        return [result["error"]["code"]]
    steps = result["response"].get("result", {}).get("step_errors", [])
    return [error["code"] for error in steps if error]


FAILED = {"type": "error", "step": 0}
# Each runs in a transaction that has one insert. The number is how many rows it commits.
ANSWERS = [
    (script(f"{INSERT}; /* a */ commit; -- b\n begin immediate; {INSERT}"), "+ open", 2),
    (script(f"{FAULTY}; COMMIT; BEGIN; {INSERT}"), "! open", 0),
    (script(f"COMMIT; BEGIN; {FAULTY}; {INSERT}"), "! open", 1),
    (script(f"ROLLBACK; BEGIN; {INSERT}; END; BEGIN; SELECT 'COMMIT; BEGIN'"), "+ open", 1),
    (script(f"COMMIT; BEGIN; {INSERT}; COMMIT"), "+ closed", 2),
    (batch((FAULTY, None), ("COMMIT", ok(0)), ("BEGIN", ok(1)), (INSERT, ok(2))), "!--- open", 0),
    (batch(("COMMIT", None), ("BEGIN", FAILED), ("SELECT 1", ok(0))), "+-+ closed", 1),
    (
        batch(
            (FAULTY, None),
            ("COMMIT", FAILED),
            ("BEGIN", {"type": "and", "conds": [FAILED, ok(1), {"type": "is_autocommit"}]}),
            (FAULTY, ok(2)),
            (INSERT, ok(3)),
            (INSERT, {"type": "not", "cond": {"type": "or", "conds": [ok(0), ok(3)]}}),
        ),
        "!++!-+ open",
        1,
    ),
]
CHAINS = [
    script(f"COMMIT; BEGIN; {INSERT}"),
    batch((INSERT, None), ("COMMIT", ok(0)), ("BEGIN", ok(1)), (INSERT, ok(2))),
]

with cluster("--lakes", 1) as c, ThreadPoolExecutor() as pool:
    c.create("acme")
    c.rows("acme", "CREATE TABLE jobs(n)")
    time.sleep(3)  # for the leaders to settle
    stream = Stream(c, "acme")
    for request, answer, kept in ANSWERS:
        c.rows("acme", "DELETE FROM jobs")
        stream.must("BEGIN", INSERT)
        got = told(stream, request)
        stream.post([{"type": "close"}])
        assert (got, len(c.rows("acme", "SELECT * FROM jobs"))) == (answer, kept), (request, got)
    for chain in CHAINS:
        stream.must("BEGIN", INSERT)
        other = pool.submit(attempt, c, "acme", "INSERT INTO jobs VALUES (2)", 0)
        # Its new transaction is rolled back once the other has waited 5 s, and no sooner.
        began = time.monotonic()
        while not (codes := errors(stream, chain)) and not other.done():
            pass
        codes = codes or errors(stream, chain)
        assert set(codes) == {"CONFLICT"} and time.monotonic() > began + 4, codes
        stream.post([{"type": "close"}])
        if other.result() != []:
            finish(False, f"beside a {chain['type']}, another write got {other.result()}")
    finish(True, "the other writer had its turn")
