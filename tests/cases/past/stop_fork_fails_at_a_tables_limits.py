"""A table with 2,000 columns, or with a row that an added default fills, can't be forked."""

# C1. The rowid is one column too many for a SELECT, and the fork's home is sent the default.

from harness import cluster, finish

TABLES = {
    "wide": [
        f"CREATE TABLE t({', '.join(f'c{n}' for n in range(1999))})",
        "ALTER TABLE t ADD last",
        "INSERT INTO t(c0) VALUES (1)",
    ],
    "full": [
        "CREATE TABLE t(c0)",
        f"INSERT INTO t VALUES (zeroblob({(8 << 20) - 40}))",
        f"ALTER TABLE t ADD status DEFAULT '{'x' * 100}'",
    ],
}

with cluster("--lakes", 1) as c:
    refusals = {}
    for db, statements in TABLES.items():
        c.create(db)
        for sql in statements:
            c.rows(db, sql)
        fork = c.cli("db", "create", f"{db}-copy", "--region", c.region, "--from", db)
        if fork.returncode:
            refusals[db] = " ".join(fork.stderr.split())[-120:]
finish(not refusals, f"expected both forks, got {refusals}")
