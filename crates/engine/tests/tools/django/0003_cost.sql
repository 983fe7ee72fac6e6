BEGIN;
--
-- Remove field note from job
--
ALTER TABLE "jobs" DROP COLUMN "note";
--
-- Alter field cost on job
--
CREATE TABLE "new__jobs" ("id" integer NOT NULL PRIMARY KEY AUTOINCREMENT, "cost" integer NOT NULL, "title" text NOT NULL, "site_id" bigint NOT NULL REFERENCES "sites" ("id") DEFERRABLE INITIALLY DEFERRED, "urgent" bool DEFAULT 0 NOT NULL, CONSTRAINT "titled" CHECK (NOT ("title" = '')));
INSERT INTO "new__jobs" ("id", "title", "site_id", "urgent", "cost") SELECT "id", "title", "site_id", "urgent", coalesce("cost", 0) FROM "jobs";
DROP TABLE "jobs";
ALTER TABLE "new__jobs" RENAME TO "jobs";
CREATE INDEX "jobs_site_id_f08a4d16" ON "jobs" ("site_id");
COMMIT;
