BEGIN;
--
-- Add field visited to job
--
CREATE TABLE "jobs_visited" ("id" integer NOT NULL PRIMARY KEY AUTOINCREMENT, "job_id" bigint NOT NULL REFERENCES "jobs" ("id") DEFERRABLE INITIALLY DEFERRED, "site_id" bigint NOT NULL REFERENCES "sites" ("id") DEFERRABLE INITIALLY DEFERRED);
--
-- Add field code to site
--
CREATE TABLE "new__sites" ("id" integer NOT NULL PRIMARY KEY AUTOINCREMENT, "name" text NULL, "code" text NULL UNIQUE);
INSERT INTO "new__sites" ("id", "name", "code") SELECT "id", "name", NULL FROM "sites";
DROP TABLE "sites";
ALTER TABLE "new__sites" RENAME TO "sites";
CREATE UNIQUE INDEX "jobs_visited_job_id_site_id_4e739fcb_uniq" ON "jobs_visited" ("job_id", "site_id");
CREATE INDEX "jobs_visited_job_id_bac61b4d" ON "jobs_visited" ("job_id");
CREATE INDEX "jobs_visited_site_id_530157a6" ON "jobs_visited" ("site_id");
--
-- Alter field title on job
--
CREATE TABLE "new__jobs" ("id" integer NOT NULL PRIMARY KEY AUTOINCREMENT, "cost" integer NOT NULL, "site_id" bigint NOT NULL REFERENCES "sites" ("id") DEFERRABLE INITIALLY DEFERRED, "urgent" bool DEFAULT 0 NOT NULL, "title" text NOT NULL, CONSTRAINT "titled" CHECK (NOT ("title" = '')));
INSERT INTO "new__jobs" ("id", "cost", "site_id", "urgent", "title") SELECT "id", "cost", "site_id", "urgent", "title" FROM "jobs";
DROP TABLE "jobs";
ALTER TABLE "new__jobs" RENAME TO "jobs";
CREATE INDEX "jobs_site_id_f08a4d16" ON "jobs" ("site_id");
CREATE INDEX "jobs_title_5ec67837" ON "jobs" ("title");
--
-- Alter field name on site
--
CREATE TABLE "new__sites" ("id" integer NOT NULL PRIMARY KEY AUTOINCREMENT, "code" text NULL UNIQUE, "name" varchar(80) DEFAULT '' NOT NULL);
INSERT INTO "new__sites" ("id", "code", "name") SELECT "id", "code", coalesce("name", '') FROM "sites";
DROP TABLE "sites";
ALTER TABLE "new__sites" RENAME TO "sites";
COMMIT;
