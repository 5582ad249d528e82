// Whole files that are properly signed, and may break a rule or two.

import { leaderOf } from "../src/evidence.js";
import { leafHash } from "../src/tree.js";
import { type Bytes, concat, u16, u32 } from "../src/wire.js";
import { type ForgedExchange, FOUNDING_GROUPS, list, sized, upTo } from "./forged-exchange.js";
import { ForgedLog } from "./forged-log.js";
import { forgeSetting } from "./forged-setting.js";

const line = (kind: string) => Buffer.from(`tallystick-${kind}\n`);

function receipt(exchange: ForgedExchange, setting: Bytes, log: ForgedLog): Bytes {
  const { dice, flaws } = exchange;
  const record = dice.bytes(flaws.either("record's length", dice.below(20), 1_114_112, 1_114_113));
  const inSlice = exchange.path("slice", () => leafHash(record));
  const slice = log.signedSlice(inSlice.size, inSlice.root);
  const before = u32(flaws.u32("records before", dice.below(3)));
  const inBatch = exchange.path("batch", () => leafHash(before, slice.digest));
  const first = log.header(9, inBatch.size, inBatch.root);
  const headers = [first, ...log.headers(flaws.either("headers", dice.below(3), 255, 256))];
  const version = flaws.either("version", 1, 2, 3);
  return concat(
    line(`receipt-${version}`),
    setting,
    log.placement(),
    ...[sized(record), inSlice.encoded, slice.header, slice.authorship, before, inBatch.encoded],
    list(headers),
    log.certificate(dice.oneIn(3)),
  );
}

function exported(exchange: ForgedExchange, setting: Bytes, log: ForgedLog): Bytes {
  const { dice, flaws } = exchange;
  const records = () => upTo(flaws.either("records", 1 + dice.below(3), 0)).map(() => dice.bytes(dice.below(9)));
  const batch = () => {
    if (!dice.oneIn(4)) return log.batch(upTo(1 + dice.below(2)).map(records));
    const { header, checkpoint } = log.checkpoint(dice.bytes(32));
    return concat(header, checkpoint);
  };
  const parts = upTo(flaws.either("parts", 1 + dice.below(2), 0)).map(() => {
    const batches = upTo(flaws.either("batches", 1 + dice.below(2), 0)).map(batch);
    return sized(concat(list(batches), log.certificate(dice.oneIn(4))));
  });
  return concat(
    line("export-1"),
    sized(concat(setting, log.placement())),
    ...flaws.either("order", parts, parts.toReversed()),
    u32(0),
  );
}

function evidence(exchange: ForgedExchange, setting: Bytes, log: ForgedLog): Bytes {
  const { dice, flaws } = exchange;
  const phases = [dice.pick([0, 1, 2, 2]), dice.pick([0, 1, 2, 2])] as const;
  log.headers(1);
  const first = { ...log.head, hash: flaws.either<Bytes>("one chain", dice.bytes(32), log.head.hash) };
  const isFork = phases[0] === 2 && phases[1] === 2;
  const link = log.headers(flaws.either("link", isFork ? dice.below(3) : 0, 1, 256, 257));
  const second = { ...log.head, view: isFork ? exchange.viewIn(exchange.epoch) : first.view };
  const isAboutLeader = !isFork && phases.includes(2) && !flaws.at("not the leader");
  const ofView = exchange.generations[Number(first.view >> 32n)] ?? exchange.membersIn(0);
  const members = flaws.either("leader's roster", ofView, ...exchange.generations, [...ofView.keys()]);
  const signers = isAboutLeader
    ? [leaderOf(log.partition, first.view, members)]
    : exchange.signers("culprits", exchange.epoch, 1 + dice.below(3));
  const epoch = dice.below(exchange.epoch + 1);
  return concat(
    line("evidence-1"),
    setting,
    u16(flaws.small("evidence's group", log.group)),
    exchange.votes(phases[0], first, log.group, signers, epoch),
    exchange.votes(phases[1], second, log.group, flaws.either("second signers", signers, signers.slice(1), [0]), epoch),
    list(link),
  );
}

export function forgeFile(exchange: ForgedExchange): Bytes {
  const { dice, flaws } = exchange;
  const group = dice.below(FOUNDING_GROUPS + 1);
  const setting = forgeSetting(exchange, group);
  const partition = flaws.either("partition", 1 + dice.below(5000), 0, 2 ** 31 - 1);
  const log = new ForgedLog(exchange, group, partition, dice.below(exchange.epoch + 1));
  return dice.pick([receipt, exported, evidence])(exchange, setting, log);
}
