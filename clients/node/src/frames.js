// Writes requests as frames of the direct protocol, and remembers what the edge has in its slots.
// `docs/direct-protocol.md` in Tidewater's manual has the layout.

import { Writer } from "./bytes.js";

/** @import { Message } from "./message.js" */

const [TOKEN, SQL, POST, RUN, CANCEL] = [1, 2, 3, 4, 5];
/** What the edge takes in one WebSocket message. */
const MESSAGE_BYTES = 256 << 10;
/** With its head and the slots that it fills, a request of this size fits in half a message. */
const LARGEST_BODY_BYTES = 96 << 10;
const LARGEST_HEAD_BYTES = 16 << 10;
const SLOTS = 4096;
const LONGEST_SQL_IN_A_SLOT = 4096;
/** So few can't push each other out of their slots. Any further ones are sent as text. */
const SLOTS_FOR_ONE_REQUEST = 64;
const PLAIN_PATH = /\/(v2\/pipeline|v1\/execute|v1\/batch)$/;

/** @param {Message} message */
export function fitsInFrame({ method, path, headers, body, run }) {
  if (!run && !(method === "POST" && PLAIN_PATH.test(path))) return false;
  const { authorization, "idempotency-key": key } = headers;
  if (authorization !== undefined && !/^bearer \S/i.test(authorization)) return false;
  if ("origin" in headers || (key !== undefined && !/^[ -~]{1,255}$/.test(key))) return false;
  let [headBytes, count] = [path.length, 0];
  for (const name in headers) {
    if (name.length > 255 || ++count > 255) return false;
    headBytes += name.length + Buffer.byteLength(headers[name]) + 3;
  }
  const bodyBytes = run ? run.bytes : Buffer.byteLength(body);
  return headBytes <= LARGEST_HEAD_BYTES && bodyBytes <= LARGEST_BODY_BYTES;
}

/** One connection's frames that are yet to leave. */
export class Frames {
  #out = new Writer();
  #tokens = new Slots(512 << 10, (slot, text) => this.#fill(TOKEN, slot, text));
  #statements = new Slots(1536 << 10, (slot, text) => this.#fill(SQL, slot, text));

  /** Whether another request might not fit in the same message. */
  get isFull() {
    return this.#out.length > MESSAGE_BYTES / 4;
  }

  take() {
    const { written } = this.#out;
    this.#out = new Writer();
    return written;
  }

  /**
   * @param {number} id
   * @param {Message} message One that `fitsInFrame`.
   */
  request(id, { path, headers, body, run }) {
    const { authorization, "idempotency-key": key = "", ...others } = headers;
    const token = authorization ? this.#tokens.of(authorization.slice("bearer ".length)) : 0;
    const slots = run?.statements.map(({ sql }, place) =>
      place < SLOTS_FOR_ONE_REQUEST && sql.length > 0 && sql.length <= LONGEST_SQL_IN_A_SLOT
        ? this.#statements.of(sql)
        : 0,
    );
    this.#frame(run ? RUN : POST, (out) => {
      out.uint(4, id);
      out.uint(2, token);
      out.text(1, key);
      out.text(2, path);
      out.uint(1, Object.keys(others).length);
      for (const name in others) {
        out.text(1, name);
        out.text(2, others[name]);
      }
      if (!run || !slots) return out.bytes(body);
      out.uint(1, run.mode);
      out.uint(2, slots.length);
      run.statements.forEach(({ sql, encodedArgs }, place) => {
        out.uint(2, slots[place]);
        if (slots[place] === 0) out.text(4, sql);
        out.bytes(encodedArgs);
      });
    });
  }

  /** @param {number} id */
  cancel(id) {
    this.#frame(CANCEL, (out) => out.uint(4, id));
  }

  /**
   * @param {number} kind
   * @param {number} slot
   * @param {string} text
   */
  #fill(kind, slot, text) {
    this.#frame(kind, (out) => {
      out.uint(2, slot);
      out.bytes(text);
    });
  }

  /**
   * @param {number} kind
   * @param {(out: Writer) => void} write
   */
  #frame(kind, write) {
    this.#out.sized(4, () => {
      this.#out.uint(1, kind);
      write(this.#out);
    });
  }
}

/** The texts that an edge keeps for one connection. Those that were used longest ago give way. */
class Slots {
  /** @type {Map<string, number>} */
  #slots = new Map();
  /** @type {number[]} */
  #emptied = [];
  #freeBytes;
  #fill;

  /**
   * @param {number} bytes
   * @param {(slot: number, text: string) => void} fill
   */
  constructor(bytes, fill) {
    this.#freeBytes = bytes;
    this.#fill = fill;
  }

  /** @param {string} text */
  of(text) {
    const slot = this.#slots.get(text) ?? this.#add(text);
    this.#slots.delete(text);
    this.#slots.set(text, slot);
    return slot;
  }

  /** @param {string} text */
  #add(text) {
    this.#freeBytes -= Buffer.byteLength(text);
    for (const [oldest, slot] of this.#slots) {
      if (this.#freeBytes >= 0 && this.#slots.size < SLOTS) break;
      this.#slots.delete(oldest);
      this.#freeBytes += Buffer.byteLength(oldest);
      this.#emptied.push(slot);
      this.#fill(slot, "");
    }
    const slot = this.#emptied.pop() ?? this.#slots.size + 1;
    this.#fill(slot, text);
    return slot;
  }
}
