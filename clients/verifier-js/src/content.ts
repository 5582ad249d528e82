// "Record" in docs/reference/records.md.

import { Decompress } from "fzstd";
import { MOST_RECORD_BYTES } from "./log.js";
import { type Bytes, concat, must, Reader } from "./wire.js";

const MOST_HEADERS = 1024;
const MOST_WINDOW_BYTES = 8 << 20;

/** What a publisher says in one record. */
export interface Content {
  key: Uint8Array | undefined;
  value: Uint8Array | undefined;
  headers: { name: string; value: Uint8Array | undefined }[];
  /** The publisher's own time for the event. */
  timestampMillis: bigint | undefined;
}

/** The libraries for browsers make something of a malformed block, which `tally` would not show. */
function unpackLz4(reader: Reader, length: number): Bytes {
  const plain = new Uint8Array(length);
  const lengthFrom = (nibble: number) => {
    for (let more = nibble === 15 ? 255 : 0; more === 255; nibble += more) more = reader.u8();
    return nibble;
  };
  for (let at = 0; ;) {
    const token = reader.u8();
    const literals = reader.take(lengthFrom(token >> 4));
    plain.set(literals, at);
    at += literals.length;
    if (reader.isAtEnd()) return plain.subarray(0, at);
    const distance = reader.u8() | (reader.u8() << 8);
    const end = at + 4 + lengthFrom(token & 15);
    must(0 < distance && distance <= at && end <= length, "a match lies outside the body");
    for (; at < end; at++) plain[at] = plain[at - distance]!;
  }
}

function unpackZstd(frame: Bytes, length: number): Bytes {
  const [, , , , flags = 0, window = 0] = frame;
  const isOneSegment = (flags & 0x20) !== 0;
  must(isOneSegment || 2 ** (10 + (window >> 3)) <= MOST_WINDOW_BYTES, "a window is too large");
  const pieces: Bytes[] = [];
  let room = length;
  new Decompress((piece) => {
    must((room -= piece.length) >= 0, "a body is longer than it says");
    pieces.push(piece);
  }).push(frame, true);
  return concat(...pieces);
}

function readBody(reader: Reader): Content {
  const optionalBytes = () => reader.option(() => reader.bytes());
  const timestampMillis = reader.option(() => BigInt.asIntN(64, reader.u64(64n)));
  const key = optionalBytes();
  const count = reader.u16();
  must(count <= MOST_HEADERS, "a record has too many headers");
  const headers = reader.times(count, () => ({ name: reader.text(), value: optionalBytes() }));
  return { key, value: optionalBytes(), headers, timestampMillis };
}

/** Undefined if it is encrypted, or if its publisher logged bytes that are not a record, which no node checks. */
export function contentOf(record: Bytes): Content | undefined {
  try {
    const reader = new Reader(record);
    const compression = reader.u8();
    if (compression === 0) return Reader.whole(record.subarray(1), readBody);
    const length = reader.u32();
    must(compression <= 2 && length < MOST_RECORD_BYTES, "it is not a record");
    const body = compression === 1 ? unpackLz4(reader, length) : unpackZstd(record.subarray(reader.position), length);
    return body.length === length ? Reader.whole(body, readBody) : undefined;
  } catch {
    return undefined;
  }
}
