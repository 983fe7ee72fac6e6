"""Random queries over columns with declared types, in the SQL that the lake shares with PostgreSQL."""

from __future__ import annotations

import random
from collections.abc import Callable
from datetime import datetime, timedelta

# Each column that a part of a query can name, with its kind.
Scope = list[tuple[str, str]]

KINDS = ["int", "num", "num", "num", "real", "bool", "date", "ts", "ts", "tz", "text"]
# The kinds that each can be compared with, and those that it can hold.
NEAR = {
    "int": ["int", "num"],
    "num": ["num", "num", "int", "real"],
    "real": ["real", "num"],
    "date": ["date", "ts", "tz"],
    "ts": ["ts", "date", "tz"],
    "tz": ["tz", "ts", "date"],
}
LOWER = {
    "num": ["num", "num", "int"],
    "real": ["real", "num", "int"],
    "ts": ["ts", "date"],
    "tz": ["tz", "ts", "date"],
}
TIMES = [
    datetime(2027, 1, 5) + timedelta(days=days, hours=hours, minutes=minutes)
    for days in (-40, -1, 0, 1, 2)
    for hours, minutes in ((0, 0), (14, 3), (23, 30))
]
# In a template, `<kind>` is an expression, `[kind]` a column and `{kind}` a literal.
FORMULAS = {
    "int": [
        "(<int> + <int>)", "(<int> * <int>)", "(<int> / 2)", "(<date> - <date>)", "(<bool>)::int",
        "(<num>)::bigint", "extract(dow FROM <ts>)::bigint", "extract(day FROM <date>)::bigint",
    ],
    "num": [
        "(<num> + <num>)", "(<num> - <int>)", "(<num> * <num>)", "round(<num>, 1)", "abs(<num>)",
        "trunc(<num> * 100)", "floor(<num>)", "(<num>)::numeric(30,1)", "(<num> % nullif(<num>, 0))",
        "round(<num> / nullif(<num>, 0), 6)", "extract(epoch FROM <tz>)", "(<real>)::numeric(30,2)",
    ],
    "real": ["(<real> + <num>)", "(<real> * <int>)", "(<real> / 2)", "(<num>)::float8"],
    "date": ["(<date> + 1)", "(<ts>)::date", "(<tz>)::date"],
    "ts": [
        "(<ts> + {span})", "(<date> - {span})", "date_trunc('day', <ts>)", "(<date>)::timestamp",
        "(<tz> AT TIME ZONE 'Europe/Berlin')", "(<tz>)::timestamp",
    ],
    "tz": ["(<tz> + {span})", "(<ts> AT TIME ZONE 'America/New_York')", "(<ts>)::timestamptz"],
    "text": [
        "([ts])::text", "([date])::text", "([bool])::text", "([int])::text", "(<text> || [ts])",
        "to_char(<tz>, 'YYYY-MM-DD HH24:MI')", "to_char(<num>, 'FM999990.00')", "upper(<text>)",
    ],
}  # fmt: skip


