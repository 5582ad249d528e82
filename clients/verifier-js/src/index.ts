// What the package offers. See README.md.

export { type Content, contentOf } from "./content.js";
export { check, examine } from "./examine.js";
export { type Finding, type Handover, type Rows } from "./handover.js";
export { type GivenFile, isLeftOutOfAFolder, judgeHandover, type JudgedFiles } from "./handover-files.js";
export { readRoster } from "./roster-file.js";
export type { Roster } from "./roster.js";
export { verifyEd25519 } from "./signature.js";
export type { Source } from "./source.js";
export { Gap, type ProvenMessage, ReceiptStream } from "./stream.js";
export type * from "./verdict.js";
export { Invalid } from "./wire.js";
