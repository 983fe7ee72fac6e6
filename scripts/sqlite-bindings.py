#!/usr/bin/env python3
"""Fills in the sizes, offsets and constants in crates/sqlite/src/sys/bindings.rs.

Run it when the build fails an assertion about that file: after an update of SQLite, a patch that
adds a field, or a new entry, whose number you can leave at 0.
"""

import argparse
import re
import subprocess
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path

CRATE = Path(__file__).resolve().parent.parent / "crates/sqlite"
BINDINGS = CRATE / "src/sys/bindings.rs"
ENTRY = re.compile(
    r'^    \w+ = "(?P<structure>[^"]+)"(?: @ (?P<size>[\d |]*\d))?'
    r'|"(?P<field>[^"\n]+)" @ (?P<offset>[\d |]*\d)'
    r"|\b(?P<constant>[A-Z]\w+) = (?P<value>-?\d+)",
    re.MULTILINE,
)


def numbers(text: str) -> Iterator[tuple[tuple[int, int], str]]:
    """Yields where each number stands in the text, and the C expression that gives it."""
    structure = None
    for entry in ENTRY.finditer(text):
        structure = entry["structure"] or structure
        if entry["size"]:
            yield entry.span("size"), f"sizeof({structure})"
        elif entry["field"]:
            yield entry.span("offset"), f"offsetof({structure}, {entry['field']})"
        elif entry["constant"]:
            yield entry.span("value"), entry["constant"]


def evaluate(patched: Path, expressions: Iterable[str], *more_options: str) -> list[str]:
    options = re.findall(r'^ +"(.+)",$', (CRATE / "options.rs").read_text(), re.MULTILINE)
    flags = [f"-D{it}" for it in [*options, "SQLITE_ENABLE_HIDDEN_COLUMNS", *more_options]]
    # The compiler writes each value into its assembly, so nothing has to be linked or run.
    lines = "".join(f'__asm__("#number %c0" :: "i"((int)({it})));\n' for it in expressions)
    with tempfile.TemporaryDirectory() as folder:
        source = Path(folder) / "numbers.c"
        source.write_text(f'#include "{patched.resolve()}"\nvoid numbers(void){{\n{lines}}}\n')
        command = ["cc", "-w", "-S", "-o-", f"-I{CRATE / 'c'}", *flags, str(source)]
        return re.findall(r"#number (-?\d+)", subprocess.check_output(command, text=True))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patched", type=Path, help="the patched.c that the failed build wrote")
    patched = parser.parse_args().patched
    text = BINDINGS.read_text()
    spans, expressions = zip(*numbers(text), strict=True)
    plain, debug = evaluate(patched, expressions), evaluate(patched, expressions, "SQLITE_DEBUG")
    for (start, end), one, other in reversed(list(zip(spans, plain, debug, strict=True))):
        text = text[:start] + (one if one == other else f"{one} | {other}") + text[end:]
    BINDINGS.write_text(text)


if __name__ == "__main__":
    main()
