// One seeded run: phones write random SQL while requests are lost or come late, phones crash, files
// are put back and cloned, versions are released, and the office writes too.
//
// It judges that:
// 1. each local transaction is at the home once or in some file's rejected(), and never both;
// 2. each file ends equal to the home;
// 3. if there is only one writer, nothing is rejected and no sync changes what that writer sees.
//
// A seed settles every choice. Only moves and kills of nodes, which `disturb` adds, bring in timing.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { copyFileSync } from "node:fs";
import { backUp, newPath, workspace } from "./workspace.js";

/**
 * @import { Phone, PhoneOptions, Workspace } from "./workspace.js"
 * @typedef {{phone: Phone, version: number}} Device
 */

const SCHEMA = `
  CREATE TABLE t(id TEXT COLLATE NOCASE PRIMARY KEY, u UNIQUE, a, b NOT NULL DEFAULT 0);
  CREATE UNIQUE INDEX p ON t(a) WHERE b > 3;
  CREATE TABLE w(x INT, y TEXT, v, g AS (x + 1), PRIMARY KEY(x, y)) WITHOUT ROWID;
  CREATE TABLE i(id INTEGER PRIMARY KEY AUTOINCREMENT, v UNIQUE);
  CREATE TABLE stamps(id TEXT PRIMARY KEY); CREATE TABLE seen(id);
  CREATE TRIGGER s AFTER INSERT ON stamps BEGIN INSERT INTO seen VALUES (NEW.id); END;`;
const RELEASES = [
  "ALTER TABLE t ADD COLUMN z DEFAULT 5",
  "ALTER TABLE w RENAME COLUMN v TO renamed",
];
const DUMPS = ["t ORDER BY id", "w ORDER BY x, y", "i ORDER BY id"].map(
  (it) => `SELECT * FROM ${it}`,
);
const FAULTS = [
  "late",
  "lost",
  "no reply",
  "no reply",
  "overtaken",
  "write meanwhile",
  ...Array(6).fill("none"),
];
const STEPS = 100;
/** The codes of a sync that has failed aloud, as it may under these faults. */
const EXPECTED = /^(NETWORK|REJECTED|UNAVAILABLE|NOT_YET|NOT_HOME|OUTCOME_UNKNOWN|CRASH)$/;

/** @param {number} seed */
function randomOf(seed) {
  let draws = 0;
  const below = (/** @type {number} */ bound) =>
    createHash("sha256").update(`${seed} ${draws++}`).digest().readUInt32BE() % bound;
  /** @type {<T>(...choices: T[]) => T} */
  const one = (...choices) => choices[below(choices.length)];
  return { below, one };
}

/** @type {(random: ReturnType<typeof randomOf>, version: number) => string} */
function statement({ below, one }, version) {
  const k = () => `'${one(..."abcdefAB")}'`;
  const v = () => one(`${below(8)}`, `${below(8)}`, `${below(8)}`, "NULL", "1.5", "'x'", "x'01'");
  const or = one("", "", "OR REPLACE", "OR IGNORE", "OR FAIL");
  const rows = `t(id, u, a, b) VALUES (${k()}, ${v()}, ${v()}, ${below(8)}), (${k()}, ${v()}, ${v()}, ${v()})`;
  const upsert = one("a = excluded.a", "b = b + 1", "id = excluded.id", "u = excluded.u");
  return one(
    `INSERT ${or} INTO ${rows}`,
    `INSERT INTO ${rows} ON CONFLICT DO UPDATE SET ${upsert}`,
    `UPDATE ${or} t SET ${one("u", "a", "b")} = ${v()} WHERE id ${one("=", ">")} ${k()}`,
    `UPDATE ${or} t SET id = ${k()}, a = ${v()} WHERE id = ${k()}`,
    `DELETE FROM t ${one(`WHERE id = ${k()}`, `WHERE a = ${v()}`, `WHERE id > ${k()}`, "")}`,
    `INSERT ${or} INTO w VALUES (${below(3)}, ${k()}, ${v()})`,
    `UPDATE ${or} w SET x = (x + 1) % 3, ${version > 2 ? "renamed" : "v"} = ${v()} WHERE y = ${k()}`,
    `DELETE FROM w WHERE x = ${below(3)}`,
    `INSERT ${or} INTO i VALUES (${below(6)}, ${v()})`,
    `UPDATE ${or} i SET id = ${below(6)}, v = ${v()} WHERE id = ${below(6)}`,
    `DELETE FROM i WHERE id = ${below(6)}`,
  );
}

