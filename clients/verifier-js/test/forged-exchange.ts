// An exchange whose secret keys are all known here. It signs whatever it is given, flaws and all, so that a flawed file
// gets past its signatures and hashes to the rule that is meant to stop it.

import { exchangeHash } from "../src/roster-file.js";
import { type Purpose, signedBytes } from "../src/signature.js";
import { Domain, H, leafHash } from "../src/tree.js";
import { type Bytes, concat, hex, text, u16, u32, u8 } from "../src/wire.js";
import { Signer } from "./crafted.js";
import type { Dice, Flaws } from "./dice.js";

export const FOUNDING_GROUPS = 2;
export const AGREEMENT_KEY = new Uint8Array(32).fill(9);

export const u64 = (value: bigint): Bytes =>
  Buffer.from(BigInt.asUintN(64, value).toString(16).padStart(16, "0"), "hex");
export const list = (items: Bytes[]): Bytes => Buffer.concat([u32(items.length), ...items]);
export const sized = (bytes: Bytes): Bytes => concat(u32(bytes.length), bytes);
export const upTo = (count: number): number[] => Array.from({ length: count }, (_, i) => i);

export interface Leaf {
  partition: number;
  view: bigint;
  height: bigint;
  hash: Bytes;
}

export class ForgedExchange {
  readonly hash: Bytes;
  readonly holders;
  /** By group and member, newest first. The last group is one that needs a charter. */
  readonly nodes;
  /** By epoch. */
  readonly beganAt = [0n];
  readonly holdersIn;
  /** By number, the seats that have a member. */
  readonly generations;
  /** By epoch. */
  readonly generationIn = [0];

  constructor(
    seats: number,
    readonly dice: Dice,
    readonly flaws: Flaws,
  ) {
    this.holders = upTo(seats).map((member) => ({ name: `m${member}`, authority: Signer.named(`m${member}`) }));
    this.holdersIn = [[...this.holders]];
    this.generations = [upTo(seats)];
    this.nodes = upTo(FOUNDING_GROUPS + 1).map((group) =>
      upTo(seats).map((member) => [{ signer: Signer.named(`node ${group} ${member}`), since: 0 }]),
    );
    this.hash = exchangeHash(
      "forged",
      this.holders.map(({ name, authority }) => ({ name, authorityKey: authority.key })),
      this.foundingKeys().map((keys) => keys.map((signing) => ({ signing, agreement: AGREEMENT_KEY }))),
    );
  }

  get epoch(): number {
    return this.beganAt.length - 1;
  }

  get seats(): number {
    return this.holders.length;
  }

  seatsIn(epoch: number): number {
    return this.holdersIn[epoch]?.length ?? this.seats;
  }

  membersIn(epoch: number): number[] {
    return this.generations[this.generationIn[epoch] ?? this.generations.length - 1]!;
  }

  /** Usually one of that epoch's generation. */
  viewIn(epoch: number): bigint {
    const generation = this.flaws.small("generation", this.generations.indexOf(this.membersIn(epoch)), 255);
    return (BigInt(Math.abs(generation)) << 32n) + BigInt(this.dice.below(30));
  }

  private foundingKeys(): Bytes[][] {
    return this.nodes.slice(0, FOUNDING_GROUPS).map((group) => group.map((keys) => keys.at(-1)!.signer.key));
  }

  /** Ask before any change. */
  rosterFile(): string {
    const node = (key: Bytes, group: number, member: number) => ({
      signingKey: hex(key),
      agreementKey: hex(AGREEMENT_KEY),
      peerAddress: `m${member}.test:${7100 + group}`,
      clientAddress: `m${member}.test:${7200 + group}`,
    });
    return JSON.stringify({
      name: "forged",
      exchange: hex(this.hash),
      epoch: 0,
      members: this.holders.map(({ name, authority }) => ({ name, authorityKey: hex(authority.key) })),
      groups: this.foundingKeys().map((keys, group) => ({
        nodes: keys.map((key, member) => node(key, group, member)),
      })),
    });
  }

  sign(signer: Signer, purpose: Purpose, ...body: Bytes[]): Bytes {
    const message = signedBytes(purpose, this.flaws.hash(`${purpose}'s exchange`, this.hash), ...body);
    return this.flaws.at(`crafted ${purpose} signature`)
      ? signer.craftSignature(this.dice, message)
      : signer.sign(message);
  }

