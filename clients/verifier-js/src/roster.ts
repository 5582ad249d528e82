// Who the members are, and which keys their nodes have had: "The roster file" in docs/reference/formats.md.

import { type Bytes, hex, must, same } from "./wire.js";

export interface Member {
  name: string;
  authorityKey: Bytes;
}

export interface Keys {
  signing: Bytes;
  agreement: Bytes;
}

/** A change of one seat that has been proved. If it names the seat after the last, it adds that one. */
export interface Change {
  member: number;
  /** None if the seat's member leaves. */
  holder: Member | undefined;
  keepsCredentials: boolean;
  /** The seat's nodes, by group. Those of other groups stay as they were. */
  nodes: Map<number, Keys>;
  beganAtHeight: bigint;
  /** The format level of its batch. */
  level: number;
  /** Whether it was certified in the views of a recovery. */
  followsARecovery: boolean;
}

/** The epochs in which a key was a node's. */
export interface Tenure {
  key: Bytes;
  /** The name of the member that brought the key. */
  owner: string;
  first: number;
  last: number;
  isRetired: boolean;
}

/** The epochs between two changes of the number of members. */
export interface Generation {
  number: number;
  /** The seats that have a member, rising. */
  members: number[];
  /** f, the most members that may lie. */
  faults: number;
  quorum: number;
  lastEpoch: number;
}

function generationOf(number: number, members: number[], lastEpoch: number): Generation {
  const faults = Math.floor((members.length - 1) / 3);
  return { number, members, faults, quorum: Math.floor((members.length + faults) / 2) + 1, lastEpoch };
}

/** An exchange's members from the founding up to some epoch. It never changes; `with…` gives another. */
export class Roster {
  private readonly knownTenures = new Map<string, Tenure[]>();
  private readonly generations: Generation[] = [];
  /** How many seats there are, vacant ones included. */
  readonly seats: number;

  constructor(
    readonly name: string,
    readonly exchange: Bytes,
    readonly founders: Member[],
    readonly foundingGroups: Keys[][],
    /** Entry i begins epoch i + 1. */
    readonly changes: Change[] = [],
    private readonly chartered?: { group: number; nodes: Keys[]; signedIn: number },
    /** Shared with the rosters that follow from this one: the first epoch in which any of them has each key. */
    private readonly usedSince = new Map<string, number>(),
  ) {
    let seats = founders.length;
    let members = [...founders.keys()];
    const endIn = (epoch: number) => this.generations.push(generationOf(this.generations.length, members, epoch));
    changes.forEach(({ member, holder }, epochBefore) => {
      if (holder && member < seats) return;
      endIn(epochBefore);
      members = holder ? [...members, seats++] : members.filter((seat) => seat !== member);
    });
    endIn(this.epoch);
    this.seats = seats;
    const last = changes.at(-1);
    for (const key of last ? keysOf(last) : this.everyKey()) {
      usedSince.set(key, Math.min(this.epoch, usedSince.get(key) ?? Infinity));
    }
  }

  get fingerprint(): string {
    return hex(this.exchange);
  }

  get epoch(): number {
    return this.changes.length;
  }

  get present(): Generation {
    return this.generations.at(-1)!;
  }

  generationIn(epoch: number): Generation {
    return this.generations.find((generation) => epoch <= generation.lastEpoch) ?? this.present;
  }

  generationsFrom(number: number): Generation[] {
    return this.generations.filter((generation) => generation.number >= number);
  }

  /** The members who vote in that view of the group. */
  votersIn(group: number, view: bigint): Generation {
    const generation = this.generations[Number((view >> 32n) & 0xffn)];
    must(generation !== undefined, "a view is of a later generation than the roster");
    must(generation.lastEpoch >= this.firstEpochOf(group), "a view is older than its group's charter");
    return generation;
  }

  private firstEpochOf(group: number): number {
    return group === this.chartered?.group ? this.chartered.signedIn : 0;
  }

  private firstNodeOf(group: number, member: number): Keys | undefined {
    const nodes = group === this.chartered?.group ? this.chartered.nodes : this.foundingGroups[group];
    return nodes?.[this.generationIn(this.firstEpochOf(group)).members.indexOf(member)];
  }

  withChange(change: Change): Roster {
    const changes = [...this.changes, change];
    return new Roster(this.name, this.exchange, this.founders, this.foundingGroups, changes, undefined, this.usedSince);
  }

  /** As it was in an earlier epoch. */
  asOf(epoch: number): Roster {
    const changes = this.changes.slice(0, epoch);
    return new Roster(this.name, this.exchange, this.founders, this.foundingGroups, changes, undefined, this.usedSince);
  }

