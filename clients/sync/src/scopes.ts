// Finds the retyped column, if any, that a name in a statement means.

import { unconvertible } from "./conversions.js";
import { type Compound, type Outline, type Span } from "./outline.js";
import type { Retyped, Schema, Table } from "./protocol.js";
import { mayKeepWritten } from "./recursion.js";
import { quote } from "./sql.js";
import { nameIn } from "./tokens.js";

/** A column of a table, a view or a query. */
export interface Field {
  /** In upper case. */
  name?: string;
  /** Its name in SQL, spelled as a result would have it. */
  label: string;
  /** Set if it has a retyped column's values. They are as written, unless a recursion had to convert them. */
  retyped?: Retyped & { isRespelled?: boolean };
  /** Set if it is read straight from a table, which the token `at` names. */
  origin?: { at: number; table: Table; column?: number };
  /** A type that would change none of its values. */
  type?: Retyped["type"] | "NULL";
  /** How a query that has it among its results can spell it, if it is just a column. */
  sql?: string;
  /** For a result: its tokens, or those of the star that stands for it. */
  value?: Span;
  /** For a result: whether `ORDER BY` takes its name for it. That needs an alias or a star. */
  isNamed?: boolean;
  /** A join makes it one with a column of an earlier table. */
  isMerged?: boolean;
  /** It is that earlier column, in a `USING` that must become an `ON`. Its name alone is then ambiguous. */
  needsTable?: boolean;
}

interface Source {
  /** The token that names it. */
  at?: number;
  /** There are none if they are unknown, as those of a function are. */
  fields: Field[];
}

export class Scopes {
  private readonly schema: Schema;
  private readonly outline: Outline;
  private readonly sources = new Map<number, Source[]>();
  private readonly columns = new Map<Compound, Field[]>();
  /** For each `USING` that has a retyped column, the pairs that it equates. */
  private readonly joins = new Map<number, [Field, Field][]>();

  constructor(schema: Schema, outline: Outline) {
    this.schema = schema;
    this.outline = outline;
  }

  /** A column comes before a result's alias, and a query's own tables before those around it. */
  find([first, last]: Span): Field | undefined {
    const { outline } = this;
    const name = nameIn(outline.tokens[last]);
    const table = first < last ? nameIn(outline.tokens[last - 2]) : undefined;
    for (let at = first; at >= 0; at = outline.tokens[at].within) {
      const query = outline.queries[at];
      const isMeant = (it: Source, n: number) =>
        !table || this.nameOf(it) === table || (table === "EXCLUDED" && query === 0 && n === 0);
      const fields = this.sourcesOf(query)
        .filter(isMeant)
        .flatMap((it) => it.fields);
      const found = fields.find((it) => it.name === name);
      if (found?.needsTable && !table) return found;
      if (found) return { ...found, needsTable: false, sql: outline.text([first, last]) };
      const seesAliases = !table && /^(WHERE|GROUP|HAVING|ORDER|ON)$/.test(outline.clause(at));
      const aliased = seesAliases && this.resultsOf(query).find((it) => it.name === name);
      if (aliased) return aliased;
    }
    return undefined;
  }

  resultsOf(query: number): Field[] {
    const { outline } = this;
    return outline.results(query).flatMap(({ value, alias }): Field[] => {
      if (outline.word(value[1]) === "*") {
        return this.starred(value).flatMap((it) =>
          it.fields.map((field) => ({ ...field, value, isNamed: true })),
        );
      }
      const field = { ...this.ofValue(value), value, isNamed: alias !== undefined };
      return [alias === undefined ? field : { ...field, ...this.named(alias) }];
    });
  }

  /** The sources that a star stands for, each with the columns that it gives. */
  starred([first, last]: Span): Source[] {
    const all = this.sourcesOf(this.outline.queries[first]);
    if (first < last)
      return all.filter((it) => this.nameOf(it) === nameIn(this.outline.tokens[first]));
    const left = all.map((it) => ({ ...it, fields: it.fields.filter((field) => !field.isMerged) }));
    return left.filter((it, n) => it.fields.length || !all[n].fields.length);
  }

  pairsOf(using: number): [Field, Field][] | undefined {
    this.sourcesOf(this.outline.queries[using]);
    return this.joins.get(using);
  }

