// In a large region, a hash of a database's name picks the edge that is likeliest to lead it.
//
// That edge, the name's keeper, also knows the way if it doesn't. See docs/direct-protocol.md.

/** In a smaller region, new databases are dealt to the edges in turn. */
export const LEAST_KEEPERS = 6;

/**
 * The node with the highest claim to the name.
 * @param {string} database
 * @param {number[]} nodes
 */
export function keeperOf(database, nodes) {
  let hash = 0x811c9dc5;
  for (let at = 0; at < database.length; at++)
    hash = Math.imul(hash ^ database.charCodeAt(at), 0x01000193);
  return nodes.reduce((best, node) => (claim(hash, node) > claim(hash, best) ? node : best));
}

/**
 * @param {number} hash
 * @param {number} node
 */
function claim(hash, node) {
  let mixed = hash ^ Math.imul(node, 0x9e3779b1);
  mixed = Math.imul(mixed ^ (mixed >>> 16), 0x85ebca6b);
  mixed = Math.imul(mixed ^ (mixed >>> 13), 0xc2b2ae35);
  return (mixed ^ (mixed >>> 16)) >>> 0;
}
