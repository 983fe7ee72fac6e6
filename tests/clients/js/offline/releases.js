// One seeded run: phones of several versions and users write at random, over a link that loses requests and
// replies, while their app is released, staged, withdrawn and retired, and the database is restored.
//
// It judges that:
// 1. after each sync a file has just its user's rows, and answers queries as the home does for its version;
// 2. each transaction is applied once or rejected, and no user's push changes another user's job;
// 3. a sync or a transaction is refused only for a cause that the model of the app has too.

import assert from "node:assert/strict";
import { manage, regions } from "../cluster.js";
import { Dice, RandomApp, USERS, nameOf } from "./random-app.js";
import { officeOf, openPhone, workspace } from "./workspace.js";

/**
 * @import { Column, Model, Table } from "./random-app.js"
 * @import { Phone, Workspace } from "./workspace.js"
 * @typedef {{user?: string, token: string, version: number, phone: Phone}} Device Version 0 is the newest.
 */

const STEPS = 100;
/** The home notes each stamp as it arrives, so that a second arrival shows. */
const STAMPS = `CREATE TABLE stamps(id TEXT PRIMARY KEY, tech TEXT); PRAGMA sync = 'stamps by tech';
  CREATE TABLE seen(id); CREATE TRIGGER s AFTER INSERT ON stamps BEGIN INSERT INTO seen VALUES (NEW.id); END;`;
const LOCAL_REFUSALS =
  /constraint failed|can't sync this write|no such table|datatype mismatch|malformed JSON/;

/** @type {(table: Table, forms?: Table[]) => Column[]} Reading a virtual column fails if it finds no JSON. */
function readable(table, forms = []) {
  const parses = (/** @type {Column} */ it) =>
    it.formula?.kind === "VIRTUAL" && it.formula.text.includes("->>");
  const failing = [table, ...forms].flatMap((it) => it.columns.filter(parses).map(({ id }) => id));
  return table.columns.filter((it) => !failing.includes(it.id));
}

export class Run {
  /** @type {Record<number, Model>} Those that were withdrawn or retired stay here, for files that have them. */
  models = {};
  /** @type {number[]} */
  live = [1];
  newest = 1;
  /** @type {Model | undefined} What a withdrawal would bring back, while a release is staged. */
  beforeStage;
  /** @type {Device[]} */
  devices = [];
  /** @type {Map<string, boolean>} Each transaction's stamp, and whether the app has dismissed it. */
  stamps = new Map();
  /** @type {string[]} */
  moments = [];
  isCalm = true;
  wasRestored = false;
  /** @type {string[]} */
  log = [];
  /** @type {Record<string, number>} */
  counts = {};

  /** @param {number} seed */
  static async play(seed) {
    const app = new RandomApp(new Dice(seed));
    const [model, sql] = app.first();
    const run = new Run(app, await workspace(sql + STAMPS), model);
    run.log.push(sql);
    try {
      await run.play();
      return run.counts;
    } catch (cause) {
      throw new Error(`${run.log.join("\n")}\nseed ${seed} failed: ${cause}`, { cause });
    } finally {
      for (const { phone } of run.devices) await phone.close();
    }
  }

  /**
   * @param {RandomApp} app
   * @param {Workspace} home
   * @param {Model} model
   */
  constructor(app, home, model) {
    this.app = app;
    this.dice = app.dice;
    this.home = home;
    this.models[1] = model;
    /** It names no version, so the database upgrades for it. */
    this.sql = officeOf(home);
  }

  async play() {
    const { dice, home } = this;
    for (let n = 0; n < 40; n++) await this.office();
    for (const [n, user] of [USERS[0], USERS[0], USERS[1], undefined, undefined].entries()) {
      const made =
        user && (await manage("POST", "/v1/tokens", { db: home.name, sync: true, user }));
      const device = { user, token: made?.token ?? home.authToken, version: n % 3 === 1 ? 0 : 1 };
      this.devices.push({ ...device, phone: await this.open(device) });
      await this.sync(this.devices[n]);
    }
    this.isCalm = false;
    for (let step = 0; step < STEPS; step++) {
      const [device, choice] = [dice.of(this.devices), dice.below(100)];
      if (choice < 30) await this.write(device);
      else if (choice < 48) await this.office();
      else if (choice < 78)
        await this.sync(device, dice.of(["sync", "sync", "sync", "pull", "push"]));
      else if (choice < 83) await this.reopen(device);
      else if (choice < 85) await this.restore();
      else if (!(await (this.beforeStage ? this.endStage() : this.release()))) return;
    }
    this.isCalm = true;
    for (const device of this.devices) {
      for (let tries = 0; !(await this.sync(device)) || (await device.phone.pending()); tries++) {
        assert.ok(tries < 50, "a phone never settles");
      }
    }
    await this.checkStamps();
  }

