"""Reads the lake's objects so that a search of their bytes also sees into the early spares."""

from pathlib import Path

INVERSE = bytes(range(255, -1, -1))


def plain(key: str, body: bytes) -> bytes:
    """An early spare has every bit inverted. `key` may also be its file's name in the embedded store."""
    return body.translate(INVERSE) if key.startswith(("spares/", "spares%2F")) else body


def read_plain(file: Path) -> bytes:
    return plain(file.name, file.read_bytes())
