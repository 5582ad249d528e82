// Ed25519 keys and signatures, both plain and crafted so that libraries disagree about them.

import { createHash, createPrivateKey, type KeyObject, sign } from "node:crypto";
import { ed25519, ED25519_TORSION_SUBGROUP } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, numberToBytesLE } from "@noble/curves/utils.js";
import { type Bytes, concat } from "../src/wire.js";
import type { Dice } from "./dice.js";

const Point = ed25519.Point;
const L = Point.Fn.ORDER;
const P = Point.Fp.ORDER;
const TORSION = ED25519_TORSION_SUBGROUP.map((point) => Point.fromHex(point));
const PKCS8_PREFIX = Buffer.from("302e020100300506032b657004220420", "hex");

/** Every point of small order in every encoding, and every y that is written as y + p. */
const ODD_ENCODINGS: Bytes[] = [
  ...TORSION.map((point) => point.y),
  ...Array.from({ length: 19 }, (_, y) => P + BigInt(y)),
]
  .flatMap((y) => [y, y | (1n << 255n)])
  .map((encoded) => numberToBytesLE(encoded, 32));

export class Signer {
  private static readonly byName = new Map<string, Signer>();
  readonly key: Bytes;
  private readonly scalar: bigint;
  private readonly secret: KeyObject;

  private constructor(name: string) {
    const seed = createHash("sha256").update(name).digest();
    ({ pointBytes: this.key, scalar: this.scalar } = ed25519.utils.getExtendedPublicKey(seed));
    this.secret = createPrivateKey({ key: Buffer.concat([PKCS8_PREFIX, seed]), format: "der", type: "pkcs8" });
  }

  static named(name: string): Signer {
    return Signer.byName.get(name) ?? Signer.byName.set(name, new Signer(name)).get(name)!;
  }

  sign(message: Bytes): Bytes {
    return sign(null, message, this.secret);
  }

  /** Its key with a part of small order added, or a key that has nothing else. */
  craftKey(dice: Dice): Bytes {
    return dice.oneIn(2) ? dice.pick(ODD_ENCODINGS) : Point.fromBytes(this.key).add(dice.pick(TORSION)).toBytes();
  }

  /** Satisfies the cofactored equation under `key` wherever that can be done. It may even be a right signature. */
  craftSignature(dice: Dice, message: Bytes, key = this.key): Bytes {
    const isSmallR = dice.oneIn(4);
    const r = isSmallR ? 0n : bytesToNumberLE(dice.bytes(32)) % L;
    const torsion = dice.oneIn(2) ? Point.ZERO : dice.pick(TORSION);
    const R =
      isSmallR && dice.oneIn(2) ? dice.pick(ODD_ENCODINGS) : Point.BASE.multiplyUnsafe(r).add(torsion).toBytes();
    const k = bytesToNumberLE(
      createHash("sha512")
        .update(concat(R, key, message))
        .digest(),
    );
    const S = (r + k * (ODD_ENCODINGS.includes(key) ? 0n : this.scalar)) % L;
    return concat(
      R,
      numberToBytesLE(dice.oneIn(4) ? dice.pick([S + L, S + 2n * L, S + 15n * L, S | (1n << 255n), L]) : S, 32),
    );
  }
}
