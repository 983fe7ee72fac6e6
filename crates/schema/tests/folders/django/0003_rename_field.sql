BEGIN;
--
-- Rename field tags on Visit to labels
--
CREATE TABLE "field_visit_labels" ("id" integer NOT NULL PRIMARY KEY AUTOINCREMENT, "visit_id" bigint NOT NULL REFERENCES "field_visit" ("id") DEFERRABLE INITIALLY DEFERRED, "tag_id" bigint NOT NULL REFERENCES "field_tag" ("id") DEFERRABLE INITIALLY DEFERRED);
INSERT INTO "field_visit_labels" (id, visit_id, tag_id) SELECT id, visit_id, tag_id FROM "field_visit_tags";
DROP TABLE "field_visit_tags";
CREATE UNIQUE INDEX "field_visit_labels_visit_id_tag_id_8f42dcd1_uniq" ON "field_visit_labels" ("visit_id", "tag_id");
CREATE INDEX "field_visit_labels_visit_id_01b04b22" ON "field_visit_labels" ("visit_id");
CREATE INDEX "field_visit_labels_tag_id_c891d67c" ON "field_visit_labels" ("tag_id");
COMMIT;
