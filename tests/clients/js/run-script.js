// Runs the SQL file that is named second on the database whose URL is named first.

import { createClient } from "@libsql/client";
import { readFile } from "node:fs/promises";

const [url, file] = process.argv.slice(2);
await createClient({ url }).executeMultiple(await readFile(file, "utf8"));
