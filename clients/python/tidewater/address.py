"""Reads a database's URL, and refuses one that could lead to another database than it names."""

import re
import sqlite3
import urllib.parse

_NAME = re.compile(r"(?!v[23]\Z)[a-z0-9_-]{1,128}")


class Address:
    def __init__(self, url: str) -> None:
        parts = urllib.parse.urlsplit(url)
        # `urlsplit` drops tabs and line breaks wherever they are.
        is_odd = re.search("[?#\t\r\n]", url.strip())
        if parts.scheme not in ("http", "https") or not parts.hostname or is_odd:
            raise sqlite3.InterfaceError("the URL must look like https://HOST/db/NAME/")
        self.name = _checked_name(parts.path)
        """Nothing if a proxy hides it."""
        self.is_secure, self.netloc = parts.scheme == "https", parts.netloc
        self.path = urllib.parse.quote(parts.path.rstrip("/"), safe="/%:+")


def _checked_name(path: str) -> str | None:
    # A proxy may decode the path, and then resolve the dots in it.
    segments = [urllib.parse.unquote(segment) for segment in path.split("/")]
    names = segments[segments.index("db") + 1 :][:1] if "db" in segments else []
    odd = [it for it in segments if it in (".", "..") or re.search(r"[/\\%]", it)]
    if odd := [name for name in names if not _NAME.fullmatch(name)] or odd:
        raise sqlite3.InterfaceError(
            f"{odd[0]!r} is not valid in a database's URL: a name has 1 to 128 of a-z, 0-9, - and _"
        )
    return names[0] if names else None
