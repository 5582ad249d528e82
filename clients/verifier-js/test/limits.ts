// Exports that are exactly at a limit on size, or one above it. They are too large to leave to chance.

import { type Bytes, concat, u32, u8 } from "../src/wire.js";
import { Dice, Flaws } from "./dice.js";
import { ForgedExchange, list, sized, upTo } from "./forged-exchange.js";
import { ForgedLog } from "./forged-log.js";

/** The records' lengths, by batch and slice. */
type Shape = number[][][];

export function flawlessExchange(): ForgedExchange {
  const dice = new Dice("limits");
  return new ForgedExchange(4, dice, new Flaws(dice));
}

function exportOf(shape: Shape): { file: Bytes; batchBytes: number } {
  const log = new ForgedLog(flawlessExchange(), 0, 1, 0);
  const batches = shape.map((slices) =>
    log.batch(slices.map((lengths) => lengths.map((length) => new Uint8Array(length)))),
  );
  const part = concat(list(batches), log.certificate(false));
  const file = concat(
    Buffer.from("tallystick-export-1\n"),
    sized(concat(list([]), u8(0), log.placement())),
    sized(part),
    u32(0),
  );
  return { file, batchBytes: batches.reduce((sum, batch) => sum + batch.length, 0) };
}

/** The dice fall the same way each time, so only the padding changes the size. */
const paddedTo = (bytes: number, shape: (padding: number) => Shape) => shape(bytes - exportOf(shape(0)).batchBytes);

const LIMITS: Record<string, (excess: number) => Shape> = {
  "records in a slice": (excess) => [[upTo(4096 + excess).map(() => 0)]],
  "bytes in a slice": (excess) => [[[1_114_112 + excess]]],
  "slices in a batch": (excess) => [upTo(4096 + excess).map(() => [0])],
  "bytes in a batch": (excess) => paddedTo(2_097_152 + excess, (padding) => [[[1_000_000], [padding]]]),
  "batches in a range": (excess) => upTo(256 + excess).map(() => [[0]]),
  "bytes in a range": (excess) =>
    paddedTo(16_777_216 + excess, (padding) => [...upTo(16).map(() => [[1_000_000]]), [[padding]]]),
};

export function* filesAtLimits(): Generator<{ sort: string; about: string; file: Bytes }> {
  for (const [about, shape] of Object.entries(LIMITS)) {
    yield { sort: "at a limit", about, file: exportOf(shape(0)).file };
    yield { sort: "past a limit", about, file: exportOf(shape(1)).file };
  }
}