  /** A path with made-up siblings, and the root that it leads to. */
  climb(leaf: Bytes, index: bigint, size: bigint): { siblings: Bytes; root: Bytes } {
    if (size <= 1n || index < 0n || index >= size) return { siblings: new Uint8Array(), root: leaf };
    // RFC 6962's own recursion, where the verifier has a loop.
    const half = 1n << BigInt((size - 1n).toString(2).length - 1);
    const below = index < half ? this.climb(leaf, index, half) : this.climb(leaf, index - half, size - half);
    const sibling = this.dice.bytes(32);
    const root = index < half ? H(Domain.node, below.root, sibling) : H(Domain.node, sibling, below.root);
    return { siblings: concat(below.siblings, sibling), root };
  }

  path(place: string, leafAt: (index: number) => Bytes, usualSize = 1 + this.dice.below(6)) {
    const size = this.flaws.small(`${place}'s size`, usualSize, 1024, 1025, 4096, 4097, 65535);
    const index = this.flaws.either(`${place}'s index`, this.dice.below(size || 1), size, Math.max(0, size - 1));
    const { siblings, root } = this.climb(leafAt(index), BigInt(index), BigInt(size));
    return { encoded: concat(u16(index), u16(size), siblings), root, index, size };
  }

  /** Votes for a leaf, under the keys of an epoch. */
  votes(phase: number, leaf: Leaf, group: number, signers: number[], epoch: number, isAnchored = false): Bytes {
    const { flaws } = this;
    const encodedLeaf = concat(
      u32(flaws.u32("leaf's partition", leaf.partition)),
      u64(flaws.u64("leaf's view", leaf.view)),
      u64(flaws.u64("leaf's height", leaf.height)),
      flaws.hash("leaf's hash", leaf.hash),
    );
    const bundle = this.path("bundle", (index) => leafHash(u16(index), encodedLeaf));
    const entries = signers.map((signer) => {
      const leftOut = flaws.either<Bytes>(
        "leaves left out",
        new Uint8Array(),
        ...[1 << bundle.index, 1 << (bundle.index + 1), 0].map(u8),
        ...[2, 128, 129, 255].map((length) => new Uint8Array(length).fill(1, -1)),
      );
      const set = concat(u8(leftOut.length), leftOut);
      const vote = leafHash(u8(flaws.small("signed phase", phase, 3)), bundle.root, u16(bundle.size), set);
      const envelope = this.path("envelope", () => vote);
      const keys = this.nodes[Math.min(group, FOUNDING_GROUPS)]![signer % this.seats]!;
      const key = flaws.either("key of another epoch", keys.find((key) => key.since <= epoch) ?? keys[0]!, ...keys);
      const place = [u32(flaws.small("key's epoch", key.since, this.epoch)), u16(flaws.small("signed group", group))];
      const signature = this.sign(key.signer, "envelope", ...place, u8(signer), u16(envelope.size), envelope.root);
      return concat(set, u8(signer), envelope.encoded, signature);
    });
    return concat(u8(isAnchored ? 3 : phase), encodedLeaf, bundle.encoded, list(entries));
  }

  /** Usually a quorum, in rising order. */
  signers(place: string, epoch: number, count?: number): number[] {
    const seats = this.seatsIn(epoch);
    const members = this.membersIn(epoch);
    const quorum = Math.floor((members.length + Math.floor((members.length - 1) / 3)) / 2) + 1;
    const usual = count ?? quorum + this.dice.below(2);
    const signers = this.dice
      .some(this.flaws.small(`number of ${place}`, usual, quorum - 1), members.length)
      .map((place) => members[place] ?? place);
    const stranger = upTo(seats).find((seat) => !members.includes(seat)) ?? seats;
    const repeated = [...signers.slice(0, -1), signers[0] ?? 0];
    const [doubled, withStranger] = [
      [...signers, signers[0] ?? 0],
      [...signers, stranger],
    ];
    return this.flaws.either(`list of ${place}`, signers, signers.toReversed(), repeated, doubled, withStranger);
  }

  name(place: string, right: string): Bytes {
    const odd = ["", ".", "..", "...", "a b", "é", "a\n", "\ufeffa", "a".repeat(249), "a".repeat(250)];
    return text(this.flaws.either(place, right, ...odd));
  }

  node(signer: Signer): Bytes {
    const { flaws } = this;
    const hosts = ["", "\ufeff", " ", "::1", "a".repeat(255), "a".repeat(256), "é".repeat(128)].map(text);
    const notUtf8 = [Uint8Array.of(0, 2, 0xc0, 0x80), Uint8Array.of(0, 3, 0xed, 0xa0, 0x80)];
    const address = () =>
      concat(flaws.either("host", text("h"), ...hosts, ...notUtf8), u16(flaws.small("port", 1, 65535)));
    const signingKey = flaws.at("crafted node key") ? signer.craftKey(this.dice) : signer.key;
    return concat(signingKey, flaws.hash("agreement key", AGREEMENT_KEY), address(), address());
  }
}
