// A random app for releases.js: its schema as a model, statements on it, and releases that change it.

/**
 * @typedef {{text: string, reads: string[], kind: string}} Formula `@0` and `@1` stand for what it reads.
 * @typedef {{id: string, name: string, type: string, rest: string, parent?: string, formula?: Formula}} Column
 * @typedef {{name: string, columns: Column[], key: string[], options: string, counts?: boolean}} Table
 * @typedef {string | string[]} Rule A word of PRAGMA sync, or a column and perhaps its parent table.
 * @typedef {{kind: "INDEX" | "VIEW", table: string, column: string, text: string}} Extra
 * @typedef {{tables: Record<string, Table>, rules: Record<string, Rule>, extras: Record<string, Extra>}} Model
 */

export const USERS = ["ann", "bob", "cy"];
const TYPES = ["TEXT", "INTEGER", "REAL", "NUMERIC", ""];
const VALUES =
  `1 2 3 7 30 '1' '3' '007' '30' NULL 1.5 2.0 'x' 'X' '' '{"k":2}' 9007199254740993`.split(" ");
const FORMULAS = [
  `@0 || "z"`,
  "length(@0)",
  "@0 + 1",
  "@0 > 5",
  "@0 = 'x'",
  "@0 < @1",
  "@0 ->> 'k'",
];
const CLAUSES = [
  "",
  "DEFAULT 4",
  "COLLATE NOCASE",
  "CHECK (@0 IS NOT 8)",
  `CHECK (@0 IS NOT "no")`,
];
const INDEXES = ["(@0)", "(@0 + 1)", `(@0) WHERE @0 != "x"`, "(@0 ->> 'k')"];
const VIEWS = ["@0 > 5", `@0 = "x"`, "@0 IN (1, 7)"];
/** No table has these as its parent, so a release may drop them or change their keys and rules. */
const LEAVES = ["notes", "tags", "audit", "items"];

/** Whether a column says which row it is or whose, so that it keeps its type and its values. */
const identifies = (/** @type {Column} */ it) => /^(id|job|visit|n|tech)$/.test(it.id);
/** @type {(id: string, type: string, rest?: string) => Column} */
const column = (id, type, rest = "") => ({ id, name: id, type, rest });
/** @type {(table: Table, id: string) => string} */
export const nameOf = (table, id) => table.columns.find((it) => it.id === id)?.name ?? "";
/** @type {(table: Table, text: string, ids: string[]) => string} */
const spell = (table, text, ids) => text.replace(/@(\d)/g, (_, n) => nameOf(table, ids[n]));

export class Dice {
  /** @param {number} seed */
  constructor(seed) {
    this.state = Math.imul(seed, 2654435761);
  }

  /** @param {number} count */
  below(count) {
    this.state = (this.state + 0x6d2b79f5) | 0;
    let bits = Math.imul(this.state ^ (this.state >>> 15), 1 | this.state);
    bits = (bits + Math.imul(bits ^ (bits >>> 7), 61 | bits)) ^ bits;
    return ((bits ^ (bits >>> 14)) >>> 0) % count;
  }

  /** @type {<T>(items: T[]) => T} */
  of = (items) => items[this.below(items.length || 1)];
}

/** @type {(table: Table, it: Column) => string} */
function declare(table, { id, name, type, rest, formula }) {
  const rules = formula
    ? `AS (${spell(table, formula.text, formula.reads)}) ${formula.kind}`
    : spell(table, rest, [id]);
  return `${name} ${type} ${rules}`;
}

/** @type {(model: Model, table: Table, name?: string) => string} */
function create(model, table, name = table.name) {
  const parts = table.columns.map((it) => {
    const [parent, actions] = it.parent?.split(/ (.*)/) ?? [];
    return (
      declare(table, it) + (parent ? ` REFERENCES ${model.tables[parent].name} ${actions}` : "")
    );
  });
  const key = table.key.map((it) => nameOf(table, it));
  if (key.length) parts.push(`PRIMARY KEY(${key}${table.counts ? " AUTOINCREMENT" : ""})`);
  return `CREATE TABLE ${name}(${parts}) ${table.options};`;
}

/** @type {(model: Model, id: string) => string} */
function state(model, id) {
  const [rule, table] = [model.rules[id], model.tables[id]];
  const parent = typeof rule !== "string" && rule[1] ? ` in ${model.tables[rule[1]].name}` : "";
  const words = typeof rule === "string" ? rule : `by ${nameOf(table, rule[0])}${parent}`;
  return `PRAGMA sync = '${table.name} ${words}';`;
}

/** @type {(model: Model, name: string) => string} */
function createExtra(model, name) {
  const { kind, table: id, column, text } = model.extras[name];
  const [table, sql] = [model.tables[id], spell(model.tables[id], text, [column])];
  if (kind === "INDEX") return `CREATE INDEX ${name} ON ${table.name}${sql};`;
  return `CREATE VIEW ${name} AS SELECT ${nameOf(table, column)} AS v FROM ${table.name} WHERE ${sql};`;
}

export class RandomApp {
  names = 0;

