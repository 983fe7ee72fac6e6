"""After a key goes from TEXT to INTEGER, an old client's REPLACE of '7' deletes the row '007'."""

from harness import finish
from schemas_kit import workspace

with workspace("CREATE TABLE parts(code TEXT, name TEXT, UNIQUE (code));") as w:
    w.write("INSERT INTO parts VALUES ('007', 'bolt')")
    w.publish("ALTER TABLE parts ALTER COLUMN code TO code INTEGER;")
    reply = w.attempt("REPLACE INTO parts VALUES ('7', 'nut')", 1)
    got = w.rows("SELECT name FROM parts WHERE code = '007'", 1)
    finish(got == [["bolt"]], f"expected the bolt to stay, got {got} after {reply}")
