BEGIN;
--
-- Alter field labels on Visit
--
CREATE TABLE "lab" ("id" integer NOT NULL PRIMARY KEY AUTOINCREMENT, "visit_id" bigint NOT NULL REFERENCES "field_visit" ("id") DEFERRABLE INITIALLY DEFERRED, "tag_id" bigint NOT NULL REFERENCES "field_tag" ("id") DEFERRABLE INITIALLY DEFERRED);
INSERT INTO "lab" (id, visit_id, tag_id) SELECT id, visit_id, tag_id FROM "field_visit_labels";
DROP TABLE "field_visit_labels";
CREATE UNIQUE INDEX "lab_visit_id_tag_id_23e0e5e0_uniq" ON "lab" ("visit_id", "tag_id");
CREATE INDEX "lab_visit_id_d18800fd" ON "lab" ("visit_id");
CREATE INDEX "lab_tag_id_a6a29442" ON "lab" ("tag_id");
COMMIT;
