// Roster changes and charters of a forged exchange.

import { Domain, H } from "../src/tree.js";
import { type Bytes, concat, text, u16, u32, u8 } from "../src/wire.js";
import { Signer } from "./crafted.js";
import { type ForgedExchange, FOUNDING_GROUPS, list, u64, upTo } from "./forged-exchange.js";
import { ForgedLog, NOW_MILLIS } from "./forged-log.js";

const EDGES = [
  0x1f, 0x20, 0x7e, 0x7f, 0x9f, 0xa0, 0xad, 0x61c, 0x1fff, 0x2000, 0x206f, 0x2070, 0xd7ff, 0xe000, 0x1f600,
];
const ODD_REASONS = ["", "語".repeat(500), "a".repeat(501), "a\n", ...EDGES.map((code) => String.fromCodePoint(code))];

/** A member's leaving, and what makes it in the exchange. Its keys stay at hand. */
function departure(exchange: ForgedExchange) {
  const { dice, flaws } = exchange;
  const members = exchange.membersIn(exchange.epoch);
  const member = flaws.either("leaver", dice.pick(members), ...upTo(exchange.seats + 1), 255);
  const encoded = concat(u32(flaws.u32("change's epoch", exchange.epoch + 1)), u8(member), text(""));
  const apply = () => exchange.generations.push(members.filter((seat) => seat !== member));
  return { encoded, apply, resizes: true };
}

/** A change of one seat, and what makes it in the exchange. */
function seatChange(exchange: ForgedExchange) {
  const { dice, flaws, holders, nodes } = exchange;
  const epoch = exchange.epoch + 1;
  const members = exchange.membersIn(exchange.epoch);
  if (members.length > 4 ? dice.oneIn(3) : flaws.at("three are left")) return departure(exchange);
  const addsASeat = dice.oneIn(4);
  const member = addsASeat ? exchange.seats : flaws.either("any seat", dice.pick(members), ...upTo(exchange.seats));
  const present = holders[member] ?? holders[0]!;
  const usedKeys = [
    ...holders.map((it) => it.authority),
    ...nodes.flatMap((it) => it[member]?.map((key) => key.signer) ?? []),
  ];
  const newKey = (role: string) =>
    flaws.either(
      `${role} key`,
      Signer.named(`${role} ${epoch}`),
      Signer.named("twice"),
      Signer.named("m0"),
      ...usedKeys,
    );
  const isNewHolder = addsASeat || dice.oneIn(3);
  const holder = {
    name: flaws.either("holder", isNewHolder ? `new${epoch}` : present.name, "m0", "m1", "new1", "other"),
    authority: isNewHolder || dice.oneIn(3) ? newKey("authority") : present.authority,
  };
  const groups = dice.some(dice.pick(addsASeat ? [2, 3, 3, 3, 3, 3] : [0, 1, 2, 3, 3, 3]), FOUNDING_GROUPS + 1);
  const listed = flaws.either("groups", groups, groups.toReversed(), [0, 0], [...groups, 9]).map((group) => {
    const now = nodes[group]?.[member]?.[0]!.signer;
    return { group, signer: now && dice.oneIn(8) ? now : newKey(`group ${group}`) };
  });
  const encoded = concat(
    u32(flaws.u32("change's epoch", epoch)),
    u8(flaws.small("seat", member, exchange.seats, 255)),
    exchange.name("holder's name", holder.name),
    flaws.at("crafted authority key") ? holder.authority.craftKey(dice) : holder.authority.key,
    u8(flaws.either("keeps credentials", isNewHolder ? 0 : dice.below(2), 1, 2)),
    list(listed.map(({ group, signer }) => concat(u16(group), exchange.node(signer)))),
  );
  const apply = () => {
    holders[member] = holder;
    if (addsASeat) nodes.forEach((group, i) => group.push([{ signer: Signer.named(`node ${i} ${member}`), since: 0 }]));
    for (const { group, signer } of listed) {
      const keys = nodes[group]?.[member];
      if (keys && keys[0]!.signer !== signer) keys.unshift({ signer, since: epoch });
    }
    if (addsASeat) exchange.generations.push([...members, member]);
  };
  return { encoded, apply, resizes: addsASeat, newcomer: addsASeat ? holder.authority : undefined };
}

