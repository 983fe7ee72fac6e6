BEGIN;
--
-- Add field urgent to job
--
CREATE TABLE "new__jobs" ("id" integer NOT NULL PRIMARY KEY AUTOINCREMENT, "urgent" bool DEFAULT 0 NOT NULL, "title" text NOT NULL, "cost" text NULL, "note" text NULL, "site_id" bigint NOT NULL REFERENCES "sites" ("id") DEFERRABLE INITIALLY DEFERRED);
INSERT INTO "new__jobs" ("id", "title", "cost", "note", "site_id") SELECT "id", "title", "cost", "note", "site_id" FROM "jobs";
DROP TABLE "jobs";
ALTER TABLE "new__jobs" RENAME TO "jobs";
CREATE INDEX "jobs_site_id_f08a4d16" ON "jobs" ("site_id");
--
-- Create constraint titled on model job
--
CREATE TABLE "new__jobs" ("id" integer NOT NULL PRIMARY KEY AUTOINCREMENT, "title" text NOT NULL, "cost" text NULL, "note" text NULL, "site_id" bigint NOT NULL REFERENCES "sites" ("id") DEFERRABLE INITIALLY DEFERRED, "urgent" bool DEFAULT 0 NOT NULL, CONSTRAINT "titled" CHECK (NOT ("title" = '')));
INSERT INTO "new__jobs" ("id", "title", "cost", "note", "site_id", "urgent") SELECT "id", "title", "cost", "note", "site_id", "urgent" FROM "jobs";
DROP TABLE "jobs";
ALTER TABLE "new__jobs" RENAME TO "jobs";
CREATE INDEX "jobs_site_id_f08a4d16" ON "jobs" ("site_id");
COMMIT;
