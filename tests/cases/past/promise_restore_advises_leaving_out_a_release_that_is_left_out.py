"""A restore with `--without-release 2` is refused with no cause, and advises `--without-release 2`."""

# The new column's type makes two of the old values equal.

from harness import Failure, finish
from schemas_kit import rebuild, workspace

with workspace("CREATE TABLE parts(name, code TEXT);") as w:
    w.write("INSERT INTO parts VALUES (1, '007'), (2, '7')")
    then = w.moment()
    w.publish(rebuild("parts", "(id INTEGER PRIMARY KEY, name, code INT)", "name"))
    try:
        w.restore(then, without_releases=[2])
        finish(False, "it made two codes equal without asking")
    except Failure as failure:
        if "rows of parts" not in failure.message or "--without" in failure.message:
            finish(False, f"expected the cause and advice that helps, got {failure}")
    w.restore_or_fail(then, without_releases=[2], with_releases=[2])
    got = w.rows("SELECT code FROM parts")
    finish(got == [[7], [7]], f"expected both codes, converted, got {got}")
