BEGIN;
--
-- Create model Tag
--
CREATE TABLE "field_tag" ("id" integer NOT NULL PRIMARY KEY AUTOINCREMENT);
--
-- Create model Job
--
CREATE TABLE "field_job" ("id" integer NOT NULL PRIMARY KEY AUTOINCREMENT);
CREATE TABLE "field_job_tags" ("id" integer NOT NULL PRIMARY KEY AUTOINCREMENT, "job_id" bigint NOT NULL REFERENCES "field_job" ("id") DEFERRABLE INITIALLY DEFERRED, "tag_id" bigint NOT NULL REFERENCES "field_tag" ("id") DEFERRABLE INITIALLY DEFERRED);
CREATE TABLE "field_job_after" ("id" integer NOT NULL PRIMARY KEY AUTOINCREMENT, "from_job_id" bigint NOT NULL REFERENCES "field_job" ("id") DEFERRABLE INITIALLY DEFERRED, "to_job_id" bigint NOT NULL REFERENCES "field_job" ("id") DEFERRABLE INITIALLY DEFERRED);
--
-- Create model Crew
--
CREATE TABLE "field_crew" ("id" integer NOT NULL PRIMARY KEY AUTOINCREMENT, "lead_id" bigint NULL REFERENCES "field_job" ("id") DEFERRABLE INITIALLY DEFERRED);
CREATE TABLE "field_crew_jobs" ("id" integer NOT NULL PRIMARY KEY AUTOINCREMENT, "crew_id" bigint NOT NULL REFERENCES "field_crew" ("id") DEFERRABLE INITIALLY DEFERRED, "job_id" bigint NOT NULL REFERENCES "field_job" ("id") DEFERRABLE INITIALLY DEFERRED);
CREATE UNIQUE INDEX "field_job_tags_job_id_tag_id_28116a1a_uniq" ON "field_job_tags" ("job_id", "tag_id");
CREATE INDEX "field_job_tags_job_id_9fd49ae8" ON "field_job_tags" ("job_id");
CREATE INDEX "field_job_tags_tag_id_59923c05" ON "field_job_tags" ("tag_id");
CREATE UNIQUE INDEX "field_job_after_from_job_id_to_job_id_7a978f98_uniq" ON "field_job_after" ("from_job_id", "to_job_id");
CREATE INDEX "field_job_after_from_job_id_cdf198d4" ON "field_job_after" ("from_job_id");
CREATE INDEX "field_job_after_to_job_id_ef018b29" ON "field_job_after" ("to_job_id");
CREATE INDEX "field_crew_lead_id_c94d157b" ON "field_crew" ("lead_id");
CREATE UNIQUE INDEX "field_crew_jobs_crew_id_job_id_a6731dd5_uniq" ON "field_crew_jobs" ("crew_id", "job_id");
CREATE INDEX "field_crew_jobs_crew_id_23ef152b" ON "field_crew_jobs" ("crew_id");
CREATE INDEX "field_crew_jobs_job_id_405cf59b" ON "field_crew_jobs" ("job_id");
COMMIT;
