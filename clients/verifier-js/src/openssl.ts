// The protocol's rule for Ed25519 on Node's own OpenSSL. A browser has no such call that answers at once.

import { createPublicKey, verify } from "node:crypto";
import { judgeSignaturesBy, pointOf } from "./signature.js";
import { type Bytes, same } from "./wire.js";

const NEUTRAL_POINT = Uint8Array.from({ length: 32 }, (_, i) => (i === 0 ? 1 : 0));

/** OpenSSL demands S < L, and compares R with the cofactorless equation's. Under a key of prime order that leaves only the neutral R to refuse. */
export function verifyByOpenSsl(key: Bytes, message: Bytes, signature: Bytes): boolean {
  if (signature.length !== 64 || !pointOf(key) || same(signature.subarray(0, 32), NEUTRAL_POINT)) return false;
  const jwk = { kty: "OKP", crv: "Ed25519", x: Buffer.from(key).toString("base64url") };
  return verify(null, message, createPublicKey({ key: jwk, format: "jwk" }), signature);
}

export function useOpenSsl(): void {
  judgeSignaturesBy(verifyByOpenSsl);
}
