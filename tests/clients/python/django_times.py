"""Compares queries on dates with Django's own backend. It takes a URL and the database's zone."""

import os
import random
import sys
from datetime import UTC, date, datetime, time, timedelta, timezone
from zoneinfo import ZoneInfo

import django
from django.conf import settings
from django.core.management.color import no_style
from django.db import connections, models
from django.db.models import F, Max, functions
from django.utils.timezone import override

ours = {"ENGINE": "tidewater.django", "NAME": sys.argv[1], "PASSWORD": os.environ["TOKEN"]}
stock = {"ENGINE": "django.db.backends.sqlite3", "NAME": ":memory:"}
stored = {"TIME_ZONE": sys.argv[2]}
settings.configure(DATABASES={"default": ours | stored, "stock": stock | stored})
django.setup()


class Job(models.Model):  # type: ignore[misc]
    at, day, clock = models.DateTimeField(null=True), models.DateField(), models.TimeField()
    lasts, parent = models.DurationField(), models.ForeignKey("self", models.CASCADE, null=True)

    class Meta:
        app_label = "field"


class Visit(models.Model):  # type: ignore[misc]
    job = models.ForeignKey(Job, models.CASCADE)

    class Meta:
        app_label = "field"


dice = random.Random(1)
TIMES = [datetime(year, 12, 31, 23, 59, 59, 999999) for year in (1800, 1969, 2020, 2026, 9000)]
TIMES += [datetime(year, 1, day) for year in range(2020, 2028) for day in (1, 3, 4)]
# Clocks change on these days, in New York or in Sydney.
for day in [date(2027, 3, 14), date(2027, 11, 7), date(2027, 4, 3), date(2300, 3, 11)]:
    hours = [datetime.combine(day, time(hour)) for hour in (6, 7, 16)]
    TIMES += [hour - timedelta(microseconds=before) for hour in hours for before in (0, 1)]
TIMES += [datetime(1900, 1, 1) + timedelta(days=dice.uniform(0, 150_000)) for _ in range(40)]
LENGTHS = [timedelta(microseconds=dice.randrange(-(10**12), 10**12)) for _ in TIMES]
for alias in connections:
    with connections[alias].schema_editor() as editor:
        editor.create_model(Job)
        editor.create_model(Visit)
    jobs = [
        Job(at=at.replace(tzinfo=UTC), day=at.date(), clock=at.time(), lasts=lasts)
        for at, lasts in zip(TIMES, LENGTHS, strict=True)
    ]
    Job.objects.using(alias).bulk_create(
        [*jobs, Job(day=date.min.replace(2000), clock=time(), lasts=timedelta())]
    )

DAYS = ["year", "quarter", "month", "week", "day"]
CLOCKS = ["hour", "minute", "second"]
PARTS = [*DAYS, "iso_year", "week_day", "iso_week_day"]
BEFORE = models.Window(functions.Lag("at"), order_by="id")
ZONED = [
    *(functions.Extract("at", part) for part in PARTS + CLOCKS),
    *(functions.Trunc("at", part) for part in DAYS + CLOCKS),
    *(functions.Trunc("at", part, models.DateField()) for part in DAYS),
    *(functions.Trunc("at", part, models.TimeField()) for part in CLOCKS),
    functions.TruncDate("at"),
    functions.TruncTime("at"),
    functions.ExtractHour(functions.TruncQuarter("at")),
    functions.TruncDate(F("at") + timedelta(hours=5)),
]
# Two conversions of zones around a window are refused.
if sys.argv[2] == "UTC":
    ZONED += [
        functions.TruncDate("at") - functions.TruncDate(BEFORE),
        functions.ExtractMonth(BEFORE),
        F("at") - (BEFORE + timedelta(days=1)),
    ]
PLAIN = [
    *(functions.Extract("day", part) for part in PARTS),
    *(functions.Extract("clock", part) for part in CLOCKS),
    *(functions.Trunc("day", part) for part in DAYS),
    *(functions.Trunc("clock", part) for part in CLOCKS),
    *(F("at") + F("lasts"), F("lasts") + F("at"), F("at") - timedelta(days=1, microseconds=1)),
    F("at") + F("lasts") - timedelta(hours=1),
    models.ExpressionWrapper(F("lasts") * 3, models.DurationField()),
    models.ExpressionWrapper(F("lasts") / 4, models.DurationField()),
    models.ExpressionWrapper(F("day") + F("lasts"), models.DateField()),
    models.ExpressionWrapper(F("day") - F("lasts"), models.DateField()),
    F("at") - models.Value(datetime(2000, 1, 1, microsecond=7, tzinfo=UTC)),
    F("day") - models.Value(date(2000, 1, 1)),
    F("clock") - models.Value(time(12, microsecond=5)),
]


def compare(expression: object, *, is_total: bool = False) -> None:
    def ask(alias: str) -> list[object]:
        jobs = Job.objects.using(alias).order_by("id")
        if is_total:
            return [jobs.aggregate(it=expression)]
        return list(jobs.annotate(it=expression).values_list("at", "it"))

    differing = [
        pair for pair in zip(ask("default"), ask("stock"), strict=True) if pair[0] != pair[1]
    ]
    assert not differing, f"{expression}: {differing[:3]}"


for expression in PLAIN:
    compare(expression)
names = ["UTC", "America/New_York", "Australia/Sydney", "Asia/Kathmandu"]
for zone in [*map(ZoneInfo, names), timezone(timedelta(hours=-3, minutes=-30))]:
    with override(zone):
        for expression in ZONED:
            compare(expression)
        for expression in [Max("at") - timedelta(days=1), functions.TruncQuarter(Max("at"))]:
            compare(expression, is_total=True)

shuffled = [list(Job.objects.order_by("?").values_list("id", flat=True)) for _ in range(2)]
assert shuffled[0] != shuffled[1] and sorted(shuffled[0]) == sorted(shuffled[1])
flush = connections["default"].ops.sql_flush(no_style(), ["field_job"], allow_cascade=True)
assert sorted(flush) == ['DELETE FROM "field_job";', 'DELETE FROM "field_visit";'], flush
