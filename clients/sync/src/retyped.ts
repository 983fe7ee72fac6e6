// Has an app's statement compare a retyped column as the home does.
//
// Such a column keeps '007' beside 7, which SQLite allows only if it declares no type. So each use of it
// is converted here, except where the home takes the value as it was written: in results and as text.

import { COMPOUNDS, GROUPING, Outline, type Span, set } from "./outline.js";
import type { Retyped, Schema } from "./protocol.js";
import { type Field, Scopes } from "./scopes.js";
import { quote } from "./sql.js";

const ON_TEXT = set("|| -> ->> LIKE GLOB REGEXP MATCH ESCAPE");
/** The functions whose result may be an argument, untouched. */
const PASSING = set("COALESCE IFNULL IIF IF LAG LEAD FIRST_VALUE LAST_VALUE NTH_VALUE");
/** What may precede a parenthesis whose items are compared or calculated with. */
const COMPARING = set("MIN MAX NULLIF SUM TOTAL AVG ABS SIGN ROUND IN");
/** The words that may follow a whole value in a list. */
const AFTER_ITEM = set(", ) ; FROM WHERE GROUP HAVING ORDER LIMIT RETURNING ON");
const AFTER_TERM = set("ASC DESC NULLS COLLATE WINDOW");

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

/** SQL for the value as its type would store it. It has no affinity and no collation. */
export function valueAs(type: Retyped["type"], name: string): string {
  const number = `CAST(${name} AS NUMERIC)`;
  const exact = `CAST(${number} AS ${type === "REAL" ? "REAL" : "INTEGER"})`;
  return type === "TEXT"
    ? `CASE WHEN typeof(${name}) IN ('integer', 'real') THEN CAST(${name} AS TEXT) ELSE ${name} END`
    : `CASE WHEN ${number} <> +${name} THEN ${name} WHEN ${number} = ${exact} THEN ${exact} ELSE ${number} END`;
}

/**
 * A subquery has the affinity of its last SELECT, so it also converts what it is compared with. Where that
 * `meetsItsLike`, it is left out, and an index can serve.
 */
function conversion({ type, collation }: Retyped, name: string, meetsItsLike: boolean): string {
  const value = valueAs(type, name);
  const typed = `(${meetsItsLike ? value : `SELECT ${value} UNION ALL SELECT CAST(0 AS ${type}) LIMIT 1`})`;
  return /^binary$/i.test(collation) ? typed : `(${typed} COLLATE ${quote(collation)})`;
}

/** Finds the uses of retyped columns in one statement. */
class Uses {
  private readonly outline: Outline;
  private readonly scopes: Scopes;

  constructor(schema: Schema, sql: string) {
    this.outline = new Outline(sql);
    this.scopes = new Scopes(schema, this.outline);
  }

  edits() {
    const { outline } = this;
    return outline.tokens.flatMap(({ word, end }, last) => {
      const span = outline.columnAt(last) ?? (/^\d+$/.test(word) && ([last, last] as Span));
      const field = span && this.converted(span);
      if (!field || !field.retyped || !field.sql) return [];
      const { start } = outline.tokens[span[0]];
      const meetsItsLike = this.equatedWith(span)?.retyped?.type === field.retyped.type;
      return [{ start, end, converted: conversion(field.retyped, field.sql, meetsItsLike) }];
    });
  }

  /** What a name or a number stands for, unless that is taken as it was written. */
  private converted([first, last]: Span): Field | undefined {
    const { outline, scopes } = this;
    const [clause, query] = [outline.clause(first), outline.queries[first]];
    // A compound query can be ordered only by its results as they are.
    const isLaterPart = [1, 2].some((back) => COMPOUNDS.has(outline.word(query - back)));
    if (clause === "ORDER" && isLaterPart) return undefined;
    const isTerm =
      /^(ORDER|GROUP)$/.test(clause) &&
      first === last &&
      /^(BY|,)$/.test(outline.word(first - 1)) &&
      (this.endsItem(last) || AFTER_TERM.has(outline.word(last + 1)));
    const name = outline.name(last);
    if (name === undefined) {
      return isTerm ? scopes.resultsOf(query)[Number(outline.word(last)) - 1] : undefined;
    }
    // Only here does a result's name come before a column's.
    const result =
      isTerm && clause === "ORDER" && scopes.resultsOf(query).find((it) => it.name === name);
    const field = result || scopes.find([first, last]);
    return field?.retyped && this.isConverted(first, last) ? field : undefined;
  }

