import { createCipheriv, createHash } from "node:crypto";

/** Seeded chance, so that a disagreement can be replayed. */
export class Dice {
  private readonly stream;

  constructor(seed: string) {
    this.stream = createCipheriv("aes-256-ctr", createHash("sha256").update(seed).digest(), Buffer.alloc(16));
  }

  bytes(length: number): Buffer {
    return this.stream.update(Buffer.alloc(length));
  }

  below(limit: number): number {
    return this.bytes(6).readUIntBE(0, 6) % limit;
  }

  oneIn(n: number): boolean {
    return this.below(n) === 0;
  }

  pick<T>(choices: readonly T[]): T {
    return choices[this.below(choices.length)]!;
  }

  /** So many of the numbers below `limit`, rising. */
  some(count: number, limit: number): number[] {
    const left = Array.from({ length: limit }, (_, i) => i);
    while (left.length > Math.max(0, count)) left.splice(this.below(left.length), 1);
    return left;
  }
}

/**
 * Decides where a forged file breaks the rules. Each place in the forger has a name, and for each file up to two of the
 * names met so far are chosen. So a rule that is checked once gets as many tries as one that is checked for every vote.
 */
export class Flaws {
  private readonly places = new Set<string>();
  private chosen: string[] = [];
  private isEveryTime = true;
  /** Those that the present file has. */
  readonly made = new Set<string>();

  constructor(private readonly dice: Dice) {}

  nextFile(): void {
    const places = [...this.places];
    this.chosen = Array.from(
      { length: this.dice.pick([0, 1, 1, 1, 1, 1, 2, 2]) },
      () => places[this.dice.below(places.length || 1)]!,
    );
    this.isEveryTime = this.dice.oneIn(2);
    this.made.clear();
  }

  at(place: string): boolean {
    this.places.add(place);
    const isFlawed = this.chosen.includes(place) && (this.isEveryTime || this.dice.oneIn(3));
    if (isFlawed) this.made.add(place);
    return isFlawed;
  }

  either<T>(place: string, right: T, ...wrong: T[]): T {
    return this.at(place) ? this.dice.pick(wrong) : right;
  }

  /** The number, or else a neighbour, zero or one of the given limits. */
  small(place: string, value: number, ...limits: number[]): number {
    return this.either(place, value, value + 1, Math.max(0, value - 1), 0, ...limits);
  }

  u32(place: string, value: number): number {
    return this.small(place, value, 2 ** 31 - 1, 2 ** 31);
  }

  u64(place: string, value: bigint): bigint {
    return this.either(place, value, value + 1n, value - 1n, 0n, 2n ** 53n + 1n, 2n ** 62n - 1n, 2n ** 62n);
  }

  hash(place: string, value: Uint8Array): Uint8Array {
    return this.at(place) ? this.dice.bytes(32) : value;
  }
}
