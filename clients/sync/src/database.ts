// The object that an app uses: a local file, and its link to the database's home.

import { type Adoption, adopt } from "./adopt/index.js";
import { Policies } from "./capture.js";
import type { Driver, Result, TursoFile } from "./driver.js";
import { SyncError, saysIsGone } from "./errors.js";
import { File, type LocalSchema, Mode } from "./file.js";
import { Home, type HomeOptions, versionIn } from "./home.js";
import { idsWhere } from "./outbox.js";
import { type Pull, type Pulled, pull } from "./pull.js";
import { push } from "./push.js";
import { Queue } from "./queue.js";
import * as rejections from "./rejections.js";
import { checkAsks, describe } from "./sql.js";
import { Executor, type Parameter, Transaction, run, seal } from "./transaction.js";

export interface Options extends HomeOptions {
  /** A connection to a new file, or to one that this package made. `close()` closes it. */
  driver: Driver;
}

export interface SyncOptions {
  /** If the home has nothing new, wait up to this long for a change. The most is 30,000. */
  waitMs?: number;
}

/** Opens a synced file. This needs no network. */
export async function open(options: Options): Promise<SyncedDatabase> {
  const home = new Home(options);
  const file = await File.open(options.driver);
  // A new writer at each open, so that a backup or a copy of the file can't use a number twice.
  // React Native has no `crypto`, so this joins two other sources of randomness.
  const random = await file.value<string>("SELECT lower(hex(randomblob(12)))");
  return new SyncedDatabase(file, home, random + Math.random().toString(36).slice(2));
}

export class SyncedDatabase extends Executor {
  private readonly file: File;
  private readonly home: Home;
  private readonly writer: string;
  private lastSeq = 0;
  private readonly pushes = new Queue();
  private readonly pulls = new Queue();
  private readonly adoptions = new Queue();
  private readonly closing = new AbortController();
  /** Each ends a pull that is only waiting for changes. */
  private readonly waits = new Set<AbortController>();
  private readonly listeners = new Set<() => void>();
  /** The server's last reply, if that said that the file's database is gone. */
  private gone?: SyncError;

  /** @internal */
  constructor(file: File, home: Home, writer: string) {
    super();
    this.file = file;
    this.home = home;
    this.writer = writer;
  }

  async executeRaw(sql: string, params: readonly Parameter[] = []): Promise<Result> {
    const statement = describe(sql);
    const { kind } = statement;
    if (kind === "write") return this.transaction((tx) => tx.executeRaw(sql, params));
    if (kind === "savepoint") {
      throw new SyncError("NOT_SYNCABLE", "a savepoint works only within transaction()");
    }
    checkAsks(statement, new Set());
    return this.file.use(async () => run(this.file, await this.schema(), sql, params));
  }

  /**
   * Runs `work` as one transaction, which the home will apply or reject as a whole. It commits when
   * `work` returns, and rolls back if `work` throws.
   */
  async transaction<T>(work: (tx: Transaction) => T | Promise<T>): Promise<T> {
    const { file, writer } = this;
    const write = async () => {
      const [schema, policies] = [await this.schema(), new Policies()];
      const result = await Transaction.lend(file, schema, policies, work);
      const hasChanged = await seal(file, schema, { writer, seq: this.lastSeq + 1 }, policies);
      if (hasChanged) this.lastSeq++;
      return { result, hasChanged };
    };
    const { result, hasChanged } = await file.use(() => file.write(Mode.Capture, write));
    if (hasChanged) this.notify();
    return result;
  }

  /** Pushes and then pulls. After both, it throws `REJECTED` for as long as `rejected()` has any. */
  async sync(options: SyncOptions = {}): Promise<void> {
    await this.pushAll();
    // The app should hear of a rejection at once, and not after a wait.
    const hasRejections = await this.file.use(() => rejections.count(this.file));
    await this.pull(hasRejections ? {} : options);
    await this.file.use(() => rejections.throwIfAny(this.file));
  }

  /** Sends the local transactions. It throws `REJECTED` as `sync()` does. */
  async push(): Promise<void> {
    await this.pushAll();
    await this.file.use(() => rejections.throwIfAny(this.file));
  }

  /** Fetches the home's changes. Local transactions that aren't pushed yet stay on top of them. */
  async pull({ waitMs = 0 }: SyncOptions = {}): Promise<void> {
    if (!(waitMs > 0)) return void (await this.pullNow());
    const wait = new AbortController();
    const { signal } = this.closing;
    const abort = () => wait.abort();
    const onReply = () => void this.waits.delete(wait);
    this.waits.add(wait);
    signal.addEventListener("abort", abort);
    try {
      waitMs = Math.ceil(Math.min(waitMs, 30_000));
      await this.pullInTurn({ writers: [], waitMs, signal: wait.signal, onReply });
    } catch (error) {
      if (signal.aborted || !wait.signal.aborted) throw error;
    } finally {
      this.waits.delete(wait);
      signal.removeEventListener("abort", abort);
    }
  }

