"""Writes Django's functions on dates and times in plain SQL, since the server can't call Python.

Django stores a time as text such as `2027-01-05 14:03:00.123456`. SQLite would round that to
milliseconds, so its functions get only the whole seconds, and the rest is kept apart.
"""

import datetime
import functools
import re
import zoneinfo
from collections.abc import Callable, Iterable
from typing import NamedTuple

from django.db import NotSupportedError
from django.db.backends.utils import split_tzname_delta


class Sql(NamedTuple):
    """In Django's form, where `%s` is a parameter and `%%` a percent sign."""

    text: str
    params: tuple[object, ...]


_EXTRACTS = {
    "year": "CAST(strftime('%Y', {0}) AS INTEGER)",
    "iso_year": "CAST(strftime('%Y', {0}, '-3 days', 'weekday 4') AS INTEGER)",
    "quarter": "((strftime('%m', {0}) + 2) / 3)",
    "month": "CAST(strftime('%m', {0}) AS INTEGER)",
    "week": "((strftime('%j', {0}, '-3 days', 'weekday 4') + 6) / 7)",
    "day": "CAST(strftime('%d', {0}) AS INTEGER)",
    "week_day": "(strftime('%w', {0}) + 1)",
    "iso_week_day": "((strftime('%w', {0}) + 6) % 7 + 1)",
    "hour": "CAST(strftime('%H', {0}) AS INTEGER)",
    "minute": "CAST(strftime('%M', {0}) AS INTEGER)",
    "second": "CAST(strftime('%S', {0}) AS INTEGER)",
}
_DAYS = {
    "year": "date({0}, 'start of year')",
    "quarter": "date({0}, 'start of month', -((strftime('%m', {0}) - 1) % 3) || ' months')",
    "month": "date({0}, 'start of month')",
    "week": "date({0}, '-6 days', 'weekday 1')",
    "day": "date({0})",
}
_CLOCKS = {"hour": "%H:00:00", "minute": "%H:%M:00", "second": "%H:%M:%S"}
_DAY_MICROS = 86_400_000_000
# Beyond these, a subquery names each operand once. It can't hold a window, or be part of an index.
_MOST_CHARACTERS, _MOST_PARAMETERS = 1 << 20, 5000
# No zone changes its offset before the first year, and after the second all follow a yearly rule.
_FIRST_YEAR, _RULED_YEAR = 1840, 2090


def fill(template: str, *operands: Sql) -> Sql:
    """Puts the operands in for `{0}` and `{1}`, however often each occurs."""
    parts = re.split(r"\{(\d)\}", template.replace("%", "%%"))
    texts, places = parts[::2], [int(place) for place in parts[1::2]]
    repeated = [operands[n] for n in places]
    is_large = sum(len(it.text) for it in repeated) > _MOST_CHARACTERS
    has_many = sum(len(it.params) for it in repeated) > _MOST_PARAMETERS
    if (is_large or has_many) and len(places) > len(operands):
        if any(re.search(r"\bOVER\b", it.text, re.IGNORECASE) for it in operands):
            raise NotSupportedError(
                "this nests too many operations on times around a window: annotate the window's "
                "value, and do the rest in Python"
            )
        names = [f"operand{n}" for n in range(len(operands))]
        columns = ", ".join(f"{{{n}}} AS {name}" for n, name in enumerate(names))
        return fill(f"(SELECT {template.format(*names)} FROM (SELECT {columns}))", *operands)
    filled = (f"{operands[n].text}{text}" for n, text in zip(places, texts[1:], strict=True))
    return Sql(texts[0] + "".join(filled), tuple(p for n in places for p in operands[n].params))


def whole_seconds(time: Sql) -> Sql:
    return fill("substr({0}, 1, 19)", time)


def in_zone(time: Sql, stored_in: str, zone: str) -> Sql:
    """The whole seconds of a time, as a clock in that zone shows them."""
    if zone == stored_in:
        return whole_seconds(time)
    name, sign, offset = split_tzname_delta(zone)
    if offset:
        hours, minutes = map(int, offset.split(":"))
        time = fill(f"datetime({{0}}, '{sign}{60 * hours + minutes} minutes')", whole_seconds(time))
    if (name or stored_in) != stored_in:
        for shift in (_shift(stored_in, to_utc=True), _shift(name, to_utc=False)):
            if shift != "0":
                time = fill(f"datetime(substr({{0}}, 1, 19), ({shift}) || ' seconds')", time)
    return whole_seconds(time)


def extract(part: str, time: Sql) -> Sql:
    return fill(_known(_EXTRACTS, part), time)


def trunc_to_date(part: str, time: Sql) -> Sql:
    return fill(_known(_DAYS, part), time)


def trunc_to_time(part: str, time: Sql) -> Sql:
    return fill(f"strftime('{_known(_CLOCKS, part)}', {{0}})", time)


