// Has an app's statement compare a retyped column as the home does.
//
// Such a column keeps '007' beside 7, which SQLite allows only if it declares no type. So each use of it
// is converted here, except where the home takes the value as it was written: in results and as text.

import type { Retyped, Schema } from "./protocol.js";
import { notOffline, quote } from "./sql.js";
import { type Token, nameIn, tokensOf } from "./tokens.js";

const set = (words: string) => new Set(words.split(" "));

const CLAUSES = set(
  "SELECT FROM JOIN ON USING WHERE GROUP HAVING WINDOW ORDER PARTITION LIMIT SET VALUES RETURNING " +
    "INTO UPDATE CONFLICT WITH",
);
const ON_TEXT = set("|| -> ->> LIKE GLOB REGEXP MATCH ESCAPE");
/** The functions whose result may be an argument, untouched. */
const PASSING = set("COALESCE IFNULL IIF IF LAG LEAD FIRST_VALUE LAST_VALUE NTH_VALUE");
/** What may precede a parenthesis whose items are compared or calculated with. */
const COMPARING = set("MIN MAX NULLIF SUM TOTAL AVG ABS SIGN ROUND IN");
/** The words after which a parenthesis only groups. */
const GROUPING = set(
  "SELECT DISTINCT ALL WHERE ON HAVING BY AND OR NOT IS BETWEEN CASE WHEN THEN ELSE RETURNING " +
    "LIKE GLOB FROM VALUES",
);
/** The words that may follow a result, other than its alias. */
const AFTER_RESULT = set(
  ", ) ; AS FROM WHERE GROUP ORDER LIMIT UNION EXCEPT INTERSECT RETURNING ON",
);
const OPERATORS = set("AND OR NOT IS IN BETWEEN ISNULL NOTNULL COLLATE LIKE GLOB REGEXP MATCH");

export interface Converted {
  sql: string;
  /** Gives a result's name as the app's own text would have made it. */
  restore(name: string): string;
}

export function convertRetyped(schema: Schema, sql: string): Converted {
  const edits = schema.retyped ? new Uses(schema, sql).edits() : [];
  let [text, done] = ["", 0];
  for (const { start, end, converted } of edits) {
    text += sql.slice(done, start) + converted;
    done = end;
  }
  const restore = (name: string) =>
    edits.reduce(
      (it, edit) => it.split(edit.converted).join(sql.slice(edit.start, edit.end)),
      name,
    );
  return { sql: text + sql.slice(done), restore };
}

/** A subquery has the affinity of its last SELECT, so this also converts what it is compared with. */
function conversion({ type, collation }: Retyped, name: string): string {
  const number = `CAST(${name} AS NUMERIC)`;
  const exact = `CAST(${number} AS ${type === "REAL" ? "REAL" : "INTEGER"})`;
  const value =
    type === "TEXT"
      ? `CASE WHEN typeof(${name}) IN ('integer', 'real') THEN CAST(${name} AS TEXT) ELSE ${name} END`
      : `CASE WHEN ${number} <> +${name} THEN ${name} WHEN ${number} = ${exact} THEN ${exact} ELSE ${number} END`;
  const typed = `(SELECT ${value} UNION ALL SELECT CAST(0 AS ${type}) LIMIT 1)`;
  return /^binary$/i.test(collation) ? typed : `(${typed} COLLATE ${quote(collation)})`;
}

/** Finds the uses of retyped columns in one statement. Places are those of its tokens. */
class Uses {
  private readonly sql: string;
  private readonly tokens: Token[];
  /** For each token, the place of the keyword that begins its clause on its own level, or -1. */
  private readonly clauses: number[] = [];
  /** The names and aliases of the tables and views that it mentions, with what each stands for. */
  private readonly sources = new Map<string, string>();
  /** By a column's name or alias, then by its source. A namesake that is not retyped is null. */
  private readonly columns = new Map<string, Map<string, Retyped | null>>();

  constructor(schema: Schema, sql: string) {
    this.sql = sql;
    this.tokens = tokensOf(sql);
    const known = new Set([...schema.tables, ...schema.views].map((it) => it.name.toUpperCase()));
    const open = new Map<number, number>();
    this.tokens.forEach(({ word, within }, at) => {
      const isKeyword = CLAUSES.has(word) && !(word === "FROM" && this.word(at - 1) === "DISTINCT");
      if (isKeyword) open.set(within, at);
      this.clauses.push(open.get(within) ?? -1);
      const name = nameIn(this.tokens[at]);
      if (!name || !known.has(name) || this.word(at + 1) === ".") return;
      const alias = nameIn(this.tokens[at + (this.word(at + 1) === "AS" ? 2 : 1)]);
      for (const it of [name, alias ?? name]) this.sources.set(it, name);
    });
    for (const it of schema.retyped ?? []) {
      if (this.sources.has(it.source.toUpperCase())) this.add(it.column, it.source, it);
    }
    for (const { name, columns } of schema.tables) {
      if (!this.sources.has(name.toUpperCase())) continue;
      for (const column of columns) {
        const namesakes = this.columns.get(column.name.toUpperCase());
        if (namesakes && !namesakes.has(name.toUpperCase())) this.add(column.name, name, null);
      }
    }
  }

