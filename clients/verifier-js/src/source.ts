import type { Bytes } from "./wire.js";

/** The most bytes in a receipt, a piece of evidence, or one part of an export. */
export const MOST_PIECE_BYTES = 32 << 20;

/** Gives a file's next bytes: as many as asked for, or fewer at its end. */
export type Source = (length: number) => Bytes;

export function sourceOf(file: Bytes): Source {
  let position = 0;
  return (length) => file.subarray(position, (position += length));
}