  withCharter(group: number, nodes: Keys[], signedIn: number): Roster {
    const chartered = { group, nodes, signedIn };
    return new Roster(
      this.name,
      this.exchange,
      this.founders,
      this.foundingGroups,
      this.changes,
      chartered,
      this.usedSince,
    );
  }

  holder(member: number, epoch = this.epoch): Member {
    const change = this.changes.findLast((change, i) => i < epoch && change.member === member);
    const holder = change ? change.holder : this.founders[member];
    must(holder !== undefined, `there is no member ${member}`);
    return holder;
  }

  /** That of the seat's present member, or of the one that has left it. */
  lastName(member: number): string {
    const departure = this.changes.findIndex((change) => change.member === member && !change.holder);
    return this.holder(member, departure < 0 ? this.epoch : departure).name;
  }

  /** The authority keys whose credentials counted for a seat in an epoch. */
  issuers(member: number, epoch: number): Bytes[] {
    return this.changes
      .slice(0, epoch)
      .filter((change) => change.member === member)
      .reduce(
        (keys, { holder, keepsCredentials }) =>
          holder ? [holder.authorityKey, ...(keepsCredentials ? keys : [])] : [],
        this.foundingKeysOf(member),
      );
  }

  /** None for a seat that was added. */
  private foundingKeysOf(member: number): Bytes[] {
    return this.founders.slice(member, member + 1).map((founder) => founder.authorityKey);
  }

  /** Whether a change of level 3 or later brought this key in, so that it may sign its member's name into credentials. */
  signsItsName(member: number, issuer: Bytes): boolean {
    const first = this.changes.find((it) => it.member === member && it.holder && same(it.holder.authorityKey, issuer));
    return first !== undefined && first.level >= 3 && !this.foundingKeysOf(member).some((key) => same(key, issuer));
  }

  /** An epoch that ended after a recovery may have batches which name lost heights above its end. */
  allows(epoch: number, governanceHeight: bigint): boolean {
    const ofHeight = this.changes.findLastIndex((change) => change.beganAtHeight <= governanceHeight) + 1;
    return epoch === ofHeight || (epoch < ofHeight && this.changes[epoch]!.followsARecovery);
  }

  /** A node's present keys, as far as the founding and the changes tell. Charters play no part. */
  keysOf(group: number, member: number): Keys | undefined {
    const change = this.changes.findLast((change) => change.member === member && change.nodes.has(group));
    return change?.nodes.get(group) ?? this.foundingGroups[group]?.[member];
  }

  /** Every signing key that a node has had, newest first. */
  tenures(group: number, member: number): Tenure[] {
    const node = `${group}/${member}`;
    const tenures = this.knownTenures.get(node) ?? this.findTenures(group, member);
    this.knownTenures.set(node, tenures);
    return tenures;
  }

  private findTenures(group: number, member: number): Tenure[] {
    const node = this.firstNodeOf(group, member);
    const hadLeft = this.changes.some((it, i) => i < this.firstEpochOf(group) && it.member === member && !it.holder);
    must(!hadLeft, `member ${member} had left before group ${group} was added`);
    const tenures: Tenure[] = [];
    if (node) {
      const owner = this.holder(member, this.firstEpochOf(group)).name;
      tenures.push({ key: node.signing, owner, first: 0, last: this.epoch, isRetired: false });
    }
    this.changes.forEach((change, epochBefore) => {
      if (change.member !== member) return;
      const key = change.nodes.get(group)?.signing;
      const before = tenures[0];
      const isNew = key && !(before && same(key, before.key));
      if (before && (isNew || !change.holder)) Object.assign(before, { last: epochBefore, isRetired: true });
      if (isNew) {
        tenures.unshift({
          key,
          owner: change.holder!.name,
          first: epochBefore + 1,
          last: this.epoch,
          isRetired: false,
        });
      }
    });
    must(tenures.length > 0, `the roster has no node of member ${member} in group ${group}`);
    return tenures;
  }

  /** Everyone who holds a seat or has held one. */
  everyHolder(): Member[] {
    return [...this.founders, ...this.changes.flatMap((change) => change.holder ?? [])];
  }

  /** Every authority and signing key of the founding and the changes, in hexadecimal. */
  everyKey(): string[] {
    const first = [
      ...this.founders.map((member) => member.authorityKey),
      ...this.foundingGroups.flat().map((node) => node.signing),
    ];
    return [...first.map(hex), ...this.changes.flatMap(keysOf)];
  }

  hasUsed(key: string): boolean {
    return (this.usedSince.get(key) ?? Infinity) <= this.epoch && this.everyKey().includes(key);
  }
}

function keysOf({ holder, nodes }: Change): string[] {
  return holder ? [holder.authorityKey, ...[...nodes.values()].map((node) => node.signing)].map(hex) : [];
}
