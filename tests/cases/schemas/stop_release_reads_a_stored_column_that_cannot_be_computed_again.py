"""Adding a stored column that reads another fails, if that one's formula needs JSON that is text by now."""

from harness import cluster, finish
from schemas_kit import Workspace

KEYED = "json_object(json_object('b', body) ->> '$.b.k', 1)"
# The formula that is kept, the one that is added, and its value.
STORIES = {
    "length": (KEYED, "length(keyed)", 7),
    "nested": (KEYED, "json_array(keyed)", '[{"n":1}]'),
    "extracted": (f"json_extract({KEYED}, '$')", "length(keyed)", 7),
}

with cluster() as c:
    wrong = []
    for name, (kept, added, value) in STORIES.items():
        w = Workspace(c, f"CREATE TABLE events(body, keyed AS ({kept}) STORED)", name)
        w.write("""INSERT INTO events VALUES (json('{"k":"n"}'))""")
        w.publish(f"ALTER TABLE events ADD more AS ({added}) STORED")
        if (got := w.attempt("SELECT keyed, more FROM events", 2)) != [['{"n":1}', value]]:
            wrong.append(f"{name}: {got}")
    finish(not wrong, " ".join(wrong))
