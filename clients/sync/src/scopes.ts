// Finds the retyped column, if any, that a name in a statement means.

import type { Outline, Span } from "./outline.js";
import type { Retyped, Schema } from "./protocol.js";
import { nameIn } from "./tokens.js";
import { quote } from "./sql.js";

/** A column of a table, a view or a query. Names are in upper case. */
export interface Field {
  name?: string;
  retyped?: Retyped;
  /** How a query that has it among its results can spell it, if it is just a column. */
  sql?: string;
}

interface Source {
  name?: string;
  fields: Field[];
}

export class Scopes {
  private readonly schema: Schema;
  private readonly outline: Outline;
  private readonly sources = new Map<number, Source[]>();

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
        !table || it.name === table || (table === "EXCLUDED" && query === 0 && n === 0);
      const fields = this.sourcesOf(query)
        .filter(isMeant)
        .flatMap((it) => it.fields);
      const found = fields.find((it) => it.name === name);
      if (found) return { ...found, sql: outline.text([first, last]) };
      const seesAliases = !table && /^(WHERE|GROUP|HAVING|ORDER)$/.test(outline.clause(at));
      const aliased = seesAliases && this.resultsOf(query).find((it) => it.name === name);
      if (aliased) return aliased;
    }
    return undefined;
  }

  resultsOf(query: number): Field[] {
    const { outline } = this;
    return outline.results(query).flatMap(({ value: [first, last], alias }): Field[] => {
      if (outline.word(last) === "*") {
        const table = first < last ? nameIn(outline.tokens[first]) : undefined;
        return this.sourcesOf(query).flatMap(({ name, fields }) => {
          const spell = (it: Field) => (name ? `${quote(name)}.` : "") + quote(it.name ?? "");
          return table && name !== table ? [] : fields.map((it) => ({ ...it, sql: spell(it) }));
        });
      }
      if (outline.columnAt(last)?.[0] !== first) return [{ name: alias }];
      return [{ ...this.find([first, last]), name: alias ?? nameIn(outline.tokens[last]) }];
    });
  }

  /** The tables, views and subqueries that a query reads, or that a statement writes. */
  private sourcesOf(query: number): Source[] {
    const { outline } = this;
    const known = this.sources.get(query);
    if (known) return known;
    // A recursive query meets itself, and then gets what has been found so far.
    const found: Source[] = [];
    this.sources.set(query, found);
    for (let at of outline.level(query)) {
      const [word, clause] = [outline.word(at), outline.clause(at)];
      const isNext = word === "," && /^(FROM|JOIN|ON|USING)$/.test(clause);
      if (!isNext && !(word === clause && /^(FROM|JOIN|INTO|UPDATE)$/.test(word))) continue;
      at += outline.word(at + 1) === "OR" ? 3 : 1;
      if (outline.word(at + 1) === ".") at += 2;
      const name = outline.name(at);
      if (name === undefined && outline.word(at) !== "(") continue;
      const fields = name === undefined ? this.ofSubquery(at) : this.ofName(name);
      found.push({ name: outline.aliasAt(outline.after(at)) ?? name, fields });
    }
    return found;
  }

  /** Its first SELECT names its results. */
  private ofSubquery(open: number): Field[] {
    const { outline } = this;
    for (let at = open + 1; at < outline.after(open); at = outline.after(at)) {
      if (outline.word(at) === "SELECT") return this.resultsOf(at);
    }
    return [];
  }

  private ofName(name: string): Field[] {
    const { outline, schema } = this;
    const isDefined = (_: unknown, at: number) =>
      outline.clause(at) === "WITH" &&
      outline.name(at) === name &&
      /^(\(|AS)$/.test(outline.word(at + 1));
    const defined = outline.tokens.findIndex(isDefined);
    if (defined >= 0) return this.ofCommonTable(defined);
    const isIts = (it: string) => it.toUpperCase() === name;
    const retyped = schema.retyped!.filter((it) => isIts(it.source));
    const names = schema.fields?.[Object.keys(schema.fields).find(isIts) ?? ""] ?? [];
    return names.map((it) => ({
      name: it.toUpperCase(),
      retyped: retyped.find(({ column }) => column === it),
    }));
  }

  private ofCommonTable(at: number): Field[] {
    const { outline } = this;
    const hasNames = outline.word(at + 1) === "(";
    let body = hasNames ? outline.after(at + 1) : at + 1;
    while (outline.word(body) && outline.word(body) !== "(") body++;
    const fields = this.ofSubquery(body);
    if (!hasNames) return fields;
    const names = outline.level(at + 2).filter((it) => outline.word(it) !== ",");
    return names.map((it, n) => ({ ...fields[n], name: nameIn(outline.tokens[it]) }));
  }
}
