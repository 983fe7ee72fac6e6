// Notices when the node that served this page stops or hangs, and offers the same page on another.

import { h } from "./dom.js";

/** A request that takes this long may just be slow, so the node is asked something that never is. */
const SUSPECT_MS = 3000;
const PROBE_MS = 3000;
const OFFERED = 4;

/** @typedef {{name: string, role: string, region: string, url: string, up: boolean}} ClusterNode */

const banner = /** @type {HTMLElement} */ (document.getElementById("node-down"));
/** @type {ClusterNode[]} */
let others = [];
let isProbing = false;

/** @param {ClusterNode[]} nodes */
export function rememberNodes(nodes) {
  const serving = nodes.filter(({ role, up, url }) => role !== "store" && up && /^http/.test(url));
  const elsewhere = serving.filter(({ url }) => new URL(url).origin !== location.origin);
  // A whole region may be gone, so each is offered before any is offered twice.
  const regions = [...Map.groupBy(elsewhere, ({ region }) => region).values()];
  const turns = [...Array(OFFERED).keys()].flatMap((n) => regions.flatMap((own) => own[n] ?? []));
  others = turns.slice(0, OFFERED);
}

function offerOthers() {
  const link = (/** @type {ClusterNode} */ { name, url }) => {
    const href = new URL(location.pathname + location.search, url).href;
    return h("a", { className: "button", href }, name);
  };
  const advice = others.length
    ? "Open this page on another node. It will ask for your token again."
    : "Check your connection, or open /console on any other node.";
  const title = h("strong", "", `The node at ${location.host} isn't answering`);
  const text = h("div", "sentence", title, h("p", "", advice));
  if (banner.hidden) banner.replaceChildren(text, ...others.map(link));
  banner.hidden = false;
}

async function probe() {
  if (isProbing) return;
  isProbing = true;
  await fetch("/health", { cache: "no-store", signal: AbortSignal.timeout(PROBE_MS) }).then(
    () => (banner.hidden = true),
    offerOthers,
  );
  isProbing = false;
}

/**
 * Like `fetch`, from this page's node.
 * @type {(path: string, options: RequestInit) => Promise<Response>}
 */
export async function ask(path, options) {
  const watch = setInterval(probe, SUSPECT_MS);
  try {
    const reply = await fetch(path, options);
    banner.hidden = true;
    return reply;
  } catch (error) {
    if (options.signal?.aborted) throw error;
    void probe();
    throw new Error("this page's node didn't answer", { cause: error });
  } finally {
    clearInterval(watch);
  }
}
