// Has an app's statement compare a retyped column as the home does.
//
// Such a column keeps '007' beside 7, which SQLite allows only if it declares no type. So each use of it
// is converted here, except where the home takes the value as it was written: in results and as text.

import { conversion, unconvertible, valueAs } from "./conversions.js";
import { type Result, merged } from "./merging.js";
import { type Compound, Outline, type Span, removesDuplicates } from "./outline.js";
import type { Schema } from "./protocol.js";
import { type Field, Scopes } from "./scopes.js";
import { Uses } from "./uses.js";

export interface Converted {
  sql: string;
  /** Gives the values for its parameters, which may have been repeated or moved. */
  arrange<T>(params: T[]): T[];
  /** Gives a result's name as the app's own text would have made it. */
  restore(name: string): string;
}

/** Until the text is complete, a `?` is written as its number between two of these. No statement has one. */
const MARK = "\0";

export function convertRetyped(schema: Schema, sql: string): Converted {
  const outline = schema.retyped && new Outline(sql);
  // SQLite will say what is wrong with any other text.
  if (!outline?.isWhole) return { sql, arrange: (it) => it, restore: (it) => it };
  const rewriter = new Rewriter(schema, outline);
  const text = rewriter.write([0, outline.tokens.length - 1]);
  const order = text.split(MARK).flatMap((it, n) => (n % 2 ? Number(it) : []));
  const isInOrder = order.every((it, n) => it === n);
  if (!isInOrder && outline.tokens.some((it) => /^[?:@$]./.test(it.word))) {
    throw unconvertible("a statement with two kinds of parameter", "use only ?");
  }
  const plain = (it: string) =>
    it
      .split(MARK)
      .filter((_, n) => n % 2 === 0)
      .join("?");
  const edits = [...rewriter.edits].sort(([one], [other]) => other.length - one.length);
  return {
    sql: plain(text),
    arrange: (params) =>
      isInOrder || params.length !== new Set(order).size ? params : order.map((it) => params[it]),
    restore: (name) => edits.reduce((it, [now, was]) => it.split(plain(now)).join(was), name),
  };
}

function checkIsAsWritten({ retyped }: Field): void {
  if (!retyped?.isRespelled) return;
  throw unconvertible(
    "this recursive query and also give as it was written",
    "join the query's rows to the column's table, and read it there",
  );
}

/** The text that takes the place of some tokens, and the last of those. */
type Edit = [text: string, last: number];

class Rewriter {
  readonly outline: Outline;
  /** What each new piece of text has replaced. */
  readonly edits = new Map<string, string>();
  private readonly schema: Schema;
  private readonly scopes: Scopes;
  private readonly uses: Uses;
  /** The number of each `?`, by its place. */
  private readonly parameters = new Map<number, number>();
  /** The query whose `ORDER BY` term is being moved among its results, where no alias is visible. */
  private sorted?: number;

  constructor(schema: Schema, outline: Outline) {
    this.schema = schema;
    this.outline = outline;
    this.scopes = new Scopes(schema, outline);
    this.uses = new Uses(outline, this.scopes);
    for (const [at, { word }] of outline.tokens.entries()) {
      if (word === "?") this.parameters.set(at, this.parameters.size);
    }
  }

  write([first, last]: Span): string {
    const { sql, tokens } = this.outline;
    let [text, done] = ["", tokens[first].start];
    for (let at = first; at <= last; at++) {
      const edit = this.editAt(at);
      if (!edit) continue;
      const mayBeInName = !this.parameters.has(at) && this.sorted === undefined;
      if (mayBeInName) this.edits.set(edit[0], this.outline.text([at, edit[1]]));
      text += sql.slice(done, tokens[at].start) + edit[0];
      [at, done] = [edit[1], tokens[edit[1]].end];
    }
    return text + sql.slice(done, tokens[last].end);
  }

  writeAsResult(term: Span): string {
    const before = this.sorted;
    this.sorted = this.outline.queries[term[0]];
    const text = this.write(term);
    this.sorted = before;
    return text;
  }

