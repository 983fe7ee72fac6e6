// Keeps a database's name from leading a URL to another database.
//
// Encoding a name is not enough: `@libsql/client` decodes `%2F` before it resolves `..`.

const NAME = /^(?!v[23]$)[a-z0-9_-]{1,128}$/;
const RULE = "a database's name has 1 to 128 of a-z, 0-9, - and _";

/** @type {typeof import("./types/index.js").databaseUrl} */
export function databaseUrl(edge, name) {
  if (typeof name !== "string" || !NAME.test(name))
    throw new RangeError(`${JSON.stringify(name)} is not valid: ${RULE}`);
  return `${edge.replace(/\/+$/, "")}/db/${name}/`;
}

/**
 * Says what is wrong with a URL that could lead elsewhere than to the database that it names first.
 * @param {string} url As the app gave it. Parsing would hide its dots.
 */
export function faultOfUrl(url) {
  const segments = url.replace(/^[^/]*\/\/[^/]*|\?.*/gs, "").split("/");
  const name = segments.includes("db") ? segments[segments.indexOf("db") + 1] : undefined;
  const isOdd = (/** @type {string} */ it) => /^(\.|%2e){1,2}$|%2[5f]|%5c|[\\\t\n\r]/i.test(it);
  const odd = name === undefined || NAME.test(name) ? segments.find(isOdd) : name;
  return odd === undefined ? undefined : `${JSON.stringify(odd)} is not valid in a URL: ${RULE}`;
}