  /** @param {string} what */
  count(what) {
    this.counts[what] = (this.counts[what] ?? 0) + 1;
  }

  /** @type {(device: Omit<Device, "phone">, path?: string) => Promise<Phone>} */
  open({ token, version }, path) {
    /** @type {typeof fetch} */
    const lossy = async (url, init) => {
      const fault = this.isCalm ? -1 : this.dice.below(14);
      if (fault === 0) throw new Error("the request is lost");
      const reply = await fetch(url, init);
      const text = await reply.text();
      if (fault === 1) throw new Error("the reply is lost");
      return new Response(text, { status: reply.status });
    };
    const url = version ? this.home.urlOf(version) : this.home.url;
    return openPhone(url, token, { path, fetch: lossy, retryForMs: this.isCalm ? 60_000 : 0 });
  }

  /** @type {(device: Device, version?: number) => Promise<void>} The app may have been updated. */
  async reopen(device, version) {
    if (this.dice.below(2)) await device.phone.raw.exec("VACUUM");
    await device.phone.close();
    const later = this.live.filter((it) => it >= device.version);
    device.version = version ?? (device.version && this.dice.of([device.version, ...later]));
    device.phone = await this.open(device, device.phone.path);
  }

  /** @param {Device} device */
  async versionOf({ phone }) {
    const { rows } = await phone.raw.all("SELECT json ->> 'version' FROM _tidewater_schema", []);
    return Number(rows[0][0]);
  }

  async office() {
    const version = this.dice.of(this.live);
    const sql = this.app.write(this.models[version]);
    await this.home.office(sql, version).then(
      () => this.log.push(`office at ${version}: ${sql}`),
      (error) => assert.match(error.message, /SQLITE_/),
    );
  }

  /** @param {Device} device */
  async write(device) {
    const version = await this.versionOf(device);
    if (device.version && device.version !== version) return;
    const stamp = `s${this.stamps.size}`;
    const length = 1 + this.dice.below(3);
    const all = Array.from({ length }, () => this.app.write(this.models[version], device.user));
    this.log.push(
      `phone ${this.devices.indexOf(device)} at ${version}, ${stamp}: ${all.join("; ")}`,
    );
    await device.phone.transaction(async (tx) => {
      for (const sql of all)
        await tx.execute(sql).catch((it) => assert.match(it.message, LOCAL_REFUSALS));
      await tx.execute("INSERT INTO stamps VALUES (?, ?)", [stamp, device.user ?? null]);
    });
    this.stamps.set(stamp, false);
  }

  /** @type {(device: Device, how?: "sync" | "pull" | "push") => Promise<boolean>} Says whether it ended. */
  async sync(device, how = "sync") {
    this.log.push(`phone ${this.devices.indexOf(device)} at ${device.version}: ${how}`);
    const before = await this.othersRows(device);
    const error = await device.phone[how]().catch((it) => it);
    assert.deepEqual(await this.othersRows(device), before, "a push changed another user's job");
    if (error?.code === "VERSION_RETIRED" || error?.code === "CONFLICT") {
      const hasCause = !this.live.includes(device.version) || this.isOutdated(device.version);
      assert.ok(device.version && hasCause, error);
      this.count("updates of the app");
      await this.reopen(device, this.newest);
      return false;
    }
    if (error && error.code !== "REJECTED") {
      assert.match(
        `${error.code} ${error.message}`,
        /^(NETWORK|UNAVAILABLE|NOT_YET|NOT_HOME|OUTCOME_UNKNOWN)/,
      );
      return false;
    }
    if (how !== "push" && !(await device.phone.pending())) await this.compare(device);
    await this.dealWithRejections(device);
    return true;
  }