  /** Each with both of its forms, and with stars spelled out. */
  resultsOf(query: number): Result[] {
    const { outline, scopes, uses } = this;
    for (const { value } of outline.results(query)) this.checkIsKnown(value);
    return scopes.resultsOf(query).map((it, place) => {
      const isStarred = outline.word(it.value![1]) === "*";
      const isKept = it.retyped && !uses.convertsResult(query, place);
      if (isKept) checkIsAsWritten(it);
      const written = () => it.sql ?? this.write(it.value!);
      const converted = it.retyped && it.sql ? conversion(it.retyped, it.sql) : undefined;
      return {
        ...it,
        converted: converted ?? (isStarred ? it.sql! : this.compared(it.value!)),
        written: isKept ? written() : undefined,
      };
    });
  }

  private editAt(at: number): Edit | undefined {
    const { outline } = this;
    const word = outline.word(at);
    if (word === "?") return [MARK + this.parameters.get(at) + MARK, at];
    if (word === "SELECT" || word === "VALUES") return this.ofQuery(at);
    if (word === "USING") return this.ofUsing(at);
    if (outline.word(at - 1) === ".") return undefined;
    let last = at;
    while (outline.word(last + 1) === ".") last += 2;
    if (outline.word(last) === "*") return this.ofStar([at, last]);
    const isValue = outline.columnAt(last) || (at === last && /^\d+$/.test(word));
    if (!isValue) return undefined;
    const spelled = this.ofHiddenAlias([at, last]);
    const text = this.ofValue([at, last]) ?? spelled;
    return text ? [text, last] : undefined;
  }

  /** What an alias stands for, if it is being moved to where aliases are not visible. */
  private ofHiddenAlias(name: Span): string | undefined {
    const { outline, scopes, sorted, uses } = this;
    if (sorted === undefined) return undefined;
    const { value, isNamed } = scopes.find(name) ?? {};
    if (!value || !isNamed || outline.queries[value[0]] !== sorted) return undefined;
    // A subquery's tables, or a function's unknown columns, could give a name another meaning.
    let isSure = scopes.starred([sorted, sorted]).every((it) => it.fields.length);
    for (let at = name[0]; at > sorted; at = outline.tokens[at].within) {
      isSure &&= !outline.holdsQuery(at);
    }
    if (isSure && uses.isConverted(...name)) return `(${this.compared(value)})`;
    if (isSure) return `(${uses.notComparing(sorted, () => this.write(value))})`;
    throw unconvertible(
      "this ORDER BY",
      "put the SELECT DISTINCT in a subquery, and sort outside it",
    );
  }

  private ofValue(span: Span): string | undefined {
    const { outline, uses } = this;
    const [first, last] = span;
    const field = uses.meaningOf(span);
    if (!field) return undefined;
    if (field.retyped?.isRespelled && !uses.isConverted(first, last)) checkIsAsWritten(field);
    const { retyped, sql, value } = field;
    if (!sql) {
      // It is the alias or the number of a result, which may pass a retyped column's values on.
      if (!value || !uses.isConverted(first, last)) return undefined;
      const compared = this.compared(value);
      return compared === this.write(value) ? undefined : `(${compared})`;
    }
    const { within } = outline.tokens[first];
    if (retyped && outline.word(within - 1) === "CONFLICT") {
      return this.hasConvertedKey(retyped.source, within)
        ? `(${valueAs(retyped.type, sql)})`
        : undefined;
    }
    if (!retyped || !uses.isConverted(first, last)) return field.needsTable ? sql : undefined;
    const collation = uses.hasItsCollation(span) ? retyped.collation : "BINARY";
    const text = conversion(
      { ...retyped, collation },
      sql,
      uses.equatedWith(span)?.retyped?.type === retyped.type,
    );
    const results =
      outline.clause(first) === "SELECT" ? outline.results(outline.queries[first]) : [];
    const needsName = results.some((it) => String(it.value) === String(span) && !it.alias);
    return needsName ? `${text} AS ${field.label}` : text;
  }

