// Splits a statement into tokens, each of which knows its place and its parentheses.

const TOKEN =
  /[ \t\n\f\r\ufeff]+|--[^\n]*|\/\*[^]*?(?:\*\/|$)|((?:'[^']*')+|(?:"[^"]*")+|(?:`[^`]*`)+|\[[^\]]*\]|[:@?]?[\w$\x80-\uffff]+|\|\||->>?|[^])/g;

export interface Token {
  /** In upper case, with any quotes. */
  word: string;
  /** Where it starts and ends in the statement. */
  start: number;
  end: number;
  /** The place of the parenthesis that it stands in, or -1. */
  within: number;
  /** For an opening parenthesis, the place of the closing one. */
  close?: number;
}

export function tokensOf(sql: string): Token[] {
  const tokens: Token[] = [];
  let within = -1;
  for (const { 1: text, index: start } of sql.matchAll(TOKEN)) {
    if (!text) continue;
    if (text === ")" && within >= 0) {
      tokens[within].close = tokens.length;
      within = tokens[within].within;
    }
    tokens.push({ word: text.toUpperCase(), start, end: start + text.length, within });
    if (text === "(") within = tokens.length - 1;
  }
  return tokens;
}

/** The token as a name, in upper case and without its quotes. A string has none. */
export function nameIn(token?: Token): string | undefined {
  const word = token?.word ?? "";
  if (/^["`]/.test(word)) return word.slice(1, -1).replaceAll(word[0] + word[0], word[0]);
  if (word[0] === "[") return word.slice(1, -1);
  return /^[A-Z_\x80-\uffff]/.test(word) ? word : undefined;
}
