"""`--only-deleted` brings back no document of an FTS4 table with `languageid`, or an FTS5 one with `locale`."""

# C5. Of full-text tables, only contentless ones may be left out. These keep their own text.

from harness import finish
from schemas_kit import workspace

TABLES = {
    "four": ("fts4(note, body, languageid=lang)", "note, body, lang", "7, 'boiler', 3", "lang"),
    "five": (
        "fts5(note UNINDEXED, body, size, locale=1)",
        "note, body, size",
        "7, fts5_locale('de', 'boiler'), 8",
        "fts5_get_locale(five, 1), fts5_get_locale(five, 2)",
    ),
}

with workspace() as w:

    def read() -> list[object]:
        wheres = {"four": "AND lang = 3", "five": ""}
        found = "SELECT rowid, *, {1} FROM {0} WHERE {0} MATCH 'boiler' {2}"
        return [w.rows(found.format(it, TABLES[it][3], wheres[it])) for it in TABLES]

    for name, (kind, columns, values, _) in TABLES.items():
        w.write(f"CREATE VIRTUAL TABLE {name} USING {kind}")
        w.write(*[f"INSERT INTO {name}({columns}) VALUES ({values})"] * 3)
    expected, then = read(), w.moment()
    w.write(*(f"DELETE FROM {name} WHERE rowid < 3" for name in TABLES))
    w.restore(then, only_deleted=True)
    got = read()
    finish(all(expected) and got == expected, f"expected {expected}, got {got}")