  edits() {
    const names = this.tokens.flatMap((_, at) => (this.mayBeColumn(at) ? [this.spanOf(at)] : []));
    // The deepest come first, so that an alias is known before the query around it is read.
    const depth = (at: number): number => (at < 0 ? 0 : 1 + depth(this.tokens[at].within));
    for (const span of [...names].sort((a, b) => depth(b[0]) - depth(a[0]))) this.noteAlias(span);
    const uses = [...names.map((it) => [it, it]), ...this.ordinals()];
    const edits = uses.flatMap(([place, [first, last]]) => {
      if (!this.columns.has(nameIn(this.tokens[last])!)) return [];
      if (place[0] === first && !this.isConverted(first, last)) return [];
      const name = this.sql.slice(this.tokens[first].start, this.tokens[last].end);
      const [column, ...others] = this.meanings(first, last);
      if (others.length) {
        throw notOffline(
          `${name} may mean a retyped column or another: put its table's name first`,
        );
      }
      const [start, end] = [this.tokens[place[0]].start, this.tokens[place[1]].end];
      return column ? [{ start, end, converted: conversion(column, name) }] : [];
    });
    return edits.sort((a, b) => a.start - b.start);
  }

  private add(name: string, source: string, column: Retyped | null): void {
    const bySource = this.columns.get(name.toUpperCase()) ?? new Map();
    this.columns.set(name.toUpperCase(), bySource.set(source.toUpperCase(), column));
  }

  private word(at: number): string {
    return this.tokens[at]?.word ?? "";
  }

