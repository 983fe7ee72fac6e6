// SQL that finds text whatever its case, in any script. SQLite's own `lower` knows only ASCII.

/** No later code point has a case or a decomposition that matters here. */
const LAST_CASED = 0x1e943;

/** @type {[string, string][] | undefined} Each character that folding changes, and what into. */
let folds;

/** So that "Ü", "ü" and "u" with a combining mark are alike, and so are "ß" and "SS". */
function fold(/** @type {string} */ text) {
  const each = [...text].map((sign) => sign.toLowerCase().toUpperCase().toLowerCase());
  return each.join("").normalize("NFD").replaceAll("i\u0307", "i");
}

/** @param {string} text */
function literal(text) {
  return `char(${[...text].map((sign) => sign.codePointAt(0))})`;
}

/**
 * A condition that holds if any of the expressions contains the text, and its one argument.
 * @type {(expressions: string[], text: string) => {condition: string, argument: string}}
 */
export function contains(expressions, text) {
  folds ??= Array.from({ length: LAST_CASED - 0x7f }, (_, n) => String.fromCodePoint(0x80 + n))
    .map((sign) => /** @type {[string, string]} */ ([sign, fold(sign)]))
    .filter(([sign, folded]) => sign !== folded);
  const argument = fold(text);
  // Only the characters that can be part of a match need folding.
  const needed = folds.filter(([, folded]) => argument.includes(folded));
  const folded = (/** @type {string} */ expression) =>
    needed.reduce(
      (sql, [sign, into]) => `replace(${sql}, ${literal(sign)}, ${literal(into)})`,
      `lower(${expression})`,
    );
  const condition = expressions.map((it) => `instr(${folded(it)}, ?1)`).join(" OR ");
  return { condition, argument };
}
