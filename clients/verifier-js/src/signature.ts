// Ed25519 under the protocol's rule: the key and R are canonical points of prime order, and S < L.

import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { sha512 } from "@noble/hashes/sha2.js";
import { type Bytes, concat, hex, same, text } from "./wire.js";

const Point = ed25519.Point;
const L = Point.Fn.ORDER;
const MOST_KEYS_KEPT = 256;
const MOST_SIGNATURES_KEPT = 16_384;
const USES_THAT_PAY_FOR_A_TABLE = 16;

interface KnownKey {
  point: typeof Point.BASE | undefined;
  uses: number;
}

/** In order of last use. An export has the same few keys thousands of times. */
const knownKeys = new Map<string, KnownKey>();

function primeOrderPoint(encoded: Bytes): KnownKey["point"] {
  try {
    const point = Point.fromBytes(encoded, /* allow encodings that are not canonical: */ false);
    return !point.is0() && point.isTorsionFree() ? point : undefined;
  } catch {
    return undefined;
  }
}

/** Undefined unless the key is the canonical encoding of a point of prime order. */
export function pointOf(key: Bytes): KnownKey["point"] {
  const id = hex(key);
  const known = knownKeys.get(id) ?? { point: primeOrderPoint(key), uses: 0 };
  knownKeys.delete(id);
  knownKeys.set(id, known);
  if (knownKeys.size > MOST_KEYS_KEPT) knownKeys.delete(knownKeys.keys().next().value!);
  if (++known.uses === USES_THAT_PAY_FOR_A_TABLE) known.point?.precompute(6);
  return known.point;
}

/** Every file of an exchange carries the same roster changes and charter, and neighbours share their envelopes. */
const rightSignatures = new Set<string>();

type Rule = (key: Bytes, message: Bytes, signature: Bytes) => boolean;

let fasterRule: Rule | undefined;

/** Has every further signature judged by a function that gives the same answers sooner. */
export function judgeSignaturesBy(rule: Rule): void {
  fasterRule = rule;
}

export function verifyEd25519(key: Bytes, message: Bytes, signature: Bytes): boolean {
  if (key.length !== 32 || signature.length !== 64) return false;
  const challenge = sha512(concat(signature.subarray(0, 32), key, message));
  // The challenge is a hash of R, the key and the message, so with S it stands for all that is checked.
  const id = hex(concat(challenge, signature.subarray(32)));
  if (rightSignatures.has(id)) return true;
  const isRight =
    fasterRule?.(key, message, signature) ?? equationHolds(key, bytesToNumberLE(challenge) % L, signature);
  if (!isRight) return false;
  if (rightSignatures.size === MOST_SIGNATURES_KEPT) rightSignatures.clear();
  rightSignatures.add(id);
  return true;
}

/** The library's own `verify` uses the cofactored equation, and so accepts keys and Rs of mixed order. */
function equationHolds(key: Bytes, k: bigint, signature: Bytes): boolean {
  const encodedR = signature.subarray(0, 32);
  const S = bytesToNumberLE(signature.subarray(32));
  const A = pointOf(key);
  if (!A || S >= L) return false;
  // B and A are in the subgroup of order L, so this is too, and its encoding is canonical. R need not be decoded.
  const R = Point.BASE.multiplyUnsafe(S).subtract(A.multiplyUnsafe(k));
  return !R.is0() && same(R.toBytes(), encodedR);
}

export type Purpose = "envelope" | "request" | "credential" | "charter" | "vote" | "ends";

export function signedBytes(purpose: Purpose, exchange: Bytes, ...body: Bytes[]): Bytes {
  return concat(text("tallystick/1/ed25519/" + purpose), exchange, ...body);
}
