// The keys beside an export: see "Exports" in docs/reference/formats.md.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import type { Batch } from "./log.js";
import { isSealed, openSealed } from "./sealed.js";
import type { Source } from "./source.js";
import { type Bytes, Invalid, must, Reader, same } from "./wire.js";

const FIRST_LINE = utf8ToBytes("tallystick-keys-1\n");
const KEY_BYTES = 32;
const NOT_WHOLE = "the file of its keys does not have a key for each of its offsets";

/** Tries each key on its message, while the export is read. */
export class ExportKeys {
  private next: bigint;
  private readonly end: bigint;

  constructor(private readonly source: Source) {
    const head = source(FIRST_LINE.length + 16);
    must(
      head.length === FIRST_LINE.length + 16 && same(head.subarray(0, FIRST_LINE.length), FIRST_LINE),
      "the file of its keys does not begin like one",
    );
    const reader = new Reader(head.subarray(FIRST_LINE.length));
    this.next = reader.u64();
    this.end = reader.u64();
  }

  private keyOf(offset: bigint): Bytes | undefined {
    let key: Bytes | undefined;
    for (; this.next <= offset && this.next < this.end; this.next++) {
      const read = this.source(KEY_BYTES);
      must(read.length === KEY_BYTES, NOT_WHOLE);
      if (this.next === offset) key = read;
    }
    return key?.some((byte) => byte !== 0) ? key : undefined;
  }

  open({ header, slices }: Batch): void {
    let offset = header.firstOffset;
    for (const slice of slices) {
      slice.records.forEach((record, index) => {
        const key = this.keyOf(offset);
        try {
          if (key && isSealed(record)) openSealed(record, key, slice, index);
        } catch (error) {
          throw error instanceof Invalid
            ? new Invalid(`its key for offset ${offset} does not open that message`)
            : error;
        }
        offset++;
      });
    }
  }

  finish(): void {
    this.keyOf(this.end);
    must(this.next === this.end && this.source(1).length === 0, NOT_WHOLE);
  }
}
