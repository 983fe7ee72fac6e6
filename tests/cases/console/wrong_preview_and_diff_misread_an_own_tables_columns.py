"""A preview hides the values of a renamed or added column, and a diff across the restore invents changes."""

from harness import finish
from schemas_kit import workspace

with workspace() as w:

    def says(*words: str) -> str:
        done = w.c.cli("db", words[0], "acme", *words[1:])
        return " ".join((done.stdout + done.stderr).split())

    w.write(
        "CREATE TABLE people(id INTEGER PRIMARY KEY, phone TEXT CHECK (phone <> ''))",
        "INSERT INTO people VALUES (1, 'one'), (2, 'two'), (3, 'three')",
    )
    then = w.moment()
    w.write(
        "DELETE FROM people WHERE id = 1",
        "ALTER TABLE people RENAME phone TO mobile",
        "ALTER TABLE people ADD note",
        "UPDATE people SET mobile = 'new', note = 'owes' WHERE id = 2",
    )
    later = w.moment()
    preview = says("restore", then, "--preview", "--limit", "9")
    w.restore_or_fail(then)
    diff, undo = says("diff", later), says("restore", later, "--preview", "--limit", "9")
    counts = "1 row inserted, 1 row updated"
    expected = [
        (preview, [counts, "phone 'new' 'two'", "note (dropped) 'owes' NULL"]),
        (
            preview,
            ["drops people.note, with its values", "renames people.mobile to phone"],
        ),
        (diff, [counts, "people.mobile was renamed to phone", "phone 'new' 'two'"]),
        (
            undo,
            [
                "1 row updated, 1 row deleted",
                "mobile 'two' 'new'",
                "brings back the column people.note",
            ],
        ),
    ]
    wrong = [
        f"{part!r} in {said!r}" for said, parts in expected for part in parts if part not in said
    ]
    wrong += [diff] * ("another definition" in diff)
    history = w.c.manage("GET", "history/acme/row?table=people&key=[3]&to=now")["changes"]
    wrong += [str(history)] * (len(history) != 1)
    finish(not wrong, f"expected {wrong}")