  /** @param {Device} device */
  async othersRows({ user }) {
    const { jobs } = this.models[this.newest].tables;
    return (
      user &&
      this.sql(
        `SELECT ${readable(jobs).map((it) => it.name)} FROM ${jobs.name} WHERE ${nameOf(jobs, "tech")} IS NOT '${user}' ORDER BY ${nameOf(jobs, "id")}`,
      )
    );
  }

  /** @param {number} version Whether a later release has a key or a virtual formula that it can't follow. */
  isOutdated(version) {
    return Object.entries(this.models[version].tables).some(([id, table]) =>
      this.live.some((later) => {
        const { key = table.key, columns = [] } =
          (later > version && this.models[later].tables[id]) || {};
        const lacks = (/** @type {string} */ it) => !nameOf(table, it);
        const isLost = columns.some(
          (it) => !lacks(it.id) && it.formula?.kind === "VIRTUAL" && it.formula.reads.some(lacks),
        );
        return key.length > table.key.length || isLost;
      }),
    );
  }

  /** @param {Device} device */
  async dealWithRejections({ phone }) {
    for (const { id, code, message, changes } of await phone.rejected()) {
      this.count(code);
      this.log.push(`rejected: ${code} ${message}`);
      if (code === "INVALID") assert.match(message, /malformed JSON|datatype mismatch/);
      if (code === "SCHEMA_CHANGED") assert.match(message, /no longer/);
      assert.doesNotMatch(message, /latest/, "a trigger's own conflict clause was overridden");
      if (!this.isCalm && !this.dice.below(4)) {
        await phone.retry(id);
        continue;
      }
      this.stamps.set(String(changes.find((it) => it.table === "stamps")?.key.id), true);
      await phone.dismiss(id);
    }
  }

  /** @param {Device} device */
  async compare(device) {
    const [version, { user, phone }] = [await this.versionOf(device), device];
    const [{ tables, extras }, { rules }] = [this.models[version], this.models[this.newest]];
    /** @type {(id: string) => string} */
    const isUsers = (id) => {
      const [rule, table] = [rules[id], tables[id]];
      if (!user || typeof rule === "string") return "1";
      const [value, parent] = [`${table.name}.${nameOf(table, rule[0])}`, tables[rule[1]]];
      if (!parent) return `${value} = '${user}'`;
      return `EXISTS (SELECT 1 FROM ${parent.name} WHERE ${parent.name}.${nameOf(parent, "id")} = ${value} AND ${isUsers(rule[1])})`;
    };
    const queries = [];
    for (const [id, table] of Object.entries(tables)) {
      const later = this.live.flatMap((it) => this.models[it].tables[id] ?? []);
      const [name, columns] = [table.name, readable(table, later)];
      if (user && rules[id] === "none") {
        await assert.rejects(phone.rows(`SELECT 1 FROM ${name}`), /no such table/);
        continue;
      }
      const row = columns.map((it) => `quote(${it.name})`).join(" || ',' || ");
      const filter = this.app.filterOn(this.dice.of(columns));
      queries.push([
        `SELECT '${name} ' || ${row} || iif(${filter}, ' found', '') FROM ${name}`,
        ` WHERE ${isUsers(id)}`,
      ]);
    }
    for (const [name, { kind, table }] of Object.entries(extras)) {
      const isWhole = !user || ["whole", "read_only"].includes(String(rules[table]));
      if (kind === "VIEW" && isWhole)
        queries.push([`SELECT '${name} ' || quote(v) FROM ${name}`, ""]);
    }
    const mine = [];
    for (const [sql] of queries) mine.push(...(await phone.rows(sql)));
    const sql = queries.map((it) => it.join("")).join(" UNION ALL ");
    this.log.push(`compare: ${sql}`);
    assert.deepEqual(mine.flat().sort(), (await this.home.office(sql, version)).flat().sort());
    this.log.pop();
    this.count("comparisons");
  }

  async restore() {
    const at = this.dice.of(this.moments);
    const headers = { authorization: `Bearer ${this.home.authToken}` };
    const body = JSON.stringify({ stmt: { sql: "SELECT 1" } });
    const { headers: reply } = await fetch(`${this.home.url}v1/execute`, {
      method: "POST",
      headers,
      body,
    });
    this.moments.push(`r${reply.get("tidewater-position")?.split(".")[1]}`);
    if (!at) return;
    this.wasRestored = true;
    const restored = manage("POST", `/v1/history/${this.home.name}/restore`, { at });
    this.log.push(`restore to ${at}: ${await restored.then(() => "done", String)}`);
  }

