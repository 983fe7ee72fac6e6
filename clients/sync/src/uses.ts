// Tells where the home takes a retyped column's value by its type, and where as it was written.

import { unconvertible } from "./conversions.js";
import { COMPOUNDS, GROUPING, type Outline, type Span, removesDuplicates, set } from "./outline.js";
import type { Field, Scopes } from "./scopes.js";

const ON_TEXT = set("|| -> ->> LIKE GLOB REGEXP MATCH ESCAPE");
/** The functions whose result may be an argument, untouched. */
const PASSING = set(
  "COALESCE IFNULL IIF IF LAG LEAD FIRST_VALUE LAST_VALUE NTH_VALUE LIKELY UNLIKELY LIKELIHOOD",
);
/** What may precede a parenthesis whose items are compared or calculated with. */
const COMPARING = set(
  "IN MIN MAX NULLIF SUM TOTAL AVG ABS SIGN ROUND CEIL CEILING FLOOR TRUNC SQRT EXP LN LOG LOG2 LOG10 POW " +
    "POWER MOD DEGREES RADIANS SIN COS TAN ASIN ACOS ATAN ATAN2 SINH COSH TANH ASINH ACOSH ATANH",
);
/** The aggregates that show their values, which `DISTINCT` would have to convert too. */
const LISTING = set("GROUP_CONCAT JSON_GROUP_ARRAY JSONB_GROUP_ARRAY");
/** The tokens of which the operators that compare are made. */
const COMPARISON = set("= < > ! IS NOT");
const OPENS_CONDITION = set("SELECT WHERE ON HAVING AND OR NOT WHEN THEN ELSE ( ,");
/** The words that may follow a whole value in a list. */
const AFTER_ITEM = set(", ) ; FROM WHERE GROUP HAVING ORDER LIMIT RETURNING ON");
const AFTER_TERM = set("ASC DESC NULLS COLLATE WINDOW");

export class Uses {
  private readonly outline: Outline;
  private readonly scopes: Scopes;
  private compared = new Set<number>();
  private uncompared?: number;

  constructor(outline: Outline, scopes: Scopes) {
    this.outline = outline;
    this.scopes = scopes;
  }

  /** What a name or a number stands for. */
  meaningOf([first, last]: Span): Field | undefined {
    const { outline, scopes } = this;
    const [clause, query] = [outline.clause(first), outline.queries[first]];
    // A compound query can be ordered only by its results as they are.
    if (clause === "ORDER" && outline.compoundAt(first).arms.length > 1) return undefined;
    if (outline.isAmongTables(first)) return undefined;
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
      isTerm &&
      clause === "ORDER" &&
      scopes.resultsOf(query).find((it) => it.isNamed && it.name === name);
    return result || scopes.find([first, last]);
  }