  /**
   * Those of a query that is read as a table. One keeps its values as they were written only if a single
   * conversion suits those of every arm, as at the home.
   */
  columnsOf(compound: Compound): Field[] {
    const known = this.columns.get(compound);
    if (known) return known;
    // A recursive query meets itself, and then gets the columns of its first arm.
    const found: Field[] = [];
    this.columns.set(compound, found);
    const [first, ...others] = compound.arms.map((it) => it.span[0]);
    if (first === undefined) return found;
    for (const { name, label, retyped, type } of this.resultsOf(first)) {
      found.push({ name, label, type, retyped });
    }
    if (!others.length) return found;
    const arms = [first, ...others].map((it) => this.resultsOf(it));
    const isRecursive = this.isRecursive(compound);
    for (const [place, column] of found.entries()) {
      const all = arms.map((it) => it[place]);
      const retyped = all.find((it) => it?.retyped)?.retyped;
      const suits = (it?: Field) => it?.type === retyped?.type || it?.type === "NULL";
      const isRespelled =
        all.some((it) => it?.retyped?.isRespelled) ||
        (isRecursive && !mayKeepWritten(this.outline, compound, arms, place));
      column.retyped = retyped && all.every(suits) ? { ...retyped, isRespelled } : undefined;
      column.type = column.retyped?.type;
    }
    // From now on, its steps see the columns as they have turned out.
    if (isRecursive) for (const it of others) this.sources.delete(it);
    return found;
  }

  isRecursive({ within, last }: Compound): boolean {
    const { outline } = this;
    if (within < 0 || outline.clause(within) !== "WITH") return false;
    const isName = (at: number) => /^(WITH|RECURSIVE|,)$/.test(outline.word(at - 1));
    let at = within;
    while (!isName(at) || outline.tokens[at].within !== outline.tokens[within].within) at--;
    const isRead = (n: number) => outline.name(n) === outline.name(at) && outline.isAmongTables(n);
    return outline.tokens.some((_, n) => n > within && n <= last && isRead(n));
  }

  /** A result repeats a column if it is one, even in parentheses, with a collation or from a subquery. */
  private ofValue([first, last]: Span): Field {
    const { outline } = this;
    const [word, label] = [outline.word(first), quote(outline.text([first, last]))];
    if (outline.columnAt(last)?.[0] === first) {
      const found = this.find([first, last]);
      if (found) return { ...found, isMerged: false };
      return word === "NULL" ? { label, type: "NULL" } : this.named(last);
    }
    if (first === last) {
      return { label, type: word[0] === "'" ? "TEXT" : /^\d+$/.test(word) ? "NUMERIC" : undefined };
    }
    const isEnclosed = word === "(" && outline.after(first) === last + 1;
    if (isEnclosed && !outline.holdsQuery(first)) return this.ofValue([first + 1, last - 1]);
    const arms = isEnclosed ? outline.compoundIn(first).arms : [];
    const inner =
      outline.word(last - 1) === "COLLATE"
        ? this.ofValue([first, last - 2])
        : arms.length === 1 && this.resultsOf(arms[0].span[0])[0];
    if (!inner || !inner.retyped) return { label };
    const collation = isEnclosed ? "BINARY" : outline.name(last)!;
    return { label, type: inner.type, retyped: { ...inner.retyped, collation } };
  }

  private named(at: number): { name?: string; label: string } {
    return { name: nameIn(this.outline.tokens[at]), label: this.outline.text([at, at]) };
  }

  private nameOf({ at }: Source): string | undefined {
    return at === undefined ? undefined : nameIn(this.outline.tokens[at]);
  }

  /** The tables, views and subqueries that a query reads, or that a statement writes. */
  private sourcesOf(query: number): Source[] {
    const { outline } = this;
    const known = this.sources.get(query);
    if (known) return known;
    const found: Source[] = [];
    this.sources.set(query, found);
    let [joined, isNatural] = [0, false];
    const add = (at: number) => {
      joined = found.length;
      found.push(...this.sourcesAt(at));
      if (isNatural) this.merge(found, joined);
      isNatural = false;
    };
    if (
      outline.word(query - 1) === "(" &&
      !outline.holdsQuery(query - 1) &&
      outline.isAmongTables(query)
    ) {
      add(query);
    }
    for (const at of outline.level(query)) {
      const [word, clause] = [outline.word(at), outline.clause(at)];
      isNatural ||= word === "NATURAL";
      if (word === "USING") this.merge(found, joined, at);
      const isNext =
        word === "," && !/^(INTO|UPDATE|WITH)$/.test(clause) && outline.isAmongTables(at + 1);
      if (isNext || (word === clause && /^(FROM|JOIN|INTO|UPDATE)$/.test(word))) {
        add(at + (outline.word(at + 1) === "OR" ? 3 : 1));
      }
    }
    return found;
  }

