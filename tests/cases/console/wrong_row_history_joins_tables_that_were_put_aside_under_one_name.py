"""A row gets a stranger's history, if its table was put aside under a name that had served before."""

from harness import cluster, finish
from schemas_kit import Workspace, rebuild

COLUMNS = "(id INTEGER PRIMARY KEY, item)"


def make(table: str, item: str) -> list[str]:
    return [f"CREATE TABLE {table}{COLUMNS}", f"INSERT INTO {table} VALUES (1, '{item}')"]


def anew(table: str, rows: str = "SELECT * FROM old") -> list[str]:
    aside = [f"ALTER TABLE {table} RENAME TO old", f"CREATE TABLE {table}{COLUMNS}"]
    return [*aside, f"INSERT INTO {table} {rows}", "DROP TABLE old"]


LONGER = rebuild("t", COLUMNS, "id, item", "id, item || 's'").strip(";\n").split(";\n")
SCRIPTS = {
    "beside": ([*make("s", "ann"), *make("t", "pump"), *anew("s"), *anew("t")], ["pump"]),
    "later": ([*make("s", "ann"), *anew("s"), *make("t", "pump"), *anew("t")], ["pump"]),
    "twice": ([*make("t", "fan"), *anew("t", "VALUES (1, 'pump')"), *anew("t")], ["pump"]),
    "copied": ([*make("t", "pump"), *LONGER, *LONGER, *anew("t")], ["pump", "pumps", "pumpss"]),
}

with cluster("--lakes", 1) as c:
    wrong = []
    for name, (script, expected) in SCRIPTS.items():
        Workspace(c, None, name).write(*script)
        changes = c.manage("GET", f"history/{name}/row?to=now&table=t&key=[1]")["changes"]
        got = [it["values"] and it["values"][1] for it in changes]
        wrong += [f"{name}: expected {expected}, got {got}"] * (got != expected)
    finish(not wrong, "\n".join(wrong) or "each row has its own history")
