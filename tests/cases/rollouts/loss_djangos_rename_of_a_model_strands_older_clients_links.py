"""When Django renames a model, older clients' later writes to its many-to-many table never reach the new version.

Django renames that table by making another, copying every row and dropping the old one. Publishing takes it
for an unrelated new table, and the dry run lists no risk. The two versions then share their jobs but not the
jobs' tags, and what older clients wrote is gone once their version is retired.

Promise: docs/schema-changes.md: "For Django, save what `sqlmigrate` prints", "old and new clients can write
at the same time", and "create, copy, drop and rename" counts as "the changes that it amounts to". A copy that
takes the original's name is refused because "older clients would go on writing to the original". The row
"Drop a column or table" describes what happens here, but nothing tells Django's users that a rename is a drop.

Cause: crates/schema/src/publish/rebuilds.rs and successors.rs pair a copy with its original only if it ends with
that one's name.

With --control the table is renamed by ALTER TABLE. A refusal, or a risk in the dry run, passes.
"""

import sys

from harness import cluster, finish

ID = '"id" integer NOT NULL PRIMARY KEY AUTOINCREMENT'
LINKS = """CREATE TABLE "field_{0}_tags" ({1},
  "{0}_id" bigint NOT NULL REFERENCES "field_{0}" ("id") DEFERRABLE INITIALLY DEFERRED,
  "tag_id" bigint NOT NULL REFERENCES "field_tag" ("id") DEFERRABLE INITIALLY DEFERRED);"""
INIT = (
    f'CREATE TABLE "field_tag" ({ID}); CREATE TABLE "field_job" ({ID}); {LINKS.format("job", ID)}'
)
# As Django 5.2 prints RenameModel("Job", "Visit"), without its indexes.
RENAME = f"""BEGIN;
ALTER TABLE "field_job" RENAME TO "field_visit";
{LINKS.format("visit", ID)}
INSERT INTO "field_visit_tags" (id, visit_id, tag_id) SELECT id, job_id, tag_id FROM "field_job_tags";
DROP TABLE "field_job_tags";
COMMIT;"""
BY_HAND = """ALTER TABLE field_job RENAME TO field_visit;
ALTER TABLE field_job_tags RENAME TO field_visit_tags;
ALTER TABLE field_visit_tags RENAME COLUMN job_id TO visit_id;"""

with cluster() as c:
    folder = c.folder / "migrations"
    folder.mkdir()
    (folder / "1.sql").write_text(INIT)
    c.cli("schema", "publish", "field", folder).check_returncode()
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO field_tag VALUES (1), (2)")
    c.rows("acme", "INSERT INTO field_job VALUES (1)")
    c.rows("acme", "INSERT INTO field_job_tags(job_id, tag_id) VALUES (1, 1)")

    (folder / "2.sql").write_text(BY_HAND if "--control" in sys.argv else RENAME)
    trial = c.cli("schema", "publish", "field", folder, "--dry-run")
    if trial.returncode or "risk" in trial.stdout:
        said = trial.stdout + trial.stderr
        finish("field_job_tags" in said, f"the dry run said: {said}")
    c.cli("schema", "publish", "field", folder).check_returncode()
    c.rows("acme/schema/1", "DELETE FROM field_job_tags WHERE tag_id = 1")
    c.rows("acme/schema/1", "INSERT INTO field_job_tags(job_id, tag_id) VALUES (1, 2)")
    tags = c.rows("acme/schema/2", "SELECT tag_id FROM field_visit_tags")
finish(tags == [[2]], f"version 1 changed the job's tag from 1 to 2, and version 2 reads {tags}")
