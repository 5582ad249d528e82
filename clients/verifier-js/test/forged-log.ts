// One partition's log in a forged exchange.

import { signedBytes } from "../src/signature.js";
import { Domain, H, leafHash, rootOf } from "../src/tree.js";
import { type Bytes, concat, u16, u32, u8 } from "../src/wire.js";
import { Signer } from "./crafted.js";
import { AGREEMENT_KEY, type ForgedExchange, type Leaf, list, sized, u64, upTo } from "./forged-exchange.js";

export const NOW_MILLIS = 1_800_000_000_000n;

/** As headers state them. Level 1 is written as 0. */
const LEVELS = [0, 2, 3, 4, 5];

export class ForgedLog {
  /** The last batch. */
  head: Leaf;
  private nextOffset: bigint;
  private timeMillis = NOW_MILLIS;
  /** One of these is each header's. */
  levels = LEVELS;

  constructor(
    private readonly exchange: ForgedExchange,
    readonly group: number,
    readonly partition: number,
    private readonly epoch: number,
    height = BigInt(exchange.dice.pick([0, 0, 1, 6, 40_000])),
  ) {
    const start = H(Domain.chainStart, exchange.hash, u32(partition));
    this.head = {
      partition,
      view: exchange.viewIn(epoch),
      height,
      hash: height ? exchange.dice.bytes(32) : start,
    };
    this.nextOffset = 3n * height;
  }

  /** Appends a header. */
  header(recordCount: number, sliceCount: number, slicesRoot: Bytes): Bytes {
    const { flaws, dice, beganAt } = this.exchange;
    const height = flaws.u64("height", this.head.height + 1n);
    const firstOffset = flaws.u64("first offset", this.nextOffset);
    const records = flaws.u32("record count", recordCount);
    const partition = flaws.u32("header's partition", this.partition);
    this.timeMillis = flaws.u64("time", this.timeMillis + BigInt(dice.below(2)));
    const header = concat(
      u16(flaws.small("header's group", this.group, 65535)),
      u32(
        flaws.u32(
          "header's epoch",
          flaws.either("header's level", dice.pick(this.levels), 1, 6, 127) * 2 ** 24 + this.epoch,
        ),
      ),
      u32(partition),
      u64(height),
      u64(firstOffset),
      u32(records),
      u16(flaws.small("slice count", sliceCount, 4097)),
      u64(this.timeMillis),
      u64(flaws.u64("governance height", beganAt[this.epoch]!)),
      flaws.hash("slices' root", slicesRoot),
      flaws.hash("parent", this.head.hash),
    );
    this.head = { ...this.head, partition, height, hash: H(Domain.header, header) };
    this.nextOffset = firstOffset + BigInt(records);
    return header;
  }

  headers(count: number): Bytes[] {
    return upTo(count).map(() => this.header(2, 1, this.exchange.dice.bytes(32)));
  }

  signedSlice(count: number, recordsRoot: Bytes) {
    const { exchange } = this;
    const { flaws, dice } = exchange;
    const app = Signer.named("app");
    const craftedKey = flaws.at("crafted app key") ? app.craftKey(dice) : undefined;
    const seats = exchange.seatsIn(this.epoch);
    const member = flaws.small(
      "app's member",
      dice.pick(exchange.membersIn(this.epoch)),
      dice.below(seats),
      seats,
      exchange.seats,
      31,
      255,
    );
    const appId = concat(u8(member), exchange.name("app's name", "desk"), craftedKey ?? app.key, AGREEMENT_KEY);
    const start = concat(
      appId,
      u64(flaws.u64("instance", 1n)),
      u64(flaws.u64("publisher's expiry", 0n)),
      u32(flaws.u32("slice's partition", this.partition)),
      u64(flaws.u64("session", 7n)),
      u64(flaws.u64("previous session", 6n)),
      u64(flaws.u64("first sequence", 5n)),
    );
    const header = concat(start, u16(flaws.small("slice's count", count)), recordsRoot);
    const request = exchange.path("request", () => leafHash(header));
    const signature = craftedKey
      ? app.craftSignature(dice, signedBytes("request", exchange.hash, u16(request.size), request.root), craftedKey)
      : exchange.sign(app, "request", u16(request.size), request.root);
    const authorityIn = (epoch: number) => exchange.holdersIn[epoch]![member % exchange.seatsIn(epoch)]!.authority;
    const others = [...upTo(exchange.epoch + 1).map(authorityIn), app, Signer.named("m0")];
    const issuer = flaws.either("issuer", authorityIn(this.epoch), ...others);
    const authorship = concat(request.encoded, signature, exchange.sign(issuer, "credential", appId));
    return { start, header, authorship, digest: H(Domain.slice, header, authorship) };
  }

