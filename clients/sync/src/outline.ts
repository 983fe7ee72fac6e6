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

/** A SELECT, or several that `UNION` and its like combine. */
export interface Compound {
  /** The parenthesis that it stands in, or -1. */
  within: number;
  /** Each begins with SELECT or VALUES. The operator is the one before it, such as `UNION ALL`. */
  arms: { span: Span; operator?: string }[];
  /** The terms of its ORDER BY. */
  order: Span[];
  limit?: Span;
  last: number;
}

export const removesDuplicates = ({ arms }: Compound) =>
  arms.some(({ operator }) => operator && operator !== "UNION ALL");

export class Outline {
  readonly sql: string;
  readonly tokens: Token[];
  /** For each token, the keyword that begins its clause on its own level, or -1. */
  private readonly clauses: number[] = [];
  /** For each token, the SELECT that begins its query on its own level, or else the level's first token. */
  readonly queries: number[] = [];
  private readonly compounds = new Map<number, Compound>();

  constructor(sql: string) {
    this.sql = sql;
    this.tokens = tokensOf(sql);
    const [clauses, queries] = [new Map<number, number>(), new Map<number, number>()];
    this.tokens.forEach((token, at) => {
      if (this.isDisguisedName(at, this.word(clauses.get(token.within) ?? -1))) {
        token.word = `"${token.word.replaceAll("'", "")}"`;
      }
      const { word, within } = token;
      const isOperator = word === "FROM" && this.word(at - 1) === "DISTINCT";
      if (CLAUSES.has(word) && !isOperator) clauses.set(within, at);
      if (word === "SELECT") queries.set(within, at);
      // These belong to the INSERT, and not to its SELECT.
      if (word === "CONFLICT" || word === "RETURNING") queries.delete(within);
      this.clauses.push(clauses.get(within) ?? -1);
      this.queries.push(queries.get(within) ?? within + 1);
    });
  }

  /** SQLite takes some keywords for names where they begin no clause, and a string for a result's alias. */
  private isDisguisedName(at: number, clause: string): boolean {
    const [before, word] = [this.word(at - 1), this.word(at)];
    if (word === "WINDOW") return this.word(at + 2) !== "AS";
    if (word === "PARTITION") return this.word(at + 1) !== "BY";
    if (word === "CONFLICT") return before !== "ON";
    const followsValue =
      before === "AS" || (this.endsValue(at - 1) && !/^(X|ESCAPE)$/.test(before));
    return word[0] === "'" && clause === "SELECT" && followsValue;
  }

  /** Whether its parentheses match, and no list breaks off. */
  get isWhole(): boolean {
    const breaksOff = (at: number) =>
      (this.word(at) === "," || /^(ORDER|GROUP)$/.test(this.word(at - 1))) &&
      /^[);]?$/.test(this.word(at + 1));
    if (this.tokens.some((_, at) => breaksOff(at))) return false;
    const count = (word: string) => this.tokens.filter((it) => it.word === word).length;
    return count(")") === count("(") && this.tokens.every((it) => it.word !== "(" || it.close);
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

  /** Each result of a SELECT, and the place of its alias. */
  results(query: number): { value: Span; alias?: number }[] {
    const listed = this.level(query).filter((it) => this.clause(it) === "SELECT");
    const items: number[][] = [[]];
    for (const at of listed.slice(/^(DISTINCT|ALL)$/.test(this.word(query + 1)) ? 2 : 1)) {
      if (COMPOUNDS.has(this.word(at)) || this.word(at) === ";") break;
      if (this.word(at) === ",") items.push([]);
      else items[items.length - 1].push(at);
    }
    return items.flatMap((item) => {
      const last = item[item.length - 1];
      const isBare =
        this.endsValue(last - 1) &&
        !/^(OVER|ESCAPE)$/.test(this.word(last - 1)) &&
        this.word(last) !== "END" &&
        this.name(last);
      const skipped = this.word(last - 1) === "AS" ? 2 : isBare && item.length > 1 ? 1 : 0;
      const value: Span = [item[0], this.after(item[item.length - 1 - skipped]) - 1];
      return item.length ? [{ value, alias: skipped ? last : undefined }] : [];
    });
  }

  /** The query that these parentheses hold, or that of the statement itself. It may have no arm. */
  compoundIn(within: number): Compound {
    const known = this.compounds.get(within);
    if (known) return known;
    const found: Compound = { within, arms: [], order: [], last: within };
    let [open, operator]: [Span?, string?] = [];
    for (let at = within + 1; !/^(|[);]|RETURNING)$/.test(this.word(at)); at = this.after(at)) {
      const word = this.word(at);
      if (word === "ON" && this.word(at + 1) === "CONFLICT") break;
      if (word === "SELECT" || word === "VALUES") {
        found.arms.push({ span: (open = [at, at]), operator });
      } else if (COMPOUNDS.has(word)) {
        [open, operator] = [undefined, this.word(at + 1) === "ALL" ? "UNION ALL" : word];
      } else if (word === "LIMIT") {
        found.limit = open = [at, at];
      } else if (this.clause(at) === "ORDER" && /^(ORDER|BY|,)$/.test(word)) {
        if (word !== "ORDER") found.order.push((open = [at + 1, at + 1]));
      } else if (open) {
        open[1] = this.after(at) - 1;
      }
      found.last = this.after(at) - 1;
    }
    this.compounds.set(within, found);
    return found;
  }

  compoundAt(at: number): Compound {
    return this.compoundIn(this.tokens[at].within);
  }

  /** Whether these parentheses hold a query, and not tables or values. */
  holdsQuery(open: number): boolean {
    return this.word(open) === "(" && /^(SELECT|WITH|VALUES)$/.test(this.word(open + 1));
  }

  /** Whether a token stands where tables are named. */
  isAmongTables(at: number): boolean {
    const [clause, { within }] = [this.clause(at), this.tokens[at]];
    if (/^(ON|USING)$/.test(clause)) return this.word(at - 1) === ",";
    if (clause) return /^(FROM|JOIN|INTO|UPDATE|WITH)$/.test(clause);
    return (
      within >= 0 && /^(FROM|JOIN|,|\()$/.test(this.word(within - 1)) && this.isAmongTables(within)
    );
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
