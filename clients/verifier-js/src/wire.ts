// The notation of docs/reference/formats.md.

import { bytesToHex, concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";

export type Bytes = Uint8Array;

/** The input breaks a rule of the protocol. Any other error is a bug in this package. */
export class Invalid extends Error {}

/** The input does not decode, so it may be a sound file of another release. */
export class Unreadable extends Invalid {
  constructor(problem: string) {
    super(`it is of a version that this release cannot read, or is damaged: ${problem}`);
  }
}

/** The input leaves out changes of the roster that the verifier lacks. */
export class NeedsLaterRoster extends Invalid {}

export function must(holds: boolean, otherwise: string): asserts holds {
  if (!holds) throw new Invalid(otherwise);
}

export const hex = bytesToHex;
export const concat = concatBytes;

export function same(a: Bytes, b: Bytes): boolean {
  return a.length === b.length && a.every((byte, i) => byte === b[i]);
}

export function isName(value: string): boolean {
  return /^[A-Za-z0-9._-]{1,249}$/.test(value) && value !== "." && value !== "..";
}

export const u8 = (value: number): Bytes => Uint8Array.of(value);
export const u16 = (value: number): Bytes => Uint8Array.of(value >>> 8, value);
export const u32 = (value: number): Bytes => Uint8Array.of(value >>> 24, value >>> 16, value >>> 8, value);

export function text(value: string): Bytes {
  const encoded = utf8ToBytes(value);
  return concat(u16(encoded.length), encoded);
}

// Despite its name, ignoreBOM keeps a byte order mark, which would otherwise vanish from the front of a name.
const UTF8 = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

/** Reads values from untrusted bytes. It copies nothing, and never allocates on a length's word alone. */
export class Reader {
  position = 0;
  private readonly view: DataView;

  constructor(private readonly input: Bytes) {
    this.view = new DataView(input.buffer, input.byteOffset, input.length);
  }

  /** Decodes a value that must fill its bytes exactly. */
  static whole<T>(input: Bytes, decode: (reader: Reader) => T): T {
    const reader = new Reader(input);
    try {
      const value = decode(reader);
      must(reader.isAtEnd(), "there are bytes left over");
      return value;
    } catch (error) {
      throw error instanceof Invalid && !(error instanceof Unreadable) ? new Unreadable(error.message) : error;
    }
  }

  isAtEnd(): boolean {
    return this.position === this.input.length;
  }

  /** A value has one encoding, so the bytes that were read are the ones to hash. */
  since(start: number): Bytes {
    return this.input.subarray(start, this.position);
  }

  private skip(length: number): number {
    must(length <= this.input.length - this.position, "it ends too soon");
    this.position += length;
    return this.position - length;
  }

  take(length: number): Bytes {
    return this.since(this.skip(length));
  }

  u8(): number {
    return this.view.getUint8(this.skip(1));
  }

  u16(): number {
    return this.view.getUint16(this.skip(2));
  }

  u32(): number {
    const value = this.view.getUint32(this.skip(4));
    must(value < 2 ** 31, "a u32 is out of range");
    return value;
  }

  u64(bits = 62n): bigint {
    const value = this.view.getBigUint64(this.skip(8));
    must(value < 1n << bits, "a u64 is out of range");
    return value;
  }

  bool(): boolean {
    const value = this.u8();
    must(value <= 1, "a bool is neither 0 nor 1");
    return value === 1;
  }

  hash(): Bytes {
    return this.take(32);
  }

  key(): Bytes {
    return this.take(32);
  }

  sig(): Bytes {
    return this.take(64);
  }

  bytes(): Bytes {
    return this.take(this.u32());
  }

  text(length = this.u16()): string {
    const encoded = this.take(length);
    try {
      return UTF8.decode(encoded);
    } catch {
      throw new Invalid("a text is not UTF-8");
    }
  }

  name(length = this.u16()): string {
    const value = this.text(length);
    must(isName(value), "a name has characters or a length that names may not have");
    return value;
  }

  times<T>(count: number, item: (reader: Reader) => T): T[] {
    const items: T[] = [];
    while (items.length < count) items.push(item(this));
    return items;
  }

  list<T>(least: number, most: number, item: (reader: Reader) => T): T[] {
    const count = this.u32();
    must(least <= count && count <= most, `a list has ${count} items, and may have ${least} to ${most}`);
    return this.times(count, item);
  }

  option<T>(item: (reader: Reader) => T): T | undefined {
    return this.bool() ? item(this) : undefined;
  }
}
