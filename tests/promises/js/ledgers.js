// Appends to many ledgers and reads their ends, with many calls under way at once.
//
// The calls vary in what a connection may remember of them: tokens, statements and columns' names.

import { createHash } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { call, say } from "./calls.js";

const INSERT = "INSERT INTO entries(w, body) VALUES";
const RETURNING = "RETURNING n, w, body";

/** Stands for a value and its storage class. `ledgers.py` has the same. */
function digest(value) {
  const hash = (it) => createHash("sha1").update(it).digest("hex").slice(0, 8);
  if (value === null) return "null";
  if (typeof value === "bigint") return `i${value}`;
  if (typeof value === "number") return `r${value}`;
  return typeof value === "string" ? `t${hash(value)}` : `b${hash(new Uint8Array(value))}`;
}

function seeded(seed) {
  let count = 0;
  return () => createHash("sha1").update(`${seed} ${count++}`).digest().readUInt32LE() / 2 ** 32;
}

class Caller {
  static lastId = 0;

  constructor(seed) {
    this.random = seeded(seed);
  }

  pick(things) {
    return things[Math.floor(this.random() * things.length)];
  }

  body(w) {
    const size = this.random();
    // The first is too large for one message of the direct protocol.
    if (size < 0.0002) return `${w} `.padEnd(300_000, "x");
    if (size < 0.02) return Buffer.alloc(Math.round(size * 400_000), `${w}\xff\0`, "latin1");
    const large = 2n ** 63n - BigInt(w);
    return this.pick([null, large, -large, BigInt(w), w + 0.5, `é\0${w}🌊`, "", Buffer.alloc(0)]);
  }

  insert(w, body) {
    const kind = this.random();
    if (kind < 0.2) {
      return { sql: `${INSERT} (:w, :body) ${RETURNING}`, args: { w: BigInt(w), body } };
    }
    if (kind < 0.5) return { sql: `${INSERT} (${w}, ?) ${RETURNING}`, args: [body] };
    return { sql: `${INSERT} (?, ?) ${RETURNING}`, args: [BigInt(w), body] };
  }

  write() {
    const way = this.pick([...Array(12).fill("execute"), ...Array(6).fill("batch"), "script", ""]);
    const ids = Array.from(
      { length: way === "execute" ? 1 : this.pick([1, 2, 3]) },
      () => ++Caller.lastId,
    );
    const bodies = ids.map((w) => (way === "script" ? BigInt(w) : this.body(w)));
    const statements = ids.map((w, place) =>
      way === "script" ? `${INSERT} (${w}, ${w})` : this.insert(w, bodies[place]),
    );
    const line = {
      way: way || "transaction",
      mode: way === "batch" ? this.pick(["write", "deferred"]) : "write",
      entries: ids.map((w, place) => [w, digest(bodies[place])]),
      columns: ["n", "w", "body"],
    };
    if (way !== "execute" && this.random() < 0.1) {
      line.rolls_back = way !== "batch" && this.random() < 0.5;
      line.doom = line.rolls_back ? "ROLLBACK" : "SQLITE_CONSTRAINT";
      if (!line.rolls_back) statements.push(`${INSERT} (NULL, 0)`);
    }
    return [line, statements];
  }

  read() {
    const way = this.pick([...Array(15).fill("execute"), ...Array(4).fill("batch"), "transaction"]);
    const name = this.random() < 0.5 ? "body" : `c${Math.floor(this.random() * 100_000)}`;
    const limit = this.random() < 0.005 ? 100 : this.pick([1, 1, 3]);
    const select = `SELECT n, w, body AS ${name} FROM entries ORDER BY n DESC LIMIT ?`;
    const sql = this.random() < 0.2 ? `WITH it AS (${select}) SELECT * FROM it` : select;
    const statements = Array(way === "execute" ? 1 : 2).fill({ sql, args: [BigInt(limit)] });
    return [{ way, mode: "read", limit, columns: ["n", "w", name] }, statements];
  }

  async turn(ledgers, open) {
    // The first few ledgers get most of the calls, so that those overlap.
    const ledger = ledgers[Math.floor(this.random() ** 3 * ledgers.length)];
    const [line, statements] = this.random() < 0.6 ? this.write() : this.read();
    const { token } = this.random() < 0.005 ? this.pick(ledgers) : ledger;
    if (token !== ledger.token) line.doom = "FORBIDDEN";
    const { via, client } = open({ path: `${ledger.name}/`, token }, this.pick([0, 1]), "bigint");
    const { results, ...outcome } = await call(client, statements, line);
    client.close();
    const answers = results?.map((it) => ({
      columns: it.columns,
      rows: it.rows.map((row) => [Number(row[0]), Number(row[1]), digest(row[2])]),
    }));
    say({ op: "ledger-call", ledger: ledger.name, via, ...line, ...outcome, answers });
  }
}

/** Ends once the signal has come and every call has ended. */
export async function useLedgers({ ledgers, callers, rate, seed }, open, signal) {
  const work = async (_, number) => {
    const caller = new Caller(`${seed} ${number}`);
    while (!signal.aborted) {
      const pause = sleep((2000 * caller.random() * callers) / rate);
      await Promise.all([caller.turn(ledgers, open), pause]);
    }
  };
  await Promise.all(Array.from({ length: callers }, work));
}
