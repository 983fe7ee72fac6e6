// Holds a pull's lines until all have come, so that a slow download never blocks the app's queries.

import type { File } from "./file.js";
import { parse } from "./home.js";
import type { Line } from "./protocol.js";

/** Lines beyond this go to a temporary table. */
const MEMORY_BYTES = 16 << 20;

export class Inbox {
  private readonly file: File;
  private held: Line[] = [];
  private bytes = 0;
  private stored = 0;

  constructor(file: File) {
    this.file = file;
  }

  get isEmpty(): boolean {
    return this.bytes === 0;
  }

  async add(line: Line, text: string): Promise<void> {
    this.bytes += text.length;
    if (this.bytes <= MEMORY_BYTES) return void this.held.push(line);
    const { file } = this;
    await file.use(async () => {
      await file.driver.exec("CREATE TEMP TABLE IF NOT EXISTS _tidewater_inbox(line TEXT)");
      await file.rows(
        "REPLACE INTO _tidewater_inbox(rowid, line) VALUES (?, ?)",
        this.stored,
        text,
      );
    });
    this.stored++;
  }

  /** The caller must have the use of the file. */
  async *lines(): AsyncGenerator<Line> {
    yield* this.held;
    for (let n = 0; n < this.stored; n++) {
      const sql = "SELECT line FROM _tidewater_inbox WHERE rowid = ?";
      yield parse<Line>(await this.file.value<string>(sql, n));
    }
  }

  async clear(): Promise<void> {
    const { file, stored } = this;
    [this.held, this.bytes, this.stored] = [[], 0, 0];
    if (stored) await file.use(() => file.driver.exec("DROP TABLE temp._tidewater_inbox"));
  }
}
