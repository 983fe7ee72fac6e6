PRAGMA foreign_keys=OFF;--> statement-breakpoint
CREATE TABLE `__new_jobs` (
	`id` integer PRIMARY KEY AUTOINCREMENT NOT NULL,
	`site` integer,
	`urgent` integer DEFAULT false NOT NULL,
	`title` text NOT NULL,
	`cost` text,
	FOREIGN KEY (`site`) REFERENCES `sites`(`id`) ON UPDATE no action ON DELETE cascade,
	CONSTRAINT "titled" CHECK(length("__new_jobs"."title") > 0)
);
--> statement-breakpoint
INSERT INTO `__new_jobs`("id", "site", "urgent", "title", "cost") SELECT "id", "site", "urgent", "title", "cost" FROM `jobs`;--> statement-breakpoint
DROP TABLE `jobs`;--> statement-breakpoint
ALTER TABLE `__new_jobs` RENAME TO `jobs`;--> statement-breakpoint
PRAGMA foreign_keys=ON;--> statement-breakpoint
CREATE INDEX `jobs_site` ON `jobs` (`site`);