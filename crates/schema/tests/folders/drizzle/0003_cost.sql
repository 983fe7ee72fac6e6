DROP INDEX "jobs_site";--> statement-breakpoint
DROP INDEX "sites_name_unique";--> statement-breakpoint
ALTER TABLE `jobs` ALTER COLUMN "cost" TO "cost" integer;--> statement-breakpoint
CREATE INDEX `jobs_site` ON `jobs` (`site`);--> statement-breakpoint
CREATE UNIQUE INDEX `sites_name_unique` ON `sites` (`name`);--> statement-breakpoint
ALTER TABLE `jobs` ALTER COLUMN "cost" TO "cost" integer DEFAULT 0;