class Queries:
    """`tables` has the kinds of each table's and view's columns. With `guards`, each WHERE has one
    of those conditions for each of its tables."""

    def __init__(self, seed: int, tables: dict[str, dict[str, str]], guards: list[str]) -> None:
        self.random, self.tables, self.guards = random.Random(seed), tables, guards
        self.aliases = 0

    def next(self) -> str:
        """Its columns pass through `coalesce`, since a bare one may be shown as it was written."""
        self.aliases = 0
        kinds = [self.pick(KINDS) for _ in range(self.random.randint(1, 3))]
        shown = ", ".join(f"coalesce(c{it}, c{it})" for it in range(len(kinds)))
        return f"SELECT {shown} FROM ({self.query(kinds, self.random.choice([0, 0, 1, 1, 2]))}) q"

    def pick(self, choices: list[str]) -> str:
        return self.random.choice(choices)

    def chance(self, share: float) -> bool:
        return self.random.random() < share

    def near(self, kind: str) -> str:
        return self.pick(NEAR.get(kind, [kind]))

    def lower(self, kind: str) -> str:
        return self.pick(LOWER.get(kind, [kind]))

    def literal(self, kind: str) -> str:
        time = self.random.choice(TIMES)
        return self.pick(
            {
                "int": ["0", "1", "2", "3"],
                "num": ["1", "1.5", "19.99", "0.3", "0.10", "0.123456789", "9007199254740993"],
                "real": ["1.5::float8", "0.25::float8", "1::float8"],
                "bool": ["true", "false"],
                "text": ["'a'::text", "'7'::text", "''::text"],
                "date": [f"date '{time.date()}'"],
                "ts": [f"timestamp '{time}'"],
                "tz": [f"timestamptz '{time + timedelta(hours=1)}+01'"],
                "span": ["interval '1 day'", "interval '2 hours'", "interval '1 month'"],
            }[kind]
        )

    def quoted(self, kind: str) -> str:
        time = self.random.choice(TIMES)
        texts = {
            "int": ["1"],
            "num": ["1.5", "19.99", "0.3"],
            "real": ["1.5"],
            "bool": ["t", "false", "1"],
            "text": ["a", "7"],
            "date": [f"{time.date()}"],
            "ts": [f"{time}", f"{time.date()}", f"{time.isoformat()}Z"],
            "tz": [f"{time}", f"{time}+02"],
        }
        return f"'{self.pick(texts[kind])}'"

    def column(self, scope: Scope, kind: str) -> str:
        columns = [name for name, of in scope if of == kind]
        return self.pick(columns) if columns else self.literal(kind)

    def where(self, scope: Scope, *conditions: str) -> str:
        tables = sorted({name.split(".")[0] for name, _ in scope if name.endswith(".id")})
        guards = [self.pick(self.guards).format(it) for it in tables if self.guards]
        every = [*conditions, *guards]
        self.random.shuffle(every)
        return " WHERE " + " AND ".join(every) if every else ""

    def value(self, scope: Scope, kind: str, depth: int) -> str:
        if kind == "bool" and depth > 0 and self.chance(0.6):
            return self.condition(scope, depth - 1)
        if depth <= 0 or self.chance(0.35):
            return self.column(scope, kind) if self.chance(0.9) else self.literal(kind)
        if depth > 1 and kind != "bool" and self.chance(0.15):
            return self.scalar_subquery(scope, kind)
        lower = self.lower(kind)
        choices = [
            f"{it}(<{kind}>, <{lower}>)" for it in ("coalesce", "nullif", "greatest", "least")
        ]
        choices.append(f"(CASE WHEN <bool> THEN <{kind}> ELSE <{lower}> END)")
        template = self.pick(choices if kind == "bool" or self.chance(0.3) else FORMULAS[kind])
        fillers: list[tuple[str, Callable[[str], str]]] = [
            ("<>", lambda it: self.value(scope, it, depth - 1)),
            ("[]", lambda it: self.column(scope, it)),
            ("{}", self.literal),
        ]
        for marks, filler in fillers:
            for of in dict.fromkeys([*KINDS, "span"]):
                while (hole := marks[0] + of + marks[1]) in template:
                    template = template.replace(hole, filler(of), 1)
        return template

    def scalar_subquery(self, scope: Scope, kind: str) -> str:
        """Some find several rows, and must then fail."""
        table, own, database = self.source(0)
        outer = [name[: -len("id")] for name, _ in scope if name.endswith(".id")]
        if outer and self.chance(0.6):
            other = self.pick(outer)
            links = [f"{own[0][0]} = {self.column(scope, 'int')}"]
            links += [f"{database} = {other}_db"] if self.chance(0.9) else []
            return f"(SELECT {self.column(own, kind)} FROM {table}{self.where(own, *links)})"
        where = self.where(own, self.condition(scope + own, 0))
        return f"(SELECT {self.pick(['max', 'min'])}({self.column(own, kind)}) FROM {table}{where})"

    def condition(self, scope: Scope, depth: int) -> str:
        kind = self.pick(KINDS)
        sign = self.pick(["=", "=", "<", "<=", ">", ">=", "<>", "IS DISTINCT FROM"])
        if depth > 0 and self.chance(0.25):
            left, right = (self.condition(scope, depth - 1) for _ in range(2))
            return f"({self.pick(['', 'NOT '])}({left} {self.pick(['AND', 'OR'])} {right}))"
        if depth > 0 and self.chance(0.25):
            table, own, _ = self.source(0)
            if self.chance(0.4):
                link = f"{self.column(own, kind)} {sign} {self.column(scope, self.near(kind))}"
                where = self.where(own, link, self.condition(own + scope, 0))
                return f"({self.pick(['', 'NOT '])}EXISTS (SELECT 1 FROM {table}{where}))"
            where = self.where(own, self.condition(own + (scope if self.chance(0.3) else []), 0))
            rows = f"SELECT {self.value(own, self.near(kind), 0)} FROM {table}{where}"
            test = self.pick(["IN", "NOT IN", "> ALL", "<= ANY"])
            return f"({self.value(scope, kind, 0)} {test} ({rows}))"
        left = self.value(scope, kind, depth)
        low, high = (self.value(scope, self.near(kind), 0) for _ in range(2))
        return self.pick(
            [
                f"({left} IS {self.pick(['', 'NOT '])}NULL)",
                f"({left} {self.pick(['', 'NOT '])}IN ({self.literal(self.near(kind))}, {low}))",
                f"({left} IN ({self.quoted(kind)}, {self.quoted(kind)}))",
                f"({left} = ANY(ARRAY[{self.literal(kind)}, {self.literal(kind)}]))",
                f"({left} BETWEEN {low} AND {high})",
                f"({self.column(scope, 'bool')}{self.pick(['', ' IS TRUE', ' IS NOT FALSE'])})",
                f"({left} {sign} {self.quoted(kind)})",
                f"({left} {sign} {self.literal(self.near(kind))})",
                f"({left} {sign} {self.literal(self.near(kind))})",
                f"({left} {sign} {self.value(scope, self.near(kind), depth - 1)})",
                f"({left} {sign} {low})",
            ]
        )

    def source(self, depth: int) -> tuple[str, Scope, str | None]:
        """What follows a FROM, its columns, and its `_db` if it has one."""
        self.aliases += 1
        alias = f"x{self.aliases}"
        if depth <= 0 or self.chance(0.4):
            table = self.pick(list(self.tables))
            scope = [(f"{alias}.{name}", kind) for name, kind in self.tables[table].items()]
            return f"{table} {alias}", scope, f"{alias}._db"
        if self.chance(0.4):
            kinds = [self.pick(KINDS) for _ in range(self.random.randint(2, 4))]
            scope = [(f"{alias}.c{place}", kind) for place, kind in enumerate(kinds)]
            return f"({self.query(kinds, depth - 1)}) {alias}", scope, None
        (left, ours, database), (right, theirs, other) = self.source(depth - 1), self.source(0)
        kind = self.pick(KINDS)
        on = [f"{self.column(ours, kind)} = {self.column(theirs, self.near(kind))}"]
        on += [f"{database} = {other}"] if database and self.chance(0.7) else []
        on += [self.condition(ours + theirs, 0)] if self.chance(0.3) else []
        join = self.pick(["", "", "LEFT ", "LEFT ", "RIGHT ", "FULL "])
        return f"{left} {join}JOIN {right} ON {' AND '.join(on)}", ours + theirs, database

    def total(self, scope: Scope, kind: str) -> str:
        among = f" FILTER (WHERE {self.condition(scope, 0)})" if self.chance(0.2) else ""
        value, distinct = self.value(scope, kind, 1), self.pick(["", "", "DISTINCT "])
        if kind == "int" and self.chance(0.7):
            return f"count({distinct}{self.value(scope, self.pick(KINDS), 1)}){among}"
        if kind == "num" and self.chance(0.6):
            return self.pick([f"sum({distinct}{value}){among}", f"round(avg({value}){among}, 5)"])
        if kind != "bool" and self.chance(0.1):
            return f"percentile_disc(0.5) WITHIN GROUP (ORDER BY {self.column(scope, kind)})"
        name = self.pick(["bool_and", "bool_or"] if kind == "bool" else ["min", "max"])
        return f"{name}({value}){among}"

    def window(self, scope: Scope, kind: str) -> str:
        name = {"num": "sum", "bool": "bool_or"}.get(kind, "max")
        call = "rank()" if kind == "int" else f"{name}({self.column(scope, kind)})"
        part, order = (self.column(scope, self.pick(KINDS)) for _ in range(2))
        return f"{call} OVER (PARTITION BY {part} ORDER BY {order}{self.pick(['', ' DESC'])})"

    def query(self, kinds: list[str], depth: int) -> str:
        if depth > 0 and self.chance(0.15):
            operator = self.pick(["UNION", "UNION ALL", "EXCEPT", "INTERSECT"])
            right = self.query([self.lower(it) for it in kinds], depth - 1)
            return f"({self.query(kinds, depth - 1)}) {operator} ({right})"
        source, scope, _ = self.source(depth)
        count = self.random.choice([0, 1, 1, 2])
        conditions = [self.condition(scope, self.random.randrange(3)) for _ in range(count)]
        items = [self.value(scope, kind, self.random.randrange(3)) for kind in kinds]
        tail = self.where(scope, *conditions)
        if self.chance(0.4):
            keys = self.random.randrange(min(len(kinds), 3))
            items[keys:] = [self.total(scope, kind) for kind in kinds[keys:]]
            tail += f" GROUP BY {', '.join(str(it + 1) for it in range(keys))}" if keys else ""
            if self.chance(0.25):
                kind = self.pick(KINDS)
                bound = self.pick([self.literal(kind), self.quoted(kind)])
                tail += f" HAVING {self.total(scope, kind)} {self.pick(['<', '>'])} {bound}"
        elif self.chance(0.25):
            items[-1] = self.window(scope, kinds[-1])
        if self.chance(0.2):
            order = [
                f"{it + 1}{self.pick(['', ' DESC', ' NULLS FIRST'])}" for it in range(len(kinds))
            ]
            tail += f" ORDER BY {', '.join(order)} LIMIT {self.random.randint(1, 6)}"
        columns = ", ".join(f"{item} AS c{place}" for place, item in enumerate(items))
        return f"SELECT {'DISTINCT ' if self.chance(0.15) else ''}{columns} FROM {source}{tail}"