  /** @param {Dice} dice */
  constructor(dice) {
    this.dice = dice;
  }

  /** @returns {[Model, string]} */
  first() {
    const { of } = this.dice;
    const cascade = "ON DELETE CASCADE ON UPDATE CASCADE";
    const id = column("id", "TEXT", "NOT NULL");
    const tech = column("tech", "TEXT");
    /** @type {(key: string[], ...columns: Column[]) => Omit<Table, "name">} */
    const table = (key, ...columns) => ({
      key,
      columns: structuredClone(columns),
      options: key.length ? of(["", "WITHOUT ROWID"]) : "",
    });
    const tables = {
      jobs: table(
        ["id"],
        column("id", "TEXT", `NOT NULL ${of(["", "", "COLLATE NOCASE"])}`),
        tech,
        column("a", "INTEGER"),
        column("b", "TEXT"),
        column("u", "TEXT", of(["", "UNIQUE", "UNIQUE ON CONFLICT REPLACE"])),
      ),
      visits: table(
        ["id"],
        id,
        {
          ...column("job", "TEXT"),
          parent: of([`jobs ${cascade}`, "jobs ON DELETE SET NULL", undefined]),
        },
        column("a", "REAL"),
        column("b", ""),
      ),
      notes: table(
        ["visit", "n"],
        { ...column("visit", "TEXT", "NOT NULL"), parent: `visits ${cascade}` },
        column("n", "INT", "NOT NULL"),
        column("a", "NUMERIC"),
      ),
      tags: table(["id"], id, column("n", "INT", "NOT NULL DEFAULT 0"), column("b", "TEXT")),
      audit: table([], tech, column("a", ""), column("b", "TEXT")),
      items: {
        ...table(["id"], column("id", "INTEGER"), tech, column("a", "TEXT")),
        options: "",
        counts: true,
      },
    };
    /** @type {Model} */
    const model = {
      tables: Object.fromEntries(
        Object.entries(tables).map(([name, it]) => [name, { name, ...it }]),
      ),
      rules: {
        jobs: ["tech"],
        visits: ["job", "jobs"],
        notes: ["visit", "visits"],
        tags: "whole",
        audit: ["tech"],
        items: ["tech"],
      },
      extras: {},
    };
    const sql = Object.entries(model.tables).map(
      ([id, it]) => create(model, it) + state(model, id),
    );
    return [
      model,
      `${sql.join("\n")} CREATE TABLE latest(one PRIMARY KEY); ${LATEST}jobs ${NOTE_LATEST}`,
    ];
  }

  /** @type {(it: Column, user?: string) => string} Mostly the user's own rows, if there is one. */
  valueOf(it, user) {
    const { dice } = this;
    if (it.id === "tech") return `'${user && dice.below(9) ? user : dice.of(USERS)}'`;
    if (it.id === "n") return String(dice.below(3));
    if (it.id === "id" && it.type === "INTEGER") return String(dice.below(8));
    return identifies(it) ? `'${dice.of([..."abcdefghAB"])}'` : dice.of(VALUES);
  }

  /** @type {(it: Column, user?: string) => string} */
  filterOn(it, user) {
    return `${it.name} ${this.dice.of(["=", "=", ">", "<="])} ${this.valueOf(it, user)}`;
  }

  /** @type {(model: Model, user?: string) => string} */
  write(model, user) {
    const { dice } = this;
    const { name, columns, key } = dice.of(Object.values(model.tables));
    const plain = columns.filter((it) => !it.formula);
    const given = plain.filter((it) => identifies(it) || dice.below(3));
    const values = given.map((it) => this.valueOf(it, user));
    const [or, set] = [dice.of(["", "OR IGNORE", "OR REPLACE"]), dice.of(plain)];
    const sought = (dice.below(4) && columns.find((it) => it.id === key[0])) || dice.of(columns);
    const where = `WHERE ${this.filterOn(sought, user)}`;
    const choice = dice.below(16);
    if (choice < 10)
      return `INSERT ${or} INTO ${name}(${given.map((it) => it.name)}) VALUES (${values})`;
    if (choice < 15)
      return `UPDATE ${or} ${name} SET ${set.name} = ${this.valueOf(set, user)} ${where}`;
    return `DELETE FROM ${name} ${where}`;
  }

