// What is known of one cluster: its edges, and which of them leads each database.
//
// All of it is a hint. Any edge takes any request, and its reply names the leader.

import { setTimeout as sleep } from "node:timers/promises";
import { Budget } from "./budget.js";
import { Edge } from "./edge.js";
import { keeperOf, LEAST_KEEPERS } from "./keepers.js";

/** @import { Message, Patience } from "./message.js" */

/**
 * @typedef {object} List
 * @property {string} region
 * @property {{id: number, region: string, url: string}[]} edges
 * @property {string[][]} [jurisdictions] The regions of each.
 */

const DIALS_AT_ONCE = 8;
/** Leaders are kept for between this many databases and twice as many. */
const LEADERS = 100_000;
const LIST_LASTS_MS = 60_000;
const LEAST_GAP_BETWEEN_LISTS_MS = 1000;
const LIST_PATIENCE = { silence: 2000, total: 5000 };
const LOOK_AGAIN_MS = 50;

export class Cluster {
  /** @type {Map<string | undefined, Budget>} By a node's id, or else by a URL. */
  #budgets = new Map();
  /** @type {Edge[]} */
  #seeds;
  /** @type {Edge[]} */
  #edges;
  /** @type {Map<string | undefined, Edge>} Nodes behind one balancer share an edge. */
  #nodes = new Map();
  /** @type {Set<string>} The ids in the last list, with those of the edges that may not be used. */
  #listed = new Set();
  /** @type {string | undefined} That of the first edge to answer, which is taken to be near. */
  #region;
  /** @type {Map<string, string>} */
  #leaders = new Map();
  /** @type {Map<string, string>} */
  #olderLeaders = new Map();
  #listedAt = -Infinity;

  /** @param {string[]} seeds */
  constructor(seeds) {
    this.#edges = this.#seeds = seeds.map((url) => new Edge(url));
  }

  /**
   * The best edge that is connected, or nothing if there is none by the deadline.
   * @param {Message} message
   * @param {Edge | undefined} failed The one that this request tried last.
   * @param {number} deadline
   */
  async pick({ database, signal }, failed, deadline) {
    for (;;) {
      signal?.throwIfAborted();
      const isOther = (/** @type {Edge} */ it) => it !== failed && it.isAnswering;
      // Under overload no edge of a region is sound, and a far one would only send the request back.
      const edge =
        this.#nearest(database, (it) => isOther(it) && it.isSound, { mayLeave: !!failed }) ??
        this.#nearest(database, isOther, { mayLeave: true }) ??
        (failed?.isAnswering ? failed : undefined);
      if (edge) return edge;
      this.#dial(this.#edges, { isUrgent: true });
      const dials = this.#edges.flatMap((it) => it.dialling ?? []);
      if (performance.now() >= deadline) {
        await Promise.all(dials);
        return this.#edges.find((it) => it.isAnswering);
      }
      await Promise.race([...dials, sleep(LOOK_AGAIN_MS)]);
    }
  }

