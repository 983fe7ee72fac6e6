// Tells whether a recursive query can carry a retyped column's values as they were written.
//
// Nothing can be put between its steps, so the arms must convert a result if its spelling could change which
// rows are duplicates, or which comes next.

import { type Compound, type Outline, removesDuplicates } from "./outline.js";
import type { Field } from "./scopes.js";

/** For the result in this place of each arm. */
export function mayKeepWritten(
  outline: Outline,
  compound: Compound,
  arms: Field[][],
  place: number,
): boolean {
  const names = arms.flatMap((it) => [it[place]?.name, it[place]?.retyped?.column.toUpperCase()]);
  const isSorted = compound.order.some(([first, last]) =>
    outline.tokens
      .slice(first, last + 1)
      .some(
        ({ word }, n) =>
          Number(word) === place + 1 || names.includes(outline.name(first + n) ?? ""),
      ),
  );
  if (isSorted) return false;
  // `x IN name` would compare the results as they are.
  const isList = outline.tokens.some(({ word }, at) => word === "IN" && outline.name(at + 1));
  return !isList && (!removesDuplicates(compound) || comesWithItsKey(arms, place));
}

/** If each arm also gives the key of the row that has the value, equal rows spell it alike. */
function comesWithItsKey(arms: Field[][], place: number): boolean {
  const { table, column } = arms[0][place].origin ?? {};
  if (!table?.key.length || column === undefined) return false;
  const gives = (n: number, id: number) =>
    arms.every((arm) => {
      const origin = arm[n]?.origin;
      return (
        origin?.table === table && origin.column === id && origin.at === arm[place]?.origin?.at
      );
    });
  return gives(place, column) && table.key.every((id) => arms[0].some((_, n) => gives(n, id)));
}