  /** @type {(method: string, path: string, body: object, abandoned?: string[]) => Promise<boolean>} Says whether it was taken. */
  async manageApp(method, path, body, abandoned = []) {
    const all = { ...body, ...(abandoned.length > 0 && { abandon_writes: abandoned }) };
    const refusal = await manage(method, `/v1/apps/${this.home.app}/${path}`, all).then(
      () => "",
      String,
    );
    assert.doesNotMatch(refusal, /UNAVAILABLE|OUTCOME_UNKNOWN|fetch failed/);
    const asked = Array.from(refusal.matchAll(/--abandon-writes ([\w.]+)/g), (it) => it[1]);
    if (asked.every((it) => abandoned.includes(it))) return !refusal;
    return this.manageApp(method, path, body, [...abandoned, ...asked]);
  }

  /** Says whether the run can go on, which it can't after an upgrade that the rows have failed. */
  async release() {
    const { dice, home } = this;
    const model = structuredClone(this.models[this.newest]);
    const sql = Array.from({ length: 1 + dice.below(2) }, () => this.app.change(model)).join(" ");
    const way = dice.of([
      "at once",
      "at once",
      "at once",
      "retiring",
      "staged",
      "staged elsewhere",
    ]);
    const oldest = way === "retiring" ? dice.of([...this.live, this.newest + 1]) : undefined;
    if (way === "staged elsewhere") return this.stageElsewhere(sql);
    const stage = way === "staged" ? { databases: [home.name] } : undefined;
    const body = { sql, retire_before: oldest, stage };
    if (!(await this.manageApp("PUT", `versions/${this.newest + 1}`, body))) return true;
    this.log.push(`release ${this.newest + 1}, ${way} ${oldest ?? ""}: ${sql}`);
    this.count("releases");
    if (stage) this.beforeStage = this.models[this.newest];
    this.live = this.live.filter((it) => it >= (oldest ?? 0));
    return this.reach(model);
  }

  /** @param {string} sql It is staged for no database of this run, while a phone syncs, and is then withdrawn. */
  async stageElsewhere(sql) {
    const other = `other-${this.newest}-${this.home.name}`;
    await manage("PUT", `/v1/databases/${other}`, {
      region: (await regions())[0],
      app: this.home.app,
    });
    const body = { sql, stage: { databases: [other] } };
    if (!(await this.manageApp("PUT", `versions/${this.newest + 1}`, body))) return true;
    this.log.push(`release ${this.newest + 1}, for another database: ${sql}`);
    await this.sync(this.dice.of(this.devices));
    if (!(await this.manageApp("POST", "rollout", { withdraw: true }))) return false;
    return this.reach(this.models[this.newest++]);
  }

  async endStage() {
    const [withdraws, before] = [this.dice.below(2), /** @type {Model} */ (this.beforeStage)];
    if (
      !(await this.manageApp("POST", "rollout", withdraws ? { withdraw: true } : { percent: 100 }))
    )
      return true;
    this.log.push(withdraws ? "withdrawn" : "rolled out");
    this.beforeStage = undefined;
    if (!withdraws) return true;
    this.count("withdrawals");
    this.live.pop();
    return this.reach(before);
  }

  /** @param {Model} model That of the next version. */
  async reach(model) {
    this.models[++this.newest] = model;
    this.live.push(this.newest);
    const failure = await this.home
      .office("DELETE FROM seen WHERE 0", this.newest)
      .then(() => "", String);
    if (failure) assert.match(failure, /upgrade/);
    this.count(failure ? "failed upgrades" : "upgrades");
    return !failure;
  }

  async checkStamps() {
    const seen = (await this.sql("SELECT id FROM seen")).flat();
    assert.equal(new Set(seen).size, seen.length, "a transaction was applied twice");
    for (const [stamp, isDismissed] of this.stamps) {
      if (isDismissed) assert.ok(!seen.includes(stamp), `${stamp} was both applied and rejected`);
      else assert.ok(this.wasRestored || seen.includes(stamp), `${stamp} is lost`);
    }
  }
}