  /**
   * One try, and what its reply teaches.
   * @param {Edge} edge
   * @param {Message} message
   * @param {Patience} patience
   */
  async send(edge, message, patience) {
    const reply = await edge.send(message, patience);
    const leader = reply.headers["tidewater-leader"];
    if (leader) {
      const [hinted, named] = [this.#leaderOf(message.database), this.#nodes.get(leader)];
      if (hinted === edge && named !== edge) edge.standing.noteStaleHint();
      named?.standing.noteLeads();
      if (this.#leaders.size >= LEADERS)
        [this.#olderLeaders, this.#leaders] = [this.#leaders, new Map()];
      this.#leaders.set(message.database, leader);
      const lasts = this.#listed.has(leader) ? LIST_LASTS_MS : LEAST_GAP_BETWEEN_LISTS_MS;
      // If it fails, the edges that are known go on serving.
      if (performance.now() > this.#listedAt + lasts) this.#list(edge, message).catch(() => {});
    }
    return reply;
  }

  /**
   * That of the database's leader, since its work ends up there by any way, even through a balancer.
   * @param {string} database
   * @param {Edge | undefined} edge It stands in for a leader that isn't known.
   */
  budgetOf(database, edge) {
    const key = this.#leaderIdOf(database) ?? edge?.url;
    let budget = this.#budgets.get(key);
    if (!budget) this.#budgets.set(key, (budget = new Budget()));
    return budget;
  }

  /** @param {Edge} edge */
  hasOtherThan(edge) {
    return this.#edges.some((other) => other !== edge && other.isAnswering);
  }

  whyUnreachable() {
    const causes = this.#edges.slice(0, 3).map((edge) => `${edge.url}: ${edge.trouble}`);
    return `no edge answers (${causes.join("; ")})`;
  }

  close() {
    this.#edges.forEach((edge) => edge.close());
  }

  /** @param {string} database */
  #leaderOf(database) {
    return this.#nodes.get(this.#leaderIdOf(database));
  }

  /** @param {string} database */
  #leaderIdOf(database) {
    return this.#leaders.get(database) ?? this.#olderLeaders.get(database);
  }

  /**
   * It dials the better edges that it passes over, for later requests.
   * @param {string} database
   * @param {(edge: Edge) => boolean} isFit
   * @param {{mayLeave: boolean}} reach Whether an edge of any region will do.
   */
  #nearest(database, isFit, { mayLeave }) {
    const leader = this.#leaderOf(database);
    if (leader?.mayDial({ isUrgent: false })) this.#dial([leader], { isUrgent: false });
    if (leader && isFit(leader)) return leader;
    const region = leader?.region ?? this.#region;
    const near = this.#edges.filter((it) => it.region === region);
    for (const edges of [near, this.#seeds, mayLeave ? this.#edges : []]) {
      this.#dial(edges, { isUrgent: false });
      const fit = edges.filter(isFit);
      if (fit.length === 0) continue;
      const hasKeepers = edges === near && near.length >= LEAST_KEEPERS;
      const keeper = hasKeepers ? this.#keeperAmong(database, fit) : undefined;
      return keeper ?? fit[Math.floor(Math.random() * fit.length)];
    }
  }

  /**
   * @param {string} database
   * @param {Edge[]} edges
   */
  #keeperAmong(database, edges) {
    const nodes = [...this.#nodes].filter(([, edge]) => edges.includes(edge));
    const ids = nodes.map(([id]) => Number(id));
    return ids.length > 0 ? this.#nodes.get(String(keeperOf(database, ids))) : undefined;
  }

  /**
   * Those that have waited longest go first, so that dead edges can't take every turn.
   * @param {Edge[]} edges
   * @param {{isUrgent: boolean}} need
   */
  #dial(edges, need) {
    const free = DIALS_AT_ONCE - this.#edges.filter((edge) => edge.dialling).length;
    const due = edges
      .filter((edge) => edge.mayDial(need))
      .sort((a, b) => a.dialledAt - b.dialledAt);
    due.slice(0, free).forEach((edge) => edge.dial());
  }

  /**
   * @param {Edge} edge
   * @param {Message} answered A request whose token has just been accepted.
   */
  async #list(edge, { database, headers: { authorization } }) {
    this.#listedAt = performance.now();
    /** @type {Record<string, string>} */
    const headers = authorization ? { authorization } : {};
    const message = { method: "GET", path: `/db/${database}/edges`, database, headers, body: "" };
    const reply = await edge.send(message, LIST_PATIENCE);
    if (reply.status === 200) this.#learn(JSON.parse(reply.body.toString()), edge);
  }

  /**
   * @param {List} list
   * @param {Edge} source
   */
  #learn(list, source) {
    const known = new Map(this.#edges.map((edge) => [edge.url, edge]));
    this.#region ??= list.region;
    const barred = urlsOutside(list, this.#region, this.#seeds);
    // A token that came over TLS never leaves without it.
    const nodes = list.edges.filter(
      ({ url }) => !barred.has(url) && (url.startsWith("https:") || source.url.startsWith("http:")),
    );
    this.#listed = new Set(list.edges.map(({ id }) => String(id)));
    this.#nodes.clear();
    for (const { id, region, url } of nodes) {
      const edge = known.get(url) ?? new Edge(url);
      edge.region = region;
      edge.isOneNode = nodes.filter((node) => node.url === url).length === 1;
      known.set(url, edge);
      this.#nodes.set(String(id), edge);
    }
    this.#edges = [...new Set([...this.#seeds, ...this.#nodes.values()])];
    for (const edge of known.values()) if (!this.#edges.includes(edge)) edge.close();
  }
}

/**
 * If all the URLs that the app gave are in one jurisdiction, those of the edges outside it.
 * @param {List} list
 * @param {string} firstRegion Where the first of them to answer is. The list lacks a balancer's URL.
 * @param {Edge[]} seeds
 */
function urlsOutside({ edges, jurisdictions = [] }, firstRegion, seeds) {
  const given = edges.filter(({ url }) => seeds.some((seed) => seed.url === url));
  const binding = jurisdictions.filter(
    (regions) => regions.includes(firstRegion) && given.every((it) => regions.includes(it.region)),
  );
  const outside = edges.filter((it) => binding.some((regions) => !regions.includes(it.region)));
  return new Set(outside.map((it) => it.url));
}
