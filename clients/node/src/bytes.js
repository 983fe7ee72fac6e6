// Reads and writes the numbers and texts of the direct protocol. Numbers are little-endian.

export class Writer {
  #buffer = Buffer.allocUnsafe(1024);
  length = 0;

  /** What has been written. Later writes don't change it. */
  get written() {
    return this.#buffer.subarray(0, this.length);
  }

  /**
   * @param {number} bytes From 1 to 4.
   * @param {number} number
   */
  uint(bytes, number) {
    this.length = this.#room(bytes).writeUIntLE(number, this.length, bytes);
  }

  /** @param {number} number */
  real(number) {
    this.length = this.#room(8).writeDoubleLE(number, this.length);
  }

  /** @param {bigint} number Not negative. */
  varint(number) {
    for (; number >= 0x80n; number >>= 7n) this.uint(1, Number(number & 0x7fn) | 0x80);
    this.uint(1, Number(number));
  }

  /** @param {Uint8Array | string} rest */
  bytes(rest) {
    const count = Buffer.byteLength(rest);
    if (typeof rest === "string") this.#room(count).write(rest, this.length);
    else this.#room(count).set(rest, this.length);
    this.length += count;
  }

  /**
   * @param {number} lengthBytes
   * @param {string} text
   */
  text(lengthBytes, text) {
    this.sized(lengthBytes, () => this.bytes(text));
  }

  /**
   * Writes something after its length.
   * @param {number} lengthBytes
   * @param {() => void} write
   */
  sized(lengthBytes, write) {
    const start = this.length;
    this.uint(lengthBytes, 0);
    write();
    this.#buffer.writeUIntLE(this.length - start - lengthBytes, start, lengthBytes);
  }

  /** @param {number} bytes */
  #room(bytes) {
    if (this.length + bytes > this.#buffer.length) {
      const larger = Buffer.allocUnsafe(2 * (this.length + bytes));
      larger.set(this.written);
      this.#buffer = larger;
    }
    return this.#buffer;
  }
}

/** It throws a `RangeError` at the end of its bytes. */
export class Reader {
  #buffer;
  #at = 0;

  /** @param {Buffer<ArrayBuffer>} buffer */
  constructor(buffer) {
    this.#buffer = buffer;
  }

  get left() {
    return this.#buffer.length - this.#at;
  }

  /** @param {number} bytes From 1 to 6. */
  uint(bytes) {
    return this.#buffer.readUIntLE(this.#pass(bytes), bytes);
  }

  real() {
    return this.#buffer.readDoubleLE(this.#pass(8));
  }

  /** A number if it has at most 49 bits. */
  varint() {
    let number = 0;
    for (let unit = 1; unit < 2 ** 49; unit *= 0x80) {
      const byte = this.#buffer[this.#pass(1)];
      number += (byte & 0x7f) * unit;
      if (byte < 0x80) return number;
    }
    /** @type {bigint} */
    const high = BigInt(this.varint());
    return BigInt(number) + (high << 49n);
  }

  /** @param {number} count */
  bytes(count) {
    return this.#buffer.subarray(this.#pass(count), this.#at);
  }

  /** @param {number} count */
  text(count) {
    return this.#buffer.toString("utf8", this.#pass(count), this.#at);
  }

  /** @param {number} count */
  #pass(count) {
    if (count > this.left) throw new RangeError("a frame ends too soon");
    this.#at += count;
    return this.#at - count;
  }
}

/** Bytes that arrive in pieces, and are joined only once enough are there. */
export class Arrivals {
  /** @type {Buffer<ArrayBuffer>[]} */
  #pieces = [];
  length = 0;

  /** @param {Buffer<ArrayBuffer>} piece */
  add(piece) {
    if (piece.length > 0) this.#pieces.push(piece);
    this.length += piece.length;
  }

  /** @param {number} count From 1 to `length`. The result may be longer. */
  peek(count) {
    if (this.#pieces[0].length < count) this.#pieces = [Buffer.concat(this.#pieces)];
    return this.#pieces[0];
  }

  /** @param {number} count From 1 to `length`. */
  take(count) {
    const first = this.peek(count);
    if (first.length === count) this.#pieces.shift();
    else this.#pieces[0] = first.subarray(count);
    this.length -= count;
    return first.subarray(0, count);
  }
}