function epochProof(exchange: ForgedExchange): Bytes {
  const { dice, flaws, holders } = exchange;
  const change = seatChange(exchange);
  const motion = concat(
    u8(flaws.small("proposer", 0, exchange.seats, 255)),
    dice.bytes(8),
    u64(flaws.u64("expiry", NOW_MILLIS + 1n)),
    text(flaws.either("reason", "it is time", ...ODD_REASONS)),
    u32(flaws.small("number of changes", 1)),
    u8(flaws.small("kind of change", 32)),
    change.encoded,
  );
  const approvals = exchange.signers("approvers", exchange.epoch).map((member) => {
    const body = concat(flaws.hash("motion", H(Domain.motion, motion)), u8(member), u8(flaws.small("approves", 1)));
    const { authority } = holders[member % exchange.seats]!;
    const signer = flaws.either("approver's key", authority, Signer.named(`m${member}`));
    return concat(u8(flaws.small("kind of vote", 4)), body, exchange.sign(signer, "vote", body));
  });
  if ("newcomer" in change && change.newcomer && !flaws.at("acceptance left out")) {
    const accepted = flaws.hash("accepted exchange", exchange.hash);
    const body = concat(accepted, u8(flaws.small("accepting seat", 31, exchange.seats)), u8(1));
    const signer = flaws.either("accepting key", change.newcomer, Signer.named("m0"));
    approvals.push(concat(u8(4), body, exchange.sign(signer, "vote", body)));
  }
  const rest = flaws.either("enactment's end", new Uint8Array(), u8(0));
  const enactment = concat(u8(flaws.small("kind of record", 32)), motion, list(approvals), rest);
  const log = new ForgedLog(
    exchange,
    flaws.small("governance group", 0),
    flaws.small("governance partition", 0),
    flaws.either("enacting epoch", exchange.epoch, 0),
    flaws.either("enacting height", 10n * BigInt(exchange.epoch + 1), 0n, exchange.beganAt.at(-1)! - 1n),
  );
  if (change.resizes) log.levels = [flaws.either("level of a resize", 4, 3)];
  const batch = log.batch(flaws.either("company", [[enactment]], [[enactment, rest]], [[enactment], [enactment]]));
  const height = log.head.height;
  const proof = concat(
    u32(flaws.u32("proof's epoch", exchange.epoch + 1)),
    batch,
    log.certificate(flaws.at("anchored change")),
  );
  change.apply();
  exchange.beganAt.push(height);
  exchange.holdersIn.push([...holders]);
  exchange.generationIn.push(exchange.generations.length - 1);
  return proof;
}

function charter(exchange: ForgedExchange, group: number, epoch: number): Bytes {
  const { flaws } = exchange;
  const members = exchange.membersIn(epoch);
  const seats = members.length;
  const first = (member: number) => exchange.nodes[FOUNDING_GROUPS]![member]?.at(-1)!.signer ?? Signer.named("extra");
  const nodes = upTo(flaws.small("charter's nodes", seats)).map((member) =>
    exchange.node(flaws.either("charter's key", first(members[member] ?? member), first(0), Signer.named("node 0 0"))),
  );
  const generation = Math.abs(flaws.small("charter's generation", exchange.generationIn[epoch]!, 0, 255));
  const statesIt = generation > 0 || flaws.at("the founders' charter states its generation");
  const marker = statesIt ? concat(u16(0), u8(generation)) : new Uint8Array();
  const body = concat(marker, u16(flaws.small("charter's group", group)), list(nodes));
  const signatures = upTo(flaws.small("charter's signatures", seats)).map((member) => {
    const { authority } = flaws.either("charter's epoch", exchange.holdersIn[epoch]!, exchange.holders)[
      members[member % seats]!
    ]!;
    return exchange.sign(authority, "charter", body);
  });
  return concat(body, list(signatures));
}

/** Makes some changes in the exchange, and gives their proofs, and a charter if the group needs one. */
export function forgeSetting(exchange: ForgedExchange, group: number): Bytes {
  const { dice, flaws } = exchange;
  const proofs = upTo(dice.pick([0, 0, 1, 1, 2, 3])).map(() => epochProof(exchange));
  const changes = flaws.either("changes", proofs, proofs.slice(1), proofs.slice(0, -1), proofs.toReversed(), [
    ...proofs,
    ...proofs,
  ]);
  const hasCharter = group >= FOUNDING_GROUPS !== flaws.at("charter or none");
  const itsCharter = hasCharter ? charter(exchange, group, dice.below(exchange.epoch + 1)) : undefined;
  return concat(list(changes), ...(itsCharter ? [u8(1), itsCharter] : [u8(0)]));
}