  /** The other column, if a whole condition says just that the two are equal, as a join's does. */
  private equatedWith([first, last]: Span): Field | undefined {
    const { outline } = this;
    const right = outline.word(last + 1) === "=" && last + (outline.word(last + 3) === "." ? 4 : 2);
    const other = outline.columnAt(right || (outline.word(first - 1) === "=" ? first - 2 : -1));
    if (!other) return undefined;
    const [start, end] = [Math.min(first, other[0]), Math.max(last, other[1])];
    const isWhole =
      /^(ON|WHERE|AND|\()$/.test(outline.word(start - 1)) &&
      (this.endsItem(end) || /^(AND|JOIN|LEFT|INNER)$/.test(outline.word(end + 1)));
    return isWhole ? this.scopes.find(other) : undefined;
  }

  private endsItem(last: number): boolean {
    const next = this.outline.word(last + 1);
    return !next || AFTER_ITEM.has(next) || COMPOUNDS.has(next);
  }

  /** Whether the home takes the value of these tokens by its type, and not as it was written. */
  private isConverted(first: number, last: number): boolean {
    const { outline } = this;
    const word = (at: number) => outline.word(at);
    const [before, after] = [word(first - 1), word(last + 1)];
    const [clause, { within }] = [outline.clause(first), outline.tokens[first]];
    if (ON_TEXT.has(before) || ON_TEXT.has(after === "NOT" ? word(last + 2) : after)) return false;
    if (/^(FROM|JOIN|INTO|UPDATE|WITH|USING)$/.test(clause)) return false;
    const isResult =
      /^(SELECT|RETURNING)$/.test(clause) &&
      /^(SELECT|RETURNING|DISTINCT|ALL|,)$/.test(before) &&
      (this.endsItem(last) || outline.aliasAt(last + 1) !== undefined);
    if (isResult) return this.isOperand(within);
    if (/^(THEN|ELSE)$/.test(before) && /^(WHEN|ELSE|END)$/.test(after)) {
      return this.isConverted(outline.edgeOfCase(first, -1), outline.edgeOfCase(last, 1));
    }
    if (clause === "SET") {
      const isTarget = (at: number) => /^(SET|,)$/.test(word(at - 1));
      const target = word(first - 2) === ")" ? this.openingOf(first - 2) : first - 2;
      if (isTarget(first) || (before === "=" && isTarget(target) && this.endsItem(last)))
        return false;
    }
    const isItem =
      within >= 0 && !clause && /^[(,]$/.test(before) && /^([),]|AS|ORDER)$/.test(after);
    if (!isItem) return true;
    const [caller, close] = [word(within - 1), outline.after(within) - 1];
    if (caller === "CAST") return !/CHAR|CLOB|TEXT|BLOB/.test(word(last + 2));
    if (PASSING.has(caller)) return this.isConverted(within - 1, close);
    if (/^["`[\w]/.test(caller) && !GROUPING.has(caller)) return COMPARING.has(caller);
    return outline.clause(within) !== "VALUES" && this.isConverted(within, close);
  }

  private openingOf(close: number): number {
    return this.outline.tokens.findIndex((it) => it.close === close);
  }

  /** Whether a subquery's results are compared or calculated with, and not read as a table. */
  private isOperand(open: number): boolean {
    const before = this.outline.word(open - 1);
    if (open < 0 || /^(EXISTS|AS|MATERIALIZED)$/.test(before)) return false;
    return before === "IN" || this.isConverted(open, this.outline.after(open) - 1);
  }
}
