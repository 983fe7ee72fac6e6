"""What a connection remembers between transactions: its pragmas and SQLite's counters.

The server keeps both in the baton. If that is lost, the pragmas are sent again. The counters can't
be, so a statement that reads one raises until a write has set it anew.
"""

from .errors import error_of
from .sql import changes_rows, functions_in, switch_in
from .values import Json

# Those that last as long as a session, with their defaults.
_SWITCHES = {
    "automatic_index": True,
    "case_sensitive_like": False,
    "foreign_keys": True,
    "legacy_alter_table": False,
    "query_only": False,
    "read_uncommitted": False,
    "recursive_triggers": False,
    "reverse_unordered_selects": False,
}
_COUNTERS = {"last_insert_rowid", "changes", "total_changes"}


def reads_counters(sql: str) -> bool:
    return bool(_COUNTERS & functions_in(sql))


class Memory:
    def __init__(self) -> None:
        self.baton: str | None = None
        """The newest one that names no open transaction."""
        self.switches = dict(_SWITCHES)
        self._unknown_counters: set[str] = set()
        self.defers_keys = False

    def forget_baton(self) -> None:
        self.baton = None
        self._unknown_counters = set(_COUNTERS)

    def check(self, sql: str) -> None:
        if self._unknown_counters and (names := self._unknown_counters & functions_in(sql)):
            raise error_of(
                "CONFLICT",
                f"this connection doesn't know {min(names)}(), as a reply was lost or its database "
                "was made again: use RETURNING, or a cursor's lastrowid or rowcount",
            )

    def prelude(self, *, has_baton: bool) -> list[Json]:
        """What must precede the statements of a request that continues no transaction."""
        due = {} if has_baton else {k: on for k, on in self.switches.items() if on != _SWITCHES[k]}
        # SQLite keeps this one until a transaction ends, and the server until its request does.
        due |= {"defer_foreign_keys": True} if self.defers_keys else {}
        return [{"sql": f"PRAGMA {name} = {int(on)}"} for name, on in due.items()]

    def note(self, sql: str, result: Json, *, is_pragma: bool, in_transaction: bool) -> None:
        """Takes in a statement that has succeeded."""
        if not is_pragma:
            self.defers_keys = False
            self._note_counters(sql, result)
            return
        match switch_in(sql):
            case "defer_foreign_keys", on:
                self.defers_keys = on and not in_transaction
            case "foreign_keys", _ if in_transaction:
                pass  # SQLite ignores it there.
            case name, on if name in _SWITCHES:
                self.switches[name] = on

    def _note_counters(self, sql: str, result: Json) -> None:
        if not self._unknown_counters:
            return
        if result["affected_row_count"] or changes_rows(sql):
            self._unknown_counters.discard("changes")
        # A new session's is 0 until it has inserted a row. An upsert may only update one.
        if result["affected_row_count"] and result["last_insert_rowid"] not in (None, "0"):
            self._unknown_counters.discard("last_insert_rowid")
