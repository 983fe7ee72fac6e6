// Reads as much of a statement's structure as it takes to tell what its names mean. Places are those of tokens.

import { type Token, nameIn, tokensOf } from "./tokens.js";

export const set = (words: string) => new Set(words.split(" "));

const CLAUSES = set(
  "SELECT FROM JOIN ON USING WHERE GROUP HAVING WINDOW ORDER PARTITION LIMIT SET VALUES RETURNING " +
    "INTO UPDATE CONFLICT WITH",
);
/** The words after which a value begins, and a parenthesis only groups. */
export const GROUPING = set(
  "SELECT DISTINCT ALL WHERE ON HAVING BY AND OR NOT IS BETWEEN CASE WHEN THEN ELSE RETURNING " +
    "LIKE GLOB FROM VALUES",
);
const OPERATORS = set("AND OR NOT IS IN BETWEEN ISNULL NOTNULL COLLATE LIKE GLOB REGEXP MATCH");
export const COMPOUNDS = set("UNION EXCEPT INTERSECT");
const JOINS = set("NATURAL LEFT RIGHT FULL INNER CROSS INDEXED DEFAULT");

/** The first and the last token of something. */
export type Span = [number, number];

export class Outline {
  readonly sql: string;
  readonly tokens: Token[];
  /** For each token, the keyword that begins its clause on its own level, or -1. */
  private readonly clauses: number[] = [];
  /** For each token, the SELECT that begins its query on its own level, or else the level's first token. */
  readonly queries: number[] = [];

  constructor(sql: string) {
    this.sql = sql;
    this.tokens = tokensOf(sql);
    const [clauses, queries] = [new Map<number, number>(), new Map<number, number>()];
    this.tokens.forEach(({ word, within }, at) => {
      const isOperator = word === "FROM" && this.word(at - 1) === "DISTINCT";
      if (CLAUSES.has(word) && !isOperator) clauses.set(within, at);
      if (word === "SELECT") queries.set(within, at);
      // These belong to the INSERT, and not to its SELECT.
      if (word === "CONFLICT" || word === "RETURNING") queries.delete(within);
      this.clauses.push(clauses.get(within) ?? -1);
      this.queries.push(queries.get(within) ?? within + 1);
    });
  }

  word(at: number): string {
    return this.tokens[at]?.word ?? "";
  }

  name(at: number): string | undefined {
    const word = this.word(at);
    const isKeyword = [CLAUSES, GROUPING, OPERATORS, COMPOUNDS].some((it) => it.has(word));
    return isKeyword ? undefined : nameIn(this.tokens[at]);
  }

  clause(at: number): string {
    return this.word(this.clauses[at]);
  }

  text([first, last]: Span): string {
    return this.sql.slice(this.tokens[first].start, this.tokens[last].end);
  }

  /** The token after this one, or after its parentheses. */
  after(at: number): number {
    return (this.tokens[at]?.close ?? at) + 1;
  }

  /** The tokens of a query that are in none of its parentheses. */
  level(query: number): number[] {
    const found = [];
    for (let at = query; this.tokens[at] && this.word(at) !== ")"; at = this.after(at)) {
      if (this.queries[at] === query) found.push(at);
    }
    return found;
  }

  endsValue(at: number): boolean {
    return /^[)\d'?:@$]/.test(this.word(at)) || this.name(at) !== undefined;
  }

  /** The name of a column that ends at this token, with its table's, if it can be one. */
  columnAt(last: number): Span | undefined {
    if (this.name(last) === undefined || /^[(.]$/.test(this.word(last + 1))) return undefined;
    // What follows a value is an alias, or a keyword such as DESC or END.
    if (/^(AS|COLLATE|OVER)$/.test(this.word(last - 1)) || this.endsValue(last - 1))
      return undefined;
    let first = last;
    while (this.word(first - 1) === ".") first -= 2;
    return [first, last];
  }

  /** The alias that begins at this token, if one does. */
  aliasAt(at: number): string | undefined {
    if (this.word(at) === "AS") return nameIn(this.tokens[at + 1]);
    return JOINS.has(this.word(at)) ? undefined : this.name(at);
  }

  /** Each result of a SELECT, without its alias. */
  results(query: number): { value: Span; alias?: string }[] {
    const listed = this.level(query).filter((it) => this.clause(it) === "SELECT");
    const items: number[][] = [[]];
    for (const at of listed.slice(/^(DISTINCT|ALL)$/.test(this.word(query + 1)) ? 2 : 1)) {
      if (COMPOUNDS.has(this.word(at)) || this.word(at) === ";") break;
      if (this.word(at) === ",") items.push([]);
      else items[items.length - 1].push(at);
    }
    return items.flatMap((item) => {
      const last = item[item.length - 1];
      const isBare = this.endsValue(last - 1) && this.word(last) !== "END" && this.name(last);
      const skipped = this.word(last - 1) === "AS" ? 2 : isBare && item.length > 1 ? 1 : 0;
      const value: Span = [item[0], this.after(item[item.length - 1 - skipped]) - 1];
      return item.length ? [{ value, alias: skipped ? nameIn(this.tokens[last]) : undefined }] : [];
    });
  }

  /** The CASE before a token, or the END after it, of the expression that it stands in. */
  edgeOfCase(at: number, step: 1 | -1): number {
    const isEnd = () => this.word(at) === "END" && this.endsValue(at - 1);
    for (let depth = 0; depth >= 0 && this.tokens[at + step];) {
      at += step;
      depth += step * (Number(this.word(at) === "CASE") - Number(isEnd()));
    }
    return at;
  }
}