  /** @type {(model: Model) => string} Changes the model, and gives the SQL that does so. That may be empty. */
  change(model) {
    const { dice } = this;
    const id = dice.of(Object.keys(model.tables));
    const table = model.tables[id];
    const free = table.columns.filter((it) => !identifies(it));
    const [some, plain] = [dice.of(free), dice.of(free.filter((it) => !it.formula))];
    const computed = dice.of(free.filter((it) => it.formula));
    const extras = Object.keys(model.extras).filter((it) => model.extras[it].table === id);
    const dropExtras = extras.map((it) => `DROP ${model.extras[it].kind} ${it};`).join("");
    const fresh = (prefix = "c") => `${prefix}${++this.names}`;
    const copied = table.columns.filter((it) => !it.formula);
    const rebuild = (extraColumn = "", extraValue = "") => {
      const names = copied.filter((it) => table.columns.includes(it)).map((it) => it.name);
      const order = dice.of(["", "", `ORDER BY ${names.at(-1)} DESC`]);
      return `PRAGMA foreign_keys = OFF; ${dropExtras} ${create(model, table, "fresh")}
        INSERT INTO fresh(${names}${extraColumn}) SELECT ${names}${extraValue} FROM ${table.name} ${order};
        DROP TABLE ${table.name}; ALTER TABLE fresh RENAME TO ${table.name};
        ${extras.map((it) => createExtra(model, it)).join("")}
        ${id === "jobs" ? `${LATEST}${table.name} ${NOTE_LATEST}` : ""}`;
    };
    /** @returns {Formula} */
    const formula = () => {
      const [text, other] = [dice.of(FORMULAS), free.findLast((it) => !it.formula) ?? plain];
      return {
        text,
        reads: text.includes("@1") ? [plain.id, other.id] : [plain.id],
        kind: dice.of(["STORED", "VIRTUAL"]),
      };
    };
    /** @type {(it: Column) => string} */
    const add = (it) => (
      table.columns.push(it),
      `ALTER TABLE ${table.name} ADD ${declare(table, it)};`
    );
    /** @type {(kind: Extra["kind"], texts: string[]) => string} */
    const addExtra = (kind, texts) => {
      const name = fresh(kind.toLowerCase());
      model.extras[name] = { kind, table: id, column: plain.id, text: dice.of(texts) };
      return createExtra(model, name);
    };
    const isLeaf = LEAVES.includes(id);
    const isRead =
      table.columns.some((it) => it.formula?.reads.includes(some?.id)) ||
      extras.some((it) => model.extras[it].column === some?.id);
    const retype = () => {
      plain.type = dice.of(TYPES);
      const alters = dice.below(2) && !/UNIQUE/.test(plain.rest);
      return alters
        ? `ALTER TABLE ${table.name} ALTER COLUMN ${plain.name} TO ${declare(table, plain)};`
        : rebuild();
    };
    const addFormula = () =>
      add({ ...column(fresh("g"), dice.of(["", "TEXT"])), formula: formula() });

    /** @type {[unknown, () => string][]} Each change, after whether it is possible. */
    const changes = [
      [true, () => add(column(fresh(), dice.of(TYPES), dice.of(["", "NOT NULL DEFAULT 4"])))],
      [
        some && !isRead,
        () => {
          table.columns = table.columns.filter((it) => it !== some);
          return dice.below(2) ? rebuild() : `ALTER TABLE ${table.name} DROP ${some.name};`;
        },
      ],
      [
        true,
        () => {
          const it = dice.of(table.columns);
          return `ALTER TABLE ${table.name} RENAME ${it.name} TO ${(it.name = fresh("r"))};`;
        },
      ],
      [true, () => `ALTER TABLE ${table.name} RENAME TO ${(table.name = fresh("t"))};`],
      [plain, retype],
      [plain, retype],
      [plain, addFormula],
      [plain, addFormula],
      [plain, () => ((plain.rest = dice.of(CLAUSES)), rebuild())],
      [true, () => (table.columns.reverse(), rebuild())],
      [
        table.key.length && !table.counts,
        () => ((table.options = table.options ? "" : "WITHOUT ROWID"), rebuild()),
      ],
      [true, () => `${this.write(model)};`],
      [plain, () => `UPDATE OR IGNORE ${table.name} SET ${plain.name} = ${dice.of(VALUES)};`],
      [plain && computed, () => ((computed.formula = formula()), rebuild())],
      [computed, () => (delete computed.formula, rebuild())],
      [plain, () => addExtra("INDEX", INDEXES)],
      [plain, () => addExtra("VIEW", VIEWS)],
      [extras.length, () => (extras.forEach((it) => delete model.extras[it]), dropExtras)],
      [id === "tags", () => ((table.key = ["id", "n"]), rebuild())],
      [
        nameOf(table, "tech"),
        () => {
          const copy = column(fresh(), "TEXT");
          table.columns.push(copy);
          return rebuild(`, ${copy.name}`, `, ${nameOf(table, "tech")}`);
        },
      ],
      [
        isLeaf,
        () => ((model.rules[id] = dice.of(["whole", "read_only", "none"])), state(model, id)),
      ],
      [
        isLeaf,
        () => {
          if (!dice.below(3)) model.rules[id] = "none";
          const rule = state(model, id);
          extras.forEach((it) => delete model.extras[it]);
          delete model.tables[id];
          return `${dropExtras} DROP TABLE ${table.name}; ${rule}`;
        },
      ],
    ];
    return dice.of(changes.filter(([isPossible]) => isPossible))[1]();
  }
}

/** A trigger with its own conflict clause, which a push must leave in force. */
const LATEST = "CREATE TRIGGER notes_latest AFTER INSERT ON ";
const NOTE_LATEST = "BEGIN INSERT OR REPLACE INTO latest VALUES (1); END;";