  /** Appends a batch, of one slice for each list of records. */
  batch(recordsBySlice: Bytes[][]): Bytes {
    let before = 0;
    const slices = recordsBySlice.map((records) => {
      const root = records.length ? rootOf(records.map((record) => leafHash(record))) : new Uint8Array(32);
      const { start, authorship, digest } = this.signedSlice(records.length, root);
      const leaf = leafHash(u32(this.exchange.flaws.u32("records before", before)), digest);
      before += records.length;
      return { leaf, encoded: concat(start, authorship, sized(concat(...records.map(sized)))) };
    });
    const header = this.header(before, slices.length, rootOf(slices.map((slice) => slice.leaf)));
    return concat(header, ...slices.map((slice) => slice.encoded));
  }

  /** Appends a checkpoint. */
  checkpoint(
    historyRoot: Bytes,
    placements = 0,
    placementsRoot: Bytes = new Uint8Array(32),
  ): { header: Bytes; checkpoint: Bytes } {
    const { flaws, dice } = this.exchange;
    const snapshot = (which: string) =>
      concat(
        u32(flaws.u32(`${which}'s partition`, this.partition)),
        u64(flaws.u64(`${which}'s height`, this.head.height)),
        u64(flaws.u64(`${which}'s offset`, this.nextOffset)),
        u64(flaws.u64(`${which}'s time`, this.timeMillis)),
        u64(flaws.u64(`${which}'s governance height`, 0n)),
        flaws.hash(`${which}'s hash`, this.head.hash),
        u64(flaws.u64(`${which}'s bytes`, 1000n)),
        historyRoot,
        u32(flaws.small(`${which}'s publishers`, 1, 40_000, 40_001, 2 ** 31)),
        dice.bytes(32),
      );
    const retention = (least: bigint) => u64(flaws.either("retention", least, least - 1n, 2n ** 60n, 2n ** 60n + 1n));
    const leastAge = (bytes: bigint, millis: bigint) => concat(u64(2n ** 61n + bytes), u64(millis));
    const rows = (length: number) => new Uint8Array(length).fill(5);
    const noIds = new Uint8Array(24);
    // One credential, in a set whose last expiry lies in minute 2.
    const oneId = (form: number, ...minute: number[]) =>
      concat(u64(60_001n), u64(0n), u16(form), u16(1), u32(7), ...minute.map(u32), u32(0));
    const barred = () =>
      flaws.either("barred credentials", oneId(1, 1), oneId(0), oneId(1, 2), oneId(1, 2 ** 31), oneId(2), oneId(2, 1));
    const removal = concat(
      u64(flaws.u64("expiry of removed rows", 1n)),
      u64(flaws.u64("noted time", 2n)),
      sized(flaws.either("removed rows", rows(1), rows(0), new Uint8Array([5, 0]), rows(32_768), rows(32_769))),
      u32(1),
      concat(u8(0), u32(1), new Uint8Array(40), noIds, barred()), // one member's ended rows, with one ending
    );
    // From level 3, a flag beside the recovery says that the watched time follows.
    const isWatched = dice.oneIn(2);
    const flags = flaws.either("recovery's flags", isWatched ? 2 ** 30 : 0, 0, 2 ** 29, 2 ** 30, 2 ** 31, 3 * 2 ** 30);
    const usualMillis = dice.pick([0n, 60_000n, -2000n]);
    const most = 2n ** 60n;
    const watchedMillis = flaws.either("watched time", usualMillis, most, most + 1n, -most, -most - 1n, -(2n ** 63n));
    const checkpoint = concat(
      snapshot("here"),
      snapshot("trim point"),
      retention(1000n),
      flaws.either(
        "least age",
        retention(1024n),
        leastAge(1024n, 1000n),
        leastAge(1024n, 999n),
        leastAge(1024n, 1001n),
        leastAge(2n ** 60n, 1000n),
      ),
      u32(flaws.u32("placements", placements)),
      placementsRoot,
      u32(flags + flaws.either("recovery", 0, 1, 1000, 1001)),
      removal,
      isWatched ? u64(BigInt.asUintN(64, watchedMillis)) : new Uint8Array(),
    );
    return { header: this.header(0, 0, H(Domain.checkpoint, checkpoint)), checkpoint };
  }