/** @type {(error: any) => void} */
function tolerateConstraint(error) {
  if (!/constraint failed/.test(error.message)) throw error;
}

export class Run {
  counts = { transactions: 0, rejected: 0, faults: 0, crashes: 0, restores: 0, releases: 0 };
  /** @type {Device[]} Those that were replaced by a backup live on, as its clones. */
  all = [];
  /** @type {Device[]} */
  active = [];
  /** @type {{path: string, version: number}[]} */
  backups = [];
  /** @type {Parameters<typeof fetch>[]} */
  late = [];
  /** @type {string[]} */
  stamps = [];
  version = 1;
  isCalm = true;

  /**
   * @param {number} seed With every fourth there is only one writer.
   * @param {Workspace} home
   * @param {PhoneOptions} options
   */
  constructor(seed, home, options) {
    this.random = randomOf(seed);
    this.isSole = seed % 4 === 0;
    this.home = home;
    this.options = options;
  }

  /**
   * @param {number} seed
   * @param {PhoneOptions & {disturb?: (home: Workspace, step: number) => Promise<void>}} options
   */
  static async play(seed, { disturb, ...options } = {}) {
    const run = new Run(seed, await workspace(SCHEMA), options);
    for (let n = run.isSole ? 1 : 3; n > 0; n--) {
      const first = await run.home.syncedPhone(options);
      await first.close();
      run.active.push(await run.open(first.path, 1));
    }
    run.isCalm = false;
    for (let step = 0; step < STEPS; step++) {
      await disturb?.(run.home, step);
      await run.step();
    }
    await run.judge();
    return run.counts;
  }

  /** @type {(path: string, version: number, device?: Device) => Promise<Device>} */
  async open(path, version, device) {
    const opened = device ?? /** @type {Device} */ ({});
    const retryForMs = this.isCalm && device ? 60_000 : 0;
    const send = /** @type {typeof fetch} */ ((...request) => this.send(opened, request));
    opened.phone = await this.home.phone({
      ...this.options,
      path,
      version,
      retryForMs,
      fetch: send,
    });
    opened.version = version;
    if (!device) this.all.push(opened);
    return opened;
  }

  /** @type {(device: Device, version?: number) => Promise<unknown>} */
  async reopen(device, version = device.version) {
    await device.phone.close();
    return this.open(device.phone.path, version, device);
  }

  /** @type {(device: Device, request: Parameters<typeof fetch>) => Promise<Response>} */
  async send(device, [url, init]) {
    const fault = this.isCalm ? "none" : this.random.one(...FAULTS);
    if (fault !== "none") this.counts.faults++;
    if (fault === "late") this.late.push([url, { ...init, signal: null }]);
    if (fault === "late" || fault === "lost") throw new Error("the request was lost");
    if (fault === "overtaken" && this.late.length) await this.deliverLate();
    const reply = await fetch(url, init);
    const text = await reply.text();
    if (fault === "no reply") throw new Error("the reply was lost");
    if (fault === "write meanwhile" && !this.isSole) await this.write(device);
    return new Response(text, { status: reply.status });
  }

  async deliverLate() {
    const [request] = this.late.splice(this.random.below(this.late.length), 1);
    await fetch(...request)
      .then((reply) => reply.text())
      .catch(() => {});
  }

  /** @param {Device} device */
  async write({ phone, version }) {
    const list = Array.from({ length: 1 + this.random.below(3) }, () =>
      statement(this.random, version),
    );
    const stamp = `stamp ${this.stamps.length}`;
    try {
      await phone.transaction(async (tx) => {
        for (const sql of list) await tx.execute(sql).catch(tolerateConstraint);
        await tx.execute("INSERT INTO stamps VALUES (?)", [stamp]);
      });
      this.stamps.push(stamp);
    } catch (error) {
      if (!/^(NEEDS_SYNC|CRASH)$/.test(/** @type {any} */ (error).code)) throw error;
    }
  }

