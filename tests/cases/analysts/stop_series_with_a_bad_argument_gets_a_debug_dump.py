"""A series whose step or bound can't be computed is refused with a dump of the expression."""

# H5, E2.

from harness import Failure, cluster, finish

BOUNDS = "timestamp '2026-01-01', timestamp '2027-01-01'"
REASONS = {
    f"generate_series({BOUNDS}, interval '1 month -1 day')": "go different ways",
    f"range({BOUNDS}, interval 'soon')": "soon",
    "generate_series(1, 1 / 0)": "zero",
    "generate_series(1, (SELECT max(id) FROM jobs))": "only constants",
}

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    wrong = []
    for series, reason in REASONS.items():
        try:
            wrong.append(f"{series} gave {c.lake('field', f'SELECT count(*) FROM {series}')}")
        except Failure as failure:
            if reason not in str(failure) or "Literal(" in str(failure):
                wrong.append(f"{series}: {failure}")
    finish(not wrong, "\n".join(wrong) or "each refusal gives its reason")
