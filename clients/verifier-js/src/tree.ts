// Hashes, and the trees of RFC 6962.

import { sha256 } from "@noble/hashes/sha2.js";
import { type Bytes, must, Reader, u8 } from "./wire.js";

export const Domain = {
  leaf: 0,
  node: 1,
  header: 2,
  slice: 3,
  chainStart: 4,
  roster: 5,
  checkpoint: 8,
  motion: 10,
  messageKey: 15,
} as const;

export function H(domain: number, ...parts: Bytes[]): Bytes {
  const hasher = sha256.create().update(u8(domain));
  for (const part of parts) hasher.update(part);
  return hasher.digest();
}

export const leafHash = (...parts: Bytes[]): Bytes => H(Domain.leaf, ...parts);

/** The root over leaf hashes, of which there is at least one. */
export function rootOf(leaves: Bytes[]): Bytes {
  let level = leaves;
  while (level.length > 1) {
    const above: Bytes[] = [];
    for (let i = 0; i < level.length; i += 2) {
      const right = level[i + 1];
      above.push(right ? H(Domain.node, level[i]!, right) : level[i]!);
    }
    level = above;
  }
  return level[0]!;
}

export interface Path<N extends number | bigint = number> {
  index: N;
  size: N;
  steps: { sibling: Bytes; isOnLeft: boolean }[];
}

function readSteps(reader: Reader, index: bigint, size: bigint): Path["steps"] {
  must(index < size, "a path's index is outside its tree");
  const steps: Path["steps"] = [];
  for (let at = index, last = size - 1n; last > 0n; at >>= 1n, last >>= 1n) {
    const isOnLeft = (at & 1n) === 1n;
    // The last node of a level may have no sibling, and then moves up as it is.
    if (isOnLeft || at < last) steps.push({ sibling: reader.hash(), isOnLeft });
  }
  return steps;
}

export function readPath(reader: Reader): Path {
  const index = reader.u16();
  const size = reader.u16();
  return { index, size, steps: readSteps(reader, BigInt(index), BigInt(size)) };
}

export function readLongPath(reader: Reader): Path<bigint> {
  const index = reader.u64();
  const size = reader.u64();
  return { index, size, steps: readSteps(reader, index, size) };
}

/** The root that a path leads to from a leaf's hash. */
export function climb(path: Path<number | bigint>, leaf: Bytes): Bytes {
  return path.steps.reduce(
    (hash, { sibling, isOnLeft }) => (isOnLeft ? H(Domain.node, sibling, hash) : H(Domain.node, hash, sibling)),
    leaf,
  );
}
