import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";

export const customers = sqliteTable("customers", {
  id: integer().primaryKey({ autoIncrement: true }),
  name: text().notNull().unique(),
});

export const jobs = sqliteTable("jobs", {
  id: integer().primaryKey(),
  customer: integer().references(() => customers.id, { onDelete: "cascade" }),
  hours: text(),
});