  /** @param {Device} device */
  async sync({ phone }) {
    const dump = () => Promise.all(DUMPS.map(phone.rows));
    const before = this.isSole && (await dump());
    // A pull after a push that has failed is what an app's retry may well do.
    /** @type {("push" | "pull" | "sync")[]} */
    const calls = this.random.one(["push"], ["pull"], ["sync"], ["push", "pull"]);
    for (const call of calls) {
      await phone[call]().catch((error) => {
        if (!EXPECTED.test(error.code)) throw error;
      });
    }
    if (before) assert.deepEqual(await dump(), before, "a sync changed what the only writer sees");
  }

  /** @param {Device} device It stops at a random call to SQLite, and starts again. */
  async crash(device) {
    const { raw } = device.phone;
    const { exec, all } = raw;
    let calls = this.random.below(40);
    const live = () => {
      if (calls-- <= 0) throw Object.assign(new Error("the phone has crashed"), { code: "CRASH" });
    };
    raw.exec = async (sql) => (live(), exec(sql));
    raw.all = async (sql, params) => (live(), all(sql, params));
    await (this.random.below(3) ? this.sync(device) : this.write(device));
    this.counts.crashes += Number(calls < 0);
    await this.reopen(device);
  }

  async step() {
    const { below, one } = this.random;
    const place = below(this.active.length);
    const [device, choice] = [this.active[place], below(this.isSole ? 32 : 44)];
    if (choice < 18) await this.write(device);
    else if (choice < 30) await this.sync(device);
    // Once its stamp is gone, a transaction that came twice would not be stopped by its key.
    else if (choice < 32) await this.home.office("DELETE FROM stamps");
    else if (choice < 35) {
      await this.home.office(statement(this.random, this.version)).catch(tolerateConstraint);
    } else if (choice < 38) await this.crash(device);
    else if (choice < 40) this.backups.push({ ...device, path: await backUp(device.phone) });
    else if (choice < 42 && this.backups.length) {
      const [backup, path] = [one(...this.backups), newPath()];
      copyFileSync(backup.path, path);
      this.active[place] = await this.open(path, backup.version);
      this.counts.restores++;
    } else if (device.version < this.version) await this.reopen(device, this.version);
    else if (this.version <= RELEASES.length) {
      await this.home.publish(RELEASES[this.version++ - 1]);
      await this.home.office("SELECT 1");
      this.counts.releases++;
    }
  }

  async judge() {
    this.isCalm = true;
    for (const device of this.all) await this.reopen(device);
    const syncAll = async () => {
      for (const { phone } of this.all) {
        await phone.sync().catch((error) => assert.equal(error.code, "REJECTED", error));
      }
    };
    await syncAll();
    while (this.late.length) await this.deliverLate();
    await syncAll();

    const kept = new Set();
    for (const { phone, version } of this.all) {
      for (const { changes } of await phone.rejected()) kept.add(changes.at(-1)?.key.id);
      for (const sql of [
        ...DUMPS,
        "SELECT * FROM stamps ORDER BY id",
        "SELECT * FROM seen ORDER BY 1",
      ]) {
        const atHome = await this.home.office(sql, version);
        assert.deepEqual(await phone.rows(sql), atHome, `a file differs from the home in ${sql}`);
      }
      assert.equal(await phone.pending(), 0);
      await phone.close();
    }
    const seen = (await this.home.office("SELECT id FROM seen")).flat();
    for (const stamp of this.stamps) {
      const applied = seen.filter((it) => it === stamp).length;
      const story = `${stamp} was applied ${applied} times, and is kept: ${kept.has(stamp)}`;
      assert.equal(applied + Number(kept.has(stamp)), 1, story);
    }
    assert.ok(!this.isSole || !kept.size, "the only writer had a transaction rejected");
    Object.assign(this.counts, { transactions: this.stamps.length, rejected: kept.size });
  }
}
