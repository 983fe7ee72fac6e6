"""Many clients mix every kind of transaction, beside a tiny cache and frequent checkpoints.

Each write takes the next number from a counter, so the replies give the order of all writes. Every
read, every member as the leader, and the lake must then agree with a replay in that order.

Promises: P1, P2, P3 and T3. The first argument is a seed. With --control, a request never goes on after
the end of a transaction that an earlier one began.
"""

import os
import random
import sys
from concurrent.futures import ThreadPoolExecutor

from edge_kit import Stream, attempt, numbers
from harness import Cluster, Failure, Rows, cluster, finish, now
from homes_kit import IS_CONTROL
from nodes import find, kill, leader, start

SEED = next((int(word) for word in sys.argv[1:] if word.isdigit()), 1)
CLIENTS, SCRIPTS, ACCOUNTS, SHARES = 6, 25, 3000, 30
NEXT = "UPDATE counter SET n = n + 1 RETURNING n"
READ = "SELECT (SELECT n FROM counter), sum(cents * id) FROM accounts"
BEGINNINGS = ["BEGIN", "BEGIN IMMEDIATE", "SAVEPOINT a"]

# Each write adds its number to one share of the accounts, which a trigger picks by that number.
SCHEMA = [
    "CREATE TABLE counter (n INTEGER)",
    "CREATE TABLE accounts (id INTEGER PRIMARY KEY, cents INTEGER, address TEXT)",
    "INSERT INTO counter VALUES (0)",
    f"CREATE TABLE notes AS SELECT hex(randomblob(400)) AS body FROM {numbers(2 * ACCOUNTS)}",
    f"INSERT INTO accounts SELECT i - 1, 0, hex(randomblob(400)) FROM {numbers(ACCOUNTS)}",
    f"""CREATE TRIGGER pay AFTER UPDATE ON counter BEGIN
            UPDATE accounts SET cents = cents + new.n, address = hex(randomblob(400))
            WHERE id >= new.n * 7 % {SHARES} * {ACCOUNTS // SHARES}
              AND id < (new.n * 7 % {SHARES} + 1) * {ACCOUNTS // SHARES};
        END""",
]


def replay(writes: int) -> Rows:
    size = ACCOUNTS // SHARES
    firsts = ((n, n * 7 % SHARES * size) for n in range(1, writes + 1))
    return [[writes, sum(n * sum(range(first, first + size)) for n, first in firsts)]]


def transaction(dice: random.Random) -> list[str]:
    begin = dice.choice(BEGINNINGS)
    return dice.choice(
        [
            [READ],
            [NEXT],
            [begin, NEXT, READ, "COMMIT"],
            [begin, READ, NEXT, "ROLLBACK"],
            [begin, NEXT, "SAVEPOINT b", NEXT, "ROLLBACK TO b", "COMMIT"],
            ["BEGIN TRANSACTION READONLY", READ, READ, "ROLLBACK"],
            ["BEGIN TRANSACTION READONLY", READ, READ, "COMMIT", NEXT],
        ]
    )


class Client:
    def __init__(self, c: Cluster, number: int) -> None:
        self.c, self.dice = c, random.Random(f"{SEED} {number}")
        self.committed: list[int] = []
        self.unknown = 0
        self.faults: list[str] = []

    def requests(self) -> list[list[str]]:
        requests: list[list[str]] = [[]]
        for sql in transaction(self.dice) + transaction(self.dice):
            requests[-1].append(sql)
            is_end = sql in ("COMMIT", "ROLLBACK")
            if (is_end and IS_CONTROL) or self.dice.random() < (0.2 if is_end else 0.7):
                requests.append([])
        return [request for request in requests if request]

    def run_script(self) -> None:
        """It gives up at the first error, as a request that follows a snapshot's end may get one."""
        stream, is_open, floor = Stream(self.c, "acme"), False, max(self.committed, default=0)
        pending: list[int] = []
        for request in self.requests():
            results = stream.send(*request)
            for sql, result in zip(request, results, strict=True):
                if isinstance(result, Failure):
                    self.unknown += (result.code == "OUTCOME_UNKNOWN") * (1 + len(pending))
                elif sql == READ:
                    if result != replay(result[0][0]) or result[0][0] < floor:
                        self.faults.append(f"after write {floor}, a read gave {result}")
                elif sql == NEXT:
                    (pending if is_open else self.committed).append(result[0][0])
                elif sql == "ROLLBACK TO b":
                    pending.pop()
                elif sql in ("COMMIT", "ROLLBACK"):
                    self.committed += pending if sql == "COMMIT" else []
                    is_open, pending = False, []
                else:
                    is_open = True
            if any(isinstance(result, Failure) for result in results):
                stream.send("ROLLBACK")
                return


os.environ["TIDEWATER_HASTY_CHECKPOINTS"] = "1"
with cluster("--page-cache", "1MiB", "--lakes", 1) as c, ThreadPoolExecutor(CLIENTS) as pool:
    c.create("acme")
    Stream(c, "acme").must(*SCHEMA)
    clients, dice = [Client(c, number) for number in range(CLIENTS)], random.Random(SEED)
    for turn in range(SCRIPTS):
        if turn % 5 == 4:
            # This hurries a checkpoint, and pushes the accounts out of the cache.
            c.rows("acme", "UPDATE notes SET body = hex(randomblob(400))")
            for _ in range(20):
                c.rows("acme", "SELECT max(body) FROM notes")
        # A snapshot's request may go on to write only if nobody else has, so some run alone.
        for crowd in (1, 1, CLIENTS):
            list(pool.map(Client.run_script, dice.sample(clients, crowd)))

    faults = [fault for client in clients for fault in client.faults]
    committed = sorted(n for client in clients for n in client.committed)
    lake = c.rows(f"acme/at/{now()}", READ)
    writes, unknown = lake[0][0], sum(client.unknown for client in clients)
    if len(set(committed)) < len(committed) or len(committed) < SCRIPTS:
        faults.append(f"{len(committed)} writes were given {len(set(committed))} numbers")
    if lake != replay(writes) or not committed[-1] <= writes <= len(committed) + unknown:
        faults.append(f"after {len(committed)} writes the lake has {lake}")

    unheard = {edge["name"] for edge in find(c, "edge")}
    for _ in range(8):
        if faults or not unheard:
            break
        found = [attempt(c, "acme", sql, 60) for sql in (READ, "PRAGMA integrity_check")]
        edge = leader(c, "acme")
        if found != [lake, [["ok"]]]:
            faults.append(f"{edge['name']} has {found}, and the lake {lake}")
        unheard.discard(edge["name"])
        kill([edge])
        start(c, [edge])

finish(not faults, f"seed {SEED}: {'; '.join(faults[:3]) or f'{writes} writes agree everywhere'}")