  /** A result, as a value that is compared. */
  private compared(value: Span): string {
    return this.uses.comparing(this.outline.queries[value[0]], () => this.write(value));
  }

  /** Whether an upsert's target, in these parentheses, has an index of converted values. */
  private hasConvertedKey(table: string, open: number): boolean {
    const { outline } = this;
    const terms = outline.level(open + 1).filter((it) => /^[(,]$/.test(outline.word(it - 1)));
    const wanted = String(terms.map((it) => outline.name(it)).sort());
    const isWanted = (columns: string[]) =>
      String(columns.map((it) => it.toUpperCase()).sort()) === wanted;
    return !!this.schema.convertedKeys?.some((it) => it.table === table && isWanted(it.columns));
  }

  private ofStar(star: Span): Edit | undefined {
    const { outline, scopes, uses } = this;
    const [first, query] = [star[0], outline.queries[star[0]]];
    if (outline.clause(first) !== "SELECT") return undefined;
    const own = [...scopes.resultsOf(query).entries()].filter(
      ([, it]) => String(it.value) === String(star) && outline.word(it.value![1]) === "*",
    );
    const converts = ([place, it]: [number, Field]) =>
      it.retyped && uses.convertsResult(query, place);
    const isShown = outline.word(outline.tokens[first].within - 1) !== "EXISTS";
    for (const it of own) if (isShown && !converts(it)) checkIsAsWritten(it[1]);
    if (!own.some((it) => converts(it) || (it[1].needsTable && first === star[1])))
      return undefined;
    this.checkIsKnown(star);
    const spell = ([place, it]: [number, Field]) =>
      `${converts([place, it]) ? conversion(it.retyped!, it.sql!) : it.sql} AS ${it.label}`;
    return [own.map(spell).join(", "), star[1]];
  }

  private checkIsKnown(result: Span): void {
    if (this.outline.word(result[1]) !== "*") return;
    const isKnown = (fields: Field[]) => fields.length && fields.every((it) => it.name);
    if (this.scopes.starred(result).every((it) => isKnown(it.fields))) return;
    throw unconvertible("this query's *", "name its columns");
  }

  private ofUsing(at: number): Edit | undefined {
    const tests = this.scopes.pairsOf(at)?.map((pair) => {
      const areAlike = pair[0].retyped?.type === pair[1].retyped?.type;
      const [left, right] = pair.map(({ retyped, sql }, n) => {
        // The left one's collation decides.
        const collation = n ? "BINARY" : (retyped?.collation ?? "");
        return retyped ? conversion({ ...retyped, collation }, sql!, areAlike) : sql;
      });
      return `${left} = ${right}`;
    });
    return tests && [`ON ${tests.join(" AND ")}`, this.outline.after(at + 1) - 1];
  }

  private ofQuery(at: number): Edit | undefined {
    const { outline, scopes, uses } = this;
    const whole = outline.compoundAt(at);
    if (outline.word(whole.within - 1) === "EXISTS" && whole.arms.length === 1) return undefined;
    const keepsWritten = ({ arms }: Compound) =>
      arms.some(({ span: [query] }) =>
        scopes.resultsOf(query).some((it, n) => it.retyped && !uses.convertsResult(query, n)),
      );
    const isRecursive = whole.arms.length > 1 && scopes.isRecursive(whole);
    if (isRecursive) {
      // Its columns are settled before any of its steps is read. Its arms then convert what it compares.
      scopes.columnsOf(whole);
      if (removesDuplicates(whole)) return undefined;
    }
    const isWhole =
      !isRecursive && whole.arms.length > 1 && (removesDuplicates(whole) || whole.order.length > 0);
    if (isWhole ? whole.arms[0].span[0] !== at : outline.word(at + 1) !== "DISTINCT")
      return undefined;
    const { span } = whole.arms.find((it) => it.span[0] === at) ?? whole.arms[0];
    const alone = { within: whole.within, arms: [{ span }], order: [], last: span[1] };
    const part = isWhole || whole.arms.length === 1 ? whole : alone;
    return keepsWritten(part) ? [merged(this, part), part.last] : undefined;
  }
}
