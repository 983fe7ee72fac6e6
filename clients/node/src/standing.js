// Whether an edge seems to lead nothing, as one that is slow or keeps stalling has given its groups away.
//
// Such an edge still answers, so each database's old hint would send it one more request. It is avoided
// until some reply names it as a leader again.

/** So many hints in a row that were wrong are more than one group's move would leave. */
const STALE_HINTS = 32;
const ASIDE_MS = 60_000;

export class Standing {
  #staleHints = 0;
  #asideUntil = 0;

  get isAside() {
    return performance.now() < this.#asideUntil;
  }

  noteLeads() {
    [this.#staleHints, this.#asideUntil] = [0, 0];
  }

  /** It was thought to lead a database, and has passed the request on. */
  noteStaleHint() {
    if (++this.#staleHints >= STALE_HINTS) this.setAside();
  }

  setAside() {
    this.#asideUntil = performance.now() + ASIDE_MS;
  }
}
