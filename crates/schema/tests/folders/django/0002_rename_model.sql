BEGIN;
--
-- Rename model Job to Visit
--
ALTER TABLE "field_job" RENAME TO "field_visit";
CREATE TABLE "field_visit_after" ("id" integer NOT NULL PRIMARY KEY AUTOINCREMENT, "from_visit_id" bigint NOT NULL REFERENCES "field_visit" ("id") DEFERRABLE INITIALLY DEFERRED, "to_visit_id" bigint NOT NULL REFERENCES "field_visit" ("id") DEFERRABLE INITIALLY DEFERRED);
INSERT INTO "field_visit_after" (id, from_visit_id, to_visit_id) SELECT id, from_job_id, to_job_id FROM "field_job_after";
DROP TABLE "field_job_after";
CREATE TABLE "new__field_crew_jobs" ("id" integer NOT NULL PRIMARY KEY AUTOINCREMENT, "crew_id" bigint NOT NULL REFERENCES "field_crew" ("id") DEFERRABLE INITIALLY DEFERRED, "visit_id" bigint NOT NULL REFERENCES "field_visit" ("id") DEFERRABLE INITIALLY DEFERRED);
INSERT INTO "new__field_crew_jobs" ("id", "visit_id", "crew_id") SELECT "id", "job_id", "crew_id" FROM "field_crew_jobs";
DROP TABLE "field_crew_jobs";
ALTER TABLE "new__field_crew_jobs" RENAME TO "field_crew_jobs";
CREATE UNIQUE INDEX "field_visit_after_from_visit_id_to_visit_id_38594d4d_uniq" ON "field_visit_after" ("from_visit_id", "to_visit_id");
CREATE INDEX "field_visit_after_from_visit_id_aedff097" ON "field_visit_after" ("from_visit_id");
CREATE INDEX "field_visit_after_to_visit_id_6c6d1bc0" ON "field_visit_after" ("to_visit_id");
CREATE UNIQUE INDEX "field_crew_jobs_crew_id_visit_id_b093565a_uniq" ON "field_crew_jobs" ("crew_id", "visit_id");
CREATE INDEX "field_crew_jobs_crew_id_23ef152b" ON "field_crew_jobs" ("crew_id");
CREATE INDEX "field_crew_jobs_visit_id_740691dc" ON "field_crew_jobs" ("visit_id");
CREATE TABLE "field_visit_tags" ("id" integer NOT NULL PRIMARY KEY AUTOINCREMENT, "visit_id" bigint NOT NULL REFERENCES "field_visit" ("id") DEFERRABLE INITIALLY DEFERRED, "tag_id" bigint NOT NULL REFERENCES "field_tag" ("id") DEFERRABLE INITIALLY DEFERRED);
INSERT INTO "field_visit_tags" (id, visit_id, tag_id) SELECT id, job_id, tag_id FROM "field_job_tags";
DROP TABLE "field_job_tags";
CREATE UNIQUE INDEX "field_visit_tags_visit_id_tag_id_aba6d66c_uniq" ON "field_visit_tags" ("visit_id", "tag_id");
CREATE INDEX "field_visit_tags_visit_id_cae9b4f5" ON "field_visit_tags" ("visit_id");
CREATE INDEX "field_visit_tags_tag_id_857aaedc" ON "field_visit_tags" ("tag_id");
COMMIT;