  private mayBeColumn(at: number): boolean {
    const word = this.word(at);
    if (nameIn(this.tokens[at]) === undefined || /^[(.]$/.test(this.word(at + 1))) return false;
    if ([CLAUSES, GROUPING, OPERATORS].some((it) => it.has(word))) return false;
    // What follows a value is an alias, or a keyword such as DESC.
    return !/^(AS|COLLATE|OVER)$/.test(this.word(at - 1)) && !this.endsValue(at - 1);
  }

  /** The name that ends here, with its table's. */
  private spanOf(last: number): [number, number] {
    let first = last;
    while (this.word(first - 1) === ".") first -= 2;
    return [first, last];
  }

  /** What a name may mean, each way of comparing once. */
  private meanings(first: number, last: number): (Retyped | null)[] {
    const bySource = this.columns.get(nameIn(this.tokens[last])!) ?? new Map<string, null>();
    const source = first < last && this.sources.get(nameIn(this.tokens[last - 2]) ?? "");
    if (source) return [bySource.get(source) ?? null];
    const nearest = first < last ? [] : this.sourcesAround(first, bySource);
    const found = nearest.length ? nearest.map((it) => bySource.get(it)!) : [...bySource.values()];
    return [...new Map(found.map((it) => [it && it.type + it.collation, it])).values()];
  }

  /** Those of the candidates that the nearest query around a token names on its own level. */
  private sourcesAround(at: number, candidates: Map<string, unknown>): string[] {
    for (; at >= 0; at = this.tokens[at].within) {
      const { within } = this.tokens[at];
      const isNamed = (it: Token, n: number) =>
        it.within === within && /^(FROM|JOIN|ON|UPDATE|INTO)$/.test(this.word(this.clauses[n]));
      const names = this.tokens.filter(isNamed).map((it) => nameIn(it) ?? "");
      const found = names.filter((it) => candidates.has(it));
      if (found.length) return found;
    }
    return [];
  }

  /** A result that is just such a column passes its type on to its alias. */
  private noteAlias([first, last]: [number, number]): void {
    if (!this.columns.has(nameIn(this.tokens[last])!) || !this.isResult(first, last)) return;
    const next = this.word(last + 1);
    const at = next === "AS" ? last + 2 : AFTER_RESULT.has(next) ? -1 : last + 1;
    const [alias, [column, ...others]] = [nameIn(this.tokens[at]), this.meanings(first, last)];
    if (alias && column && !others.length) this.add(alias, "", column);
  }

  /** Whether these tokens are all of one result of a SELECT or a RETURNING. */
  private isResult(first: number, last: number): boolean {
    const next = this.word(last + 1);
    const isAlias = nameIn(this.tokens[last + 1]) !== undefined && !OPERATORS.has(next);
    return (
      /^(SELECT|RETURNING)$/.test(this.word(this.clauses[first])) &&
      /^(SELECT|RETURNING|DISTINCT|ALL|,)$/.test(this.word(first - 1)) &&
      (!next || AFTER_RESULT.has(next) || isAlias)
    );
  }

  /** Whether the home takes the value of these tokens by its type, and not as it was written. */
  private isConverted(first: number, last: number): boolean {
    const [before, after] = [this.word(first - 1), this.word(last + 1)];
    const [clause, { within }] = [this.word(this.clauses[first]), this.tokens[first]];
    if (ON_TEXT.has(before) || ON_TEXT.has(after === "NOT" ? this.word(last + 2) : after))
      return false;
    if (/^(FROM|JOIN|INTO|UPDATE|WITH|USING)$/.test(clause)) return false;
    if (/^(ORDER|GROUP)$/.test(clause) && this.isCompound(first)) return false;
    if (this.isResult(first, last)) return this.isOperand(within);
    if (/^(THEN|ELSE)$/.test(before) && /^(WHEN|ELSE|END)$/.test(after)) {
      return this.isConverted(this.edgeOfCase(first, -1), this.edgeOfCase(last, 1));
    }
    if (clause === "SET") {
      const isTarget = (at: number) => /^(SET|,)$/.test(this.word(at - 1));
      const isValue = before === "=" && isTarget(first - 2) && (!after || AFTER_RESULT.has(after));
      if (isTarget(first) || isValue) return false;
    }
    const isItem = within >= 0 && !clause && /^[(,]$/.test(before) && /^([),]|AS)$/.test(after);
    if (!isItem) return true;
    const [caller, close] = [this.word(within - 1), this.tokens[within].close ?? last];
    if (caller === "CAST") return !/CHAR|CLOB|TEXT|BLOB/.test(this.word(last + 2));
    if (PASSING.has(caller)) return this.isConverted(within - 1, close);
    if (nameIn(this.tokens[within - 1]) && !GROUPING.has(caller)) return COMPARING.has(caller);
    return this.word(this.clauses[within]) !== "VALUES" && this.isConverted(within, close);
  }

  /** Whether a subquery's results are compared or calculated with, and not read as a table. */
  private isOperand(open: number): boolean {
    if (open < 0) return false;
    const before = this.word(open - 1);
    if (before === "IN") return true;
    return (
      !/^(EXISTS|AS|MATERIALIZED)$/.test(before) && this.isConverted(open, this.tokens[open].close!)
    );
  }

  /** The CASE before a token, or the END after it, of the expression that it stands in. */
  private edgeOfCase(at: number, step: 1 | -1): number {
    for (let depth = 0; depth >= 0 && this.tokens[at + step];) {
      at += step;
      depth += step * (Number(this.word(at) === "CASE") - Number(this.word(at) === "END"));
    }
    return at;
  }

  private endsValue(at: number): boolean {
    const word = this.word(at);
    const isKeyword = GROUPING.has(word) || OPERATORS.has(word);
    return word === ")" || (/^[\w'"`[?:@$]/.test(word) && !isKeyword);
  }

  /** A compound query can be ordered only by its results as they are. */
  private isCompound(at: number): boolean {
    const { within } = this.tokens[at];
    const joins = (it: Token) => it.within === within && /^(UNION|EXCEPT|INTERSECT)$/.test(it.word);
    return this.word(this.clauses[at]) === "ORDER" && this.tokens.some(joins);
  }

  /** Each term of an ORDER BY or a GROUP BY that names a result by its number, with that result's name. */
  private ordinals(): [number, number][][] {
    return this.tokens.flatMap(({ word, within }, at) => {
      const isTerm =
        /^(ORDER|GROUP)$/.test(this.word(this.clauses[at])) && /^(BY|,)$/.test(this.word(at - 1));
      if (!isTerm || !/^\d+$/.test(word) || this.isCompound(at)) return [];
      const level = this.tokens.flatMap((it, n) => (it.within === within && n < at ? [n] : []));
      const results = level.filter((n) => this.word(this.clauses[n]) === "SELECT");
      const starts = results.filter((n) => /^(SELECT|,)$/.test(this.word(n)));
      let first = starts[Number(word) - 1] + 1;
      if (/^(DISTINCT|ALL)$/.test(this.word(first))) first++;
      const last = this.word(first + 1) === "." ? first + 2 : first;
      const isStar = (n: number) => this.word(n) === "*" && !this.endsValue(n - 1) && n <= last;
      if (!this.tokens[last] || results.some(isStar) || !this.isResult(first, last)) return [];
      return [
        [
          [at, at],
          [first, last],
        ] as [number, number][],
      ];
    });
  }
}