  /** How many local transactions the home has not applied or rejected yet. */
  async pending(): Promise<number> {
    return (await this.file.use(() => idsWhere(this.file, "NOT is_applied"))).length;
  }

  /**
   * The transactions that the home has rejected, oldest first. None of them has had any effect. Once a
   * sync has found that the file's database is gone, the pending ones follow.
   */
  rejected(): Promise<rejections.Rejected[]> {
    const { file, gone } = this;
    return file.use(async () => [
      ...(await rejections.list(file)),
      ...(gone ? await rejections.listStranded(file, gone) : []),
    ]);
  }

  /** Queues a rejected transaction again, unchanged. */
  async retry(id: number): Promise<void> {
    const { file } = this;
    await file.use(async () => {
      await this.checkIsNotStranded(id);
      await file.write(Mode.Pass, () => rejections.retry(file, id));
    });
    this.notify();
  }

  /** Deletes a rejected transaction for good. */
  dismiss(id: number): Promise<void> {
    return this.file.use(async () => {
      await this.checkIsNotStranded(id);
      await rejections.dismiss(this.file, id);
    });
  }

  /**
   * Moves the file to the database that now has its name, as after a repair that made that again. It
   * downloads the tables and keeps the pending transactions, which the next sync pushes.
   */
  async rejoin(): Promise<void> {
    await this.pushes.run(() => this.pullNow([], true));
  }

  /**
   * Redoes the unpushed writes of a file of Turso's client where that is safe, and lists the rest.
   * It needs the network, never alters the old file, and may be called again.
   */
  adopt(old: string | TursoFile): Promise<Adoption> {
    const { file, home } = this;
    const sync = (writers: string[]) => this.pushAll().then(() => this.pullNow(writers));
    const adopter = { file, home, sync, signal: this.closing.signal };
    return this.adoptions.run(async () => {
      if (typeof old !== "string") return adopt(adopter, old);
      if (!file.driver.copyTursoFile) {
        throw new SyncError("BAD_REQUEST", "this driver can't copy files: pass { copy, info }");
      }
      const source = await file.driver.copyTursoFile(old);
      return adopt(adopter, source).finally(() => source.copy.close());
    });
  }

  /** Calls `listener` whenever the file's rows may have changed. Returns a function that stops it. */
  onChange(listener: () => void): () => void {
    this.listeners.add(listener);
    return () => void this.listeners.delete(listener);
  }

  /** Stops any sync, and closes the driver. The file keeps whatever is not pushed yet. */
  async close(): Promise<void> {
    this.closing.abort();
    await this.file.close();
  }

  private pushAll(): Promise<void> {
    const { file, home, closing } = this;
    return this.pushes.run(() =>
      this.heeding(push(file, home, closing.signal, () => this.notify())),
    );
  }

  /** A pull that is only waiting would hold this one up, so it ends early. */
  private pullNow(writers: string[] = [], rejoins = false): Promise<Pulled> {
    for (const wait of this.waits) wait.abort();
    return this.pullInTurn({ writers, waitMs: 0, signal: this.closing.signal, rejoins });
  }

  private pullInTurn(asked: Pull) {
    const request = { ...asked, writers: [this.writer, ...asked.writers] };
    return this.pulls.run(async () => {
      const pulled = await this.heeding(pull(this.file, this.home, request));
      this.gone = undefined;
      if (pulled.hasChanged) this.notify();
      return pulled;
    });
  }

  /** Notes whether a call fails because the file's database is gone. */
  private heeding<T>(call: Promise<T>): Promise<T> {
    return call.catch((error) => {
      if (error instanceof SyncError && saysIsGone(error)) this.gone = error;
      throw error;
    });
  }

  /** A wrong URL looks like a database that is gone, so the outbox stays as it is. */
  private async checkIsNotStranded(id: number): Promise<void> {
    const isPending = "SELECT 1 FROM _tidewater_outbox WHERE id = ?";
    if (!this.gone || !(await this.file.value(isPending, id))) return;
    const advice = "call rejoin() to push it to the database that has the name now";
    throw new SyncError("CONFLICT", `this transaction's database is gone: ${advice}`);
  }

  /** Each listener runs by itself, so its error can't pass for that of a write that has committed. */
  private notify(): void {
    for (const listener of this.listeners) queueMicrotask(listener);
  }

  /** The app's SQL is written for its URL's version, where a name may mean another column. */
  private async schema(): Promise<LocalSchema> {
    const schema = await this.file.schema();
    if (!schema)
      throw new SyncError("NEEDS_SYNC", "this file has no tables yet: call sync() first");
    const wanted = versionIn(this.home.url) ?? schema.version;
    if (wanted === schema.version) return schema;
    throw new SyncError(
      "NEEDS_SYNC",
      `this file has schema version ${schema.version}, and the URL asks for ${wanted}: call sync()`,
    );
  }
}
