// Rewrites a query that removes duplicates, or sorts a compound, while a result has a retyped column's values.
//
// SQLite would go by the results as they are, and those must stay as they were written. So the arms give both
// forms, and an outer query groups and sorts by the converted one.

import { unconvertible } from "./conversions.js";
import { type Compound, type Outline, type Span, removesDuplicates } from "./outline.js";
import type { Field } from "./scopes.js";

/** One result of an arm. */
export interface Result extends Field {
  converted: string;
  /** Set if it has to be given as it was written. */
  written?: string;
}

export interface Writer {
  outline: Outline;
  write(span: Span): string;
  /** A term of `ORDER BY`, as it can stand among its query's results. */
  writeAsResult(term: Span): string;
  resultsOf(query: number): Result[];
}

const column = (kind: string, place: number) => `_tidewater_${kind}_${place}`;

export function merged(writer: Writer, compound: Compound): string {
  const { outline } = writer;
  const { arms, limit } = compound;
  const isDistinct = (at: number) => outline.word(at + 1) === "DISTINCT";
  const groups = arms.length === 1 || removesDuplicates(compound);
  const keepsSome = groups
    ? arms[arms.length - 1].operator === "UNION ALL"
    : arms.some(({ span }) => isDistinct(span[0]));
  if (keepsSome || arms.some(({ span }) => outline.word(span[0]) === "VALUES")) {
    throw unconvertible("this compound query", "put each of its parts in a subquery of its own");
  }
  const results = arms.map(({ span }) => writer.resultsOf(span[0]));
  const carried: string[] = [];
  const order = compound.order.map((term) => {
    const [value, rest] = split(outline, term);
    const place = placeOf(outline, value, results);
    if (place >= 0) return column("key", place) + rest;
    if (arms.length > 1) throw unconvertible("this ORDER BY", "give the number of a result");
    return column("term", carried.push(writer.writeAsResult(value)) - 1) + rest;
  });
  const parts = arms.map(({ span: [query, last] }, n) => {
    const { value, alias = value[1] } = outline.results(query).pop()!;
    const keys = results[n].map((it) => `${it.converted} AS ${it.label}`);
    const all = [...keys, ...results[n].map((it) => it.written ?? "NULL"), ...carried, n];
    return `SELECT ${all.join(", ")} ${alias < last ? writer.write([alias + 1, last]) : ""}`;
  });
  const [keys, written] = ["key", "written"].map((it) => results[0].map((_, n) => column(it, n)));
  const names = [
    ...keys,
    ...written,
    ...carried.map((_, n) => column("term", n)),
    "_tidewater_arm",
  ];
  const shown = results[0].map(({ label }, n) => {
    // Only a bare column keeps its type and its collation for a query that reads this one.
    const isWritten = results.some((arm) => arm[n]?.written);
    return `${isWritten ? `coalesce(${written[n]}, ${keys[n]})` : keys[n]} AS ${label}`;
  });
  return [
    `SELECT ${shown.join(", ")} FROM (WITH _tidewater_arms(${names.join(", ")})`,
    `AS (${parts.join(" UNION ALL ")}) SELECT * FROM _tidewater_arms)`,
    groups ? `GROUP BY ${keys.join(", ")} HAVING ${isKept(compound)}` : "WHERE 1",
    order.length ? `ORDER BY ${order.join(", ")}` : "",
    limit ? writer.write(limit) : "",
  ].join(" ");
}

/** Whether a group of equal rows is among the results, by the arms that they come from. */
function isKept({ arms }: Compound): string {
  return arms.reduce((earlier, { operator }, n) => {
    const has = `sum(_tidewater_arm = ${n}) > 0`;
    const joint = operator === "EXCEPT" ? "AND NOT" : operator === "INTERSECT" ? "AND" : "OR";
    return operator ? `(${earlier}) ${joint} ${has}` : has;
  }, "");
}

/** A term's value, and the text that says how to sort it. */
function split(outline: Outline, [first, last]: Span): [Span, string] {
  let end = last;
  if (outline.word(end - 1) === "NULLS") end -= 2;
  if (end > first && /^(ASC|DESC)$/.test(outline.word(end))) end--;
  if (outline.word(end - 1) === "COLLATE") end -= 2;
  return [[first, end], end < last ? ` ${outline.text([end + 1, last])}` : ""];
}

/** The result that a term names, counts or repeats, or -1. */
function placeOf(outline: Outline, [first, last]: Span, arms: Result[][]): number {
  if (first === last && /^\d+$/.test(outline.word(first))) return Number(outline.word(first)) - 1;
  const words = ([from, to]: Span) =>
    String(outline.tokens.slice(from, to + 1).map((it) => it.word));
  const name = first === last && outline.name(first);
  const tests = [
    (it: Result) => it.name === name,
    (it: Result) => words(it.value!) === words([first, last]) && !words(it.value!).includes("?"),
  ];
  const places = arms.flatMap((results) => tests.map((test) => results.findIndex(test)));
  return places.find((it) => it >= 0) ?? -1;
}