  /** There are several if it is a join in parentheses. */
  private sourcesAt(at: number): Source[] {
    const { outline } = this;
    if (outline.word(at + 1) === ".") at += 2;
    const [name, next] = [outline.name(at), outline.after(at)];
    if (name === undefined && outline.word(at) !== "(") return [];
    const hasAlias = outline.aliasAt(next) !== undefined;
    const own = hasAlias ? next + Number(outline.word(next) === "AS") : name ? at : undefined;
    const source = (fields: Field[]) => {
      const table = own === undefined ? "" : `${outline.text([own, own])}.`;
      return [{ at: own, fields: fields.map((it) => ({ ...it, sql: table + it.label })) }];
    };
    if (name !== undefined) return source(this.ofName(name, at));
    if (outline.holdsQuery(at)) return source(this.columnsOf(outline.compoundIn(at)));
    const inner = this.sourcesOf(at + 1);
    return hasAlias ? source(inner.flatMap((it) => it.fields)) : inner;
  }

  /** Joins the sources from `joined` on to the earlier ones, by a `USING` or else naturally. */
  private merge(sources: Source[], joined: number, using?: number): void {
    const { outline } = this;
    const [earlier, later] = [sources.slice(0, joined), sources.slice(joined)];
    const [left, right] = [earlier, later].map((it) => it.flatMap(({ fields }) => fields));
    const names =
      using === undefined
        ? right.map((it) => it.name).filter((name) => left.some((it) => it.name === name))
        : outline.level(using + 2).flatMap((it) => nameIn(outline.tokens[it]) ?? []);
    const pairs = names.map((name) =>
      [left, right].map((all) => all.find((it) => it.name === name)),
    );
    for (const [, merged] of pairs) if (merged) merged.isMerged = true;
    if (!pairs.flat().some((it) => it?.retyped)) return;
    const level = using === undefined ? [] : outline.level(outline.queries[using]);
    if (
      using === undefined ||
      level.some((it) => /^(RIGHT|FULL)$/.test(outline.word(it))) ||
      !pairs.flat().every((it) => it && it.sql !== it.label)
    ) {
      throw unconvertible("this NATURAL JOIN or USING", "join with ON");
    }
    for (const [kept] of pairs) kept!.needsTable = true;
    this.joins.set(using, pairs as [Field, Field][]);
  }

  private ofName(name: string, at: number): Field[] {
    const { outline, schema } = this;
    const isDefined = (_: unknown, at: number) =>
      outline.clause(at) === "WITH" &&
      outline.name(at) === name &&
      /^(\(|AS)$/.test(outline.word(at + 1));
    const defined = outline.tokens.findIndex(isDefined);
    if (defined >= 0) return this.ofCommonTable(defined);
    const isIts = (it: string) => it.toUpperCase() === name;
    const all = schema.retyped!.filter((it) => isIts(it.source));
    const columns = schema.fields?.[Object.keys(schema.fields).find(isIts) ?? ""] ?? [];
    const table = schema.tables.find((it) => isIts(it.name));
    return columns.map((it) => {
      const id = table?.columns.find((column) => column.name === it.name)?.id;
      const origin = table && { at, table, column: id };
      const retyped = all.find(({ column }) => column === it.name);
      const type = retyped?.type ?? affinityOf(it.type);
      return { name: it.name.toUpperCase(), label: quote(it.name), retyped, type, origin };
    });
  }

  private ofCommonTable(at: number): Field[] {
    const { outline } = this;
    const hasNames = outline.word(at + 1) === "(";
    let body = hasNames ? outline.after(at + 1) : at + 1;
    while (outline.word(body) && outline.word(body) !== "(") body++;
    const fields = this.columnsOf(outline.compoundIn(body));
    if (!hasNames) return fields;
    const names = outline.level(at + 2).filter((it) => outline.word(it) !== ",");
    return names.map((it, n) => ({ ...fields[n], ...this.named(it) }));
  }
}

function affinityOf(declared: string): Field["type"] {
  if (/INT/i.test(declared)) return "NUMERIC";
  if (/CHAR|CLOB|TEXT/i.test(declared)) return "TEXT";
  if (/BLOB|^(ANY)?$/i.test(declared)) return undefined;
  return /REAL|FLOA|DOUB/i.test(declared) ? "REAL" : "NUMERIC";
}
