"""A home's check takes a sound FTS4 index for damaged, and makes every search of it fail."""

# C2, C1, G1, T5. The check counts words by asking fts4aux for `languageid = tree`, where a tree is
# language * (1 + prefixes) (schema/src/upgrade/lost_words.rs:99). fts4aux reads that as 32 bits, so
# it finds no words for a large language, such as a hash of a locale or a tenant. The home then plants
# a broken segment in each tree. The index has no content, so nothing can rebuild it, and a restore
# to before brings on the check again. In the control the language is small.

import sys

from harness import Failure, cluster, finish, now

LANGUAGE = 15 if "--control" in sys.argv else 1_500_000_000
SEARCH = f"SELECT docid FROM notes WHERE notes MATCH 'pump' AND lang = {LANGUAGE}"

with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE jobs(title)")
    c.rows(
        "acme", "CREATE VIRTUAL TABLE notes USING fts4(a, content='', prefix=2, languageid=lang)"
    )
    c.rows("acme", f"INSERT INTO notes(docid, a, lang) VALUES (1, 'Fix pump', {LANGUAGE})")
    assert c.rows("acme", SEARCH) == [[1]]
    before, got = now(), []
    c.rows("acme", "INSERT INTO jobs VALUES ('A mistake')")
    for _ in range(2):
        assert c.cli("db", "restore", "acme", before).returncode == 0
        try:
            got.append(c.rows("acme", SEARCH))
        except Failure as failure:
            got.append(str(failure))
    finish(got == [[[1]]] * 2, f"expected the note after each restore, got {got}")