def trunc(part: str, time: Sql) -> Sql:
    if part in _CLOCKS:
        return fill(f"strftime('%Y-%m-%d {_CLOCKS[part]}', {{0}})", time)
    return fill(f"({_known(_DAYS, part)} || ' 00:00:00')", time)


def time_of_day(local: Sql, stored: Sql) -> Sql:
    return fill(f"(time({{0}}) || {_fraction_text(_fraction('{1}', 19))})", local, stored)


def difference(later: Sql, earlier: Sql, *, are_times_of_day: bool) -> Sql:
    """In microseconds, which is how Django stores a duration."""
    length = 8 if are_times_of_day else 19
    return fill(f"({_micros('{0}', length)} - {_micros('{1}', length)})", later, earlier)


def moved(time: Sql, sign: str, duration: Sql) -> Sql:
    """A date stays a date, and moves by the duration's whole days, as in Python."""
    days = f"({{1}} - {_remainder('{1}', _DAY_MICROS)}) / {_DAY_MICROS}"
    micros = f"({_micros('{0}', 19)} {sign} {{1}})"
    fraction = _remainder(micros, 1_000_000)
    return fill(
        f"(CASE length({{0}}) WHEN 10 THEN date({{0}}, (0 {sign} {days}) || ' days') "
        f"ELSE datetime(({micros} - {fraction}) / 1000000, 'unixepoch') "
        f"|| {_fraction_text(fraction)} END)",
        time,
        fill("CAST({0} AS INTEGER)", duration),
    )


def moved_in_day(time: Sql, sign: str, duration: Sql) -> Sql:
    """The same for a time of day, which wraps round at midnight."""
    return fill("substr({0}, 12)", moved(fill("('2000-01-01 ' || {0})", time), sign, duration))


def _known(templates: dict[str, str], part: str) -> str:
    if part not in templates:
        raise ValueError(f"Unsupported lookup type: {part!r}")
    return templates[part]


def _fraction(time: str, length: int) -> str:
    return f"CAST(substr(substr({time}, {length + 2}) || '000000', 1, 6) AS INTEGER)"


def _fraction_text(micros: str) -> str:
    return f"replace(printf('.%06d', {micros}), '.000000', '')"


def _micros(time: str, length: int) -> str:
    return f"(unixepoch(substr({time}, 1, {length})) * 1000000 + {_fraction(time, length)})"


def _remainder(number: str, divisor: int) -> str:
    """It is never negative."""
    return f"(({number} % {divisor} + {divisor}) % {divisor})"


@functools.cache
def _shift(name: str, *, to_utc: bool) -> str:
    """A template for the seconds that take the time `{0}` from UTC to a zone, or back."""
    zone = zoneinfo.ZoneInfo(name)

    def seconds(time: datetime.datetime) -> int:
        known = time.replace(tzinfo=zone if to_utc else datetime.UTC)
        offset = (known if to_utc else known.astimezone(zone)).utcoffset() or datetime.timedelta()
        return int(offset.total_seconds()) * (-1 if to_utc else 1)

    def search(time: str, first_year: int, end_year: int) -> str:
        return _search(time, list(_changes(seconds, first_year, end_year)))

    recorded, later = search("{0}", _FIRST_YEAR, _RULED_YEAR), range(_RULED_YEAR, _RULED_YEAR + 28)
    if search("", later[0], later[-1]).lstrip("-").isdigit():
        return recorded
    # A later year changes its clocks like any other whose March begins on the same weekday.
    alike = {datetime.date(year, 3, 1).isoweekday() % 7: year for year in later}
    branches = (
        f"WHEN '{weekday}' THEN {search(f'{year} || substr({{0}}, 5)', year, year + 1)}"
        for weekday, year in alike.items()
    )
    ruled = f"CASE strftime('%w', substr({{0}}, 1, 4) || '-03-01') {' '.join(branches)} END"
    return f"iif({{0}} < '{_RULED_YEAR}-01-01', {recorded}, {ruled})"


def _changes(
    seconds: Callable[[datetime.datetime], int], first_year: int, end_year: int
) -> Iterable[tuple[datetime.datetime, int]]:
    """Each time from which there is another shift, and that shift."""
    time, step = datetime.datetime(first_year, 1, 1), datetime.timedelta(days=2)
    shift = seconds(time)
    yield time, shift
    while time.year < end_year:
        before, time = time, time + step
        if seconds(time) == shift:
            continue
        while (gap := int((time - before).total_seconds())) > 1:
            middle = before + datetime.timedelta(seconds=gap // 2)
            before, time = (middle, time) if seconds(middle) == shift else (before, middle)
        shift = seconds(time)
        yield time, shift


def _search(time: str, changes: list[tuple[datetime.datetime, int]]) -> str:
    if len(changes) == 1:
        return str(changes[0][1])
    half = len(changes) // 2
    before, after = _search(time, changes[:half]), _search(time, changes[half:])
    return f"iif({time} < '{changes[half][0]}', {before}, {after})"