  /** The `PlacementProof` of its partition. */
  placement(): Bytes {
    const { exchange } = this;
    const { flaws, dice } = exchange;
    const k = Math.min(dice.below(5), Math.max(0, this.partition - 1));
    const count = flaws.either("partitions in the run", k + 1 + dice.below(3), k, 0, 10_000, 10_001);
    const turns = flaws.either("number of groups", 1 + dice.below(k + 1), 0, Math.min(count + 1, 9));
    const groups = upTo(turns).map((turn) => (turn === k % turns ? flaws.small("hosting group", this.group) : 7));
    const placement = concat(
      exchange.name("topic", "releases"),
      u32(flaws.either("first index", dice.below(2), 10_000 - count, 10_001 - count, 2 ** 31 - 1)),
      u32(flaws.either("first partition", this.partition - k, 0, this.partition + 1, 2 ** 31 - 1)),
      u32(count),
      list(groups.map(u16)),
    );
    const size = 1 + dice.below(6);
    const index = BigInt(flaws.either("placement's index", dice.below(size), size));
    const { siblings, root } = exchange.climb(leafHash(placement), index, BigInt(size));
    const governance = new ForgedLog(
      exchange,
      flaws.small("placing group", 0),
      flaws.small("placing partition", 0),
      dice.below(exchange.epoch + 1),
    );
    const { header, checkpoint } = governance.checkpoint(dice.bytes(32), size, flaws.hash("placements' root", root));
    const headers = list([header, ...governance.headers(dice.below(2))]);
    const path = concat(u64(index), u64(BigInt(size)), siblings);
    return concat(placement, path, checkpoint, headers, governance.certificate(dice.oneIn(6)));
  }

  /** For the last batch. */
  certificate(isAnchored: boolean): Bytes {
    const { exchange } = this;
    const phase = exchange.flaws.either("certificate's phase", 2, 0, 1, 4);
    const votes = exchange.votes(
      phase,
      this.head,
      this.group,
      exchange.signers("attesters", this.epoch),
      this.epoch,
      isAnchored,
    );
    return isAnchored ? concat(votes, this.anchor()) : votes;
  }

  private anchor(): Bytes {
    const { exchange, head } = this;
    const { flaws, dice } = exchange;
    const later = new ForgedLog(
      exchange,
      flaws.small("anchor's group", this.group),
      flaws.small("anchor's partition", this.partition),
      flaws.either("anchor's epoch", exchange.epoch, 0, this.epoch),
      head.height + BigInt(dice.pick([0, 1, 9, 2 ** 40])),
    );
    later.head.view = flaws.u64("anchor's view", later.head.view > head.view ? later.head.view : head.view);
    const index = flaws.u64("history's index", head.height - 1n);
    const size = flaws.u64("history's size", later.head.height);
    const { siblings, root } = exchange.climb(head.hash, index, size);
    const { header, checkpoint } = later.checkpoint(flaws.hash("history's root", root));
    const headers = list([header, ...later.headers(dice.below(2))]);
    // Once is enough, and every time would never end.
    const isAnchoredAgain = flaws.at("anchor on an anchor") && dice.oneIn(2);
    return concat(u64(index), u64(size), siblings, checkpoint, headers, later.certificate(isAnchoredAgain));
  }
}
