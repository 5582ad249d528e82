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

/** A change of one seat that has been proved. */
export interface Change {
  member: number;
  holder: Member;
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

/** An exchange's members from the founding up to some epoch. It never changes; `with…` gives another. */
export class Roster {
  private readonly knownTenures = new Map<string, Tenure[]>();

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

  get seats(): number {
    return this.founders.length;
  }

  /** f, the most members that may lie. */
  get faults(): number {
    return Math.floor((this.seats - 1) / 3);
  }

  get quorum(): number {
    return Math.floor((this.seats + this.faults) / 2) + 1;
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
    const holder = change?.holder ?? this.founders[member];
    must(holder !== undefined, `there is no member ${member}`);
    return holder;
  }

  /** The authority keys whose credentials counted for a seat in an epoch. */
  issuers(member: number, epoch: number): Bytes[] {
    return this.changes
      .slice(0, epoch)
      .filter((change) => change.member === member)
      .reduce(
        (keys, change) => [change.holder.authorityKey, ...(change.keepsCredentials ? keys : [])],
        [this.holder(member, 0).authorityKey],
      );
  }

  /** Whether a change of level 3 or later brought this key in, so that it may sign its member's name into credentials. */
  signsItsName(member: number, issuer: Bytes): boolean {
    const first = this.changes.find((change) => change.member === member && same(change.holder.authorityKey, issuer));
    return first !== undefined && first.level >= 3 && !same(this.holder(member, 0).authorityKey, issuer);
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
    const nodes = group === this.chartered?.group ? this.chartered.nodes : this.foundingGroups[group];
    const node = nodes?.[member];
    must(node !== undefined, `the roster has no node of member ${member} in group ${group}`);
    const owner = this.holder(member, group === this.chartered?.group ? this.chartered.signedIn : 0).name;
    const tenures: Tenure[] = [{ key: node.signing, owner, first: 0, last: this.epoch, isRetired: false }];
    this.changes.forEach((change, epochBefore) => {
      const key = change.member === member ? change.nodes.get(group)?.signing : undefined;
      if (key && !same(key, tenures[0]!.key)) {
        Object.assign(tenures[0]!, { last: epochBefore, isRetired: true });
        tenures.unshift({ key, owner: change.holder.name, first: epochBefore + 1, last: this.epoch, isRetired: false });
      }
    });
    return tenures;
  }

  /** Everyone who holds a seat or has held one. */
  everyHolder(): Member[] {
    return [...this.founders, ...this.changes.map((change) => change.holder)];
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
  return [holder.authorityKey, ...[...nodes.values()].map((node) => node.signing)].map(hex);
}