  /** The other column, if a whole condition says just that the two are equal, as a join's does. */
  equatedWith([first, last]: Span): Field | undefined {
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

  /** Whether a column's collation counts here. Once it is spelled out, it would override any other. */
  hasItsCollation([first, last]: Span): boolean {
    const { outline } = this;
    const [before, { within }] = [outline.word(first - 1), outline.tokens[first]];
    const isArgument = /^[(,]$/.test(before) && /^[),]$/.test(outline.word(last + 1));
    if (isArgument && PASSING.has(outline.word(within - 1))) return false;
    if (/^(THEN|ELSE)$/.test(before) && /^(WHEN|ELSE|END)$/.test(outline.word(last + 1)))
      return false;
    let [left, right] = [first - 1, last + 1];
    while (COMPARISON.has(outline.word(left))) left--;
    const other = left < first - 1 && outline.columnAt(left);
    if (other && this.scopes.find(other) && OPENS_CONDITION.has(outline.word(other[0] - 1)))
      return false;
    if (!COMPARISON.has(outline.word(right))) return true;
    const goesOn = () => !this.endsItem(right - 1) && !OPENS_CONDITION.has(outline.word(right));
    while (outline.word(right) === "(" || outline.word(right) === "NOT" || goesOn()) {
      if (outline.word(right) === "COLLATE") return false;
      right = outline.after(right);
    }
    return true;
  }

  private endsItem(last: number): boolean {
    const next = this.outline.word(last + 1);
    return !next || AFTER_ITEM.has(next) || COMPOUNDS.has(next);
  }

  /** Whether the home takes the value of these tokens by its type, and not as it was written. */
  isConverted(first: number, last: number): boolean {
    const { outline } = this;
    const word = (at: number) => outline.word(at);
    const [before, after] = [word(first - 1), word(last + 1)];
    const [clause, { within }] = [outline.clause(first), outline.tokens[first]];
    if (ON_TEXT.has(before) || ON_TEXT.has(after === "NOT" ? word(last + 2) : after)) return false;
    if (outline.isAmongTables(first) || clause === "USING") return false;
    const isResult =
      /^(SELECT|RETURNING)$/.test(clause) &&
      /^(SELECT|RETURNING|DISTINCT|ALL|,)$/.test(before) &&
      (this.endsItem(last) || outline.aliasAt(last + 1) !== undefined);
    if (isResult) {
      const query = outline.queries[first];
      return this.convertsResult(
        query,
        this.scopes.resultsOf(query).findIndex((it) => it.value![0] === first),
      );
    }
    if (after === "COLLATE") return this.isConverted(first, last + 2);
    if (/^(THEN|ELSE)$/.test(before) && /^(WHEN|ELSE|END)$/.test(after)) {
      return this.isConverted(outline.edgeOfCase(first, -1), outline.edgeOfCase(last, 1));
    }
    if (clause === "SET") {
      const isTarget = (at: number) => /^(SET|,)$/.test(word(at - 1));
      const target = word(first - 2) === ")" ? this.openingOf(first - 2) : first - 2;
      if (isTarget(first) || (before === "=" && isTarget(target) && this.endsItem(last)))
        return false;
    }
    if (before === "DISTINCT" && LISTING.has(word(within - 1))) {
      throw unconvertible(
        `${word(within - 1).toLowerCase()}(DISTINCT …)`,
        "read from a SELECT DISTINCT",
      );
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

  /** Whether a query gives the values in this place of its results by their types. */
  convertsResult(query: number, place: number): boolean {
    const { outline, scopes } = this;
    const compound = outline.compoundAt(query);
    const { within, arms, order } = compound;
    if (query === this.uncompared) return false;
    if (this.compared.has(query) || this.isOperand(within)) return true;
    // The home sorts a compound as a table.
    const isTable = within >= 0 && outline.isAmongTables(within);
    if (isTable || (arms.length > 1 && order.length)) {
      const retyped = scopes.columnsOf(compound)[place]?.retyped;
      return !retyped || (isTable && !!retyped.isRespelled);
    }
    const isDistinct = outline.word(query + 1) === "DISTINCT" || removesDuplicates(compound);
    return isDistinct && !scopes.resultsOf(query)[place]?.retyped;
  }

  /** Takes a query's results for values that are compared, while `work` runs. */
  comparing<T>(query: number, work: () => T): T {
    const before = this.compared;
    this.compared = new Set([...before, query]);
    const result = work();
    this.compared = before;
    return result;
  }

  /** Takes a query's results as they were written, while `work` runs. */
  notComparing<T>(query: number, work: () => T): T {
    const before = this.uncompared;
    this.uncompared = query;
    const result = work();
    this.uncompared = before;
    return result;
  }

  /** Whether a subquery's results are compared or calculated with, and not read as a table. */
  private isOperand(open: number): boolean {
    const before = this.outline.word(open - 1);
    if (open < 0 || /^(EXISTS|AS|MATERIALIZED)$/.test(before)) return false;
    return before === "IN" || this.isConverted(open, this.outline.after(open) - 1);
  }
}
