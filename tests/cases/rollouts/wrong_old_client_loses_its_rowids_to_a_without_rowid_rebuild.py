"""A rebuild that makes a table WITHOUT ROWID is accepted, and breaks live clients that use its rowids.

Publishing refuses a change that a live version can't survive (V8), and old versions work until they are
retired (V1). docs/schema-changes.md names this change neither among the refusals nor among the things
that older clients notice. Afterwards their queries of `rowid` fail, and an insert succeeds but leaves
`last_insert_rowid()` at the id of an earlier insert into another table.

The cause is in crates/schema/src/publish/survival.rs. `changed_key` refuses a change of the INTEGER
PRIMARY KEY, but not the loss of a plain rowid.
"""

from harness import Failure, cluster, finish
from releases_kit import Stream
from rollouts_kit import IS_CONTROL, Shop
from schemas_kit import rebuild

SCHEMA = "CREATE TABLE tags(name TEXT PRIMARY KEY); CREATE TABLE jobs(id INTEGER PRIMARY KEY);"

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme")
    definition = "(name TEXT NOT NULL PRIMARY KEY)" + ("" if IS_CONTROL else " WITHOUT ROWID")
    shop.publish_or_pass(rebuild("tags", definition, "name"))
    assert shop.upgrades("acme")

    old_client = Stream(c, "acme/schema/1")
    old_client.run("INSERT INTO jobs VALUES (700)")
    old_client.run("INSERT INTO tags VALUES ('urgent')")
    given = old_client.run("SELECT last_insert_rowid()")
    try:
        listed: object = old_client.run("SELECT rowid FROM tags")
    except Failure as failure:
        listed = str(failure)
    finish(
        given == listed == [[1]], f"the first tag's id is given as {given}, and read as {listed}"
    )
