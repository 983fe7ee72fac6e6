BEGIN;
--
-- Create model Site
--
CREATE TABLE "sites" ("id" integer NOT NULL PRIMARY KEY AUTOINCREMENT, "name" text NULL);
--
-- Create model Job
--
CREATE TABLE "jobs" ("id" integer NOT NULL PRIMARY KEY AUTOINCREMENT, "title" text NOT NULL, "cost" text NULL, "note" text NULL, "site_id" bigint NOT NULL REFERENCES "sites" ("id") DEFERRABLE INITIALLY DEFERRED);
CREATE INDEX "jobs_site_id_f08a4d16" ON "jobs" ("site_id");
COMMIT;
