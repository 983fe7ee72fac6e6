// The next release. The retype makes drizzle-kit emit ALTER COLUMN, and the check a rebuilt table.

import { sql } from "drizzle-orm";
import { check, integer, sqliteTable, text } from "drizzle-orm/sqlite-core";

export const customers = sqliteTable(
  "customers",
  { id: integer().primaryKey({ autoIncrement: true }), name: text().notNull().unique() },
  () => [check("named", sql`name <> ''`)],
);

export const jobs = sqliteTable("jobs", {
  id: integer().primaryKey(),
  customer: integer().references(() => customers.id, { onDelete: "cascade" }),
  hours: integer(),
  urgent: integer({ mode: "boolean" }).notNull().default(true),
});
