// An operator's visit to the console. ConsoleTest runs it, and provides the exchange that Harbour.java describes.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { pathToFileURL } from "node:url";
import { isDeepStrictEqual } from "node:util";
import type { Page } from "playwright-core";
import type { Governance, StageSecond } from "../src/api.js";
import { colourOf, duration } from "../src/format.js";
import { coloursOf, drop, launch, misdeeds, open, please, ROOT, sees, until, VERIFIER } from "./browser.js";

type Setting = "CONSOLE" | "INSURERS_CONSOLE" | "FINGERPRINT" | "SECRET" | "FOLDER" | "SCREENSHOTS";
const { CONSOLE, INSURERS_CONSOLE, FINGERPRINT, SECRET, FOLDER, SCREENSHOTS } = process.env as Record<Setting, string>;

const HOSTILE_AS_SHOWN =
  "<img src=//evil.test/x onerror=alert(1)></bdi><script>alert(2)</script>⟨U+202E⟩⟨U+001B⟩[2J⟨LF⟩";
const MEMBER_COLOURS = [0, 1, 2, 3, 4, 5, 6].map(colourOf);
const receipt = readFileSync(join(FOLDER, "hostile.receipt"));
const vector = (name: string) => readFileSync(join(ROOT, "docs/vectors", name));

const photograph = (page: Page, name: string) => page.screenshot({ path: join(SCREENSHOTS, name + ".png") });
const goTo = (page: Page, tab: string) => page.locator("nav a", { hasText: tab }).click();
const row = (member: string) => `[data-member="${member}"]`;

async function openChain(page: Page, topic: string): Promise<void> {
  await goTo(page, "topics");
  await page.getByRole("link", { name: topic, exact: true }).click();
  await page.locator(".band canvas[width]").click({ position: { x: 3, y: 3 } });
}

async function chainOf(address: string, name: string): Promise<Response> {
  const { topics } = (await (await fetch(address + "console/governance")).json()) as Governance;
  return fetch(
    `${address}console/chain?partition=${topics.find((topic) => topic.name === name)!.placements[0]!.firstPartition}`,
  );
}

async function itShowsALiveExchange(page: Page) {
  await sees(page, /second[1-9][\d,]*certified in 6,003 partitions/, ".figure");
  await sees(page, /median \d/, ".figure");
  await until("all were healthy", async () => (await page.locator(".member .pill.good").count()) === 7);
  await until("the plot had a line", async () => (await coloursOf(page, ".plot canvas >> nth=0")).includes("#2fc6a4"));
  assert.ok((await page.locator("*").count()) < 500, "the document grows with the partitions");
}

async function payloadsAreOnlyText(page: Page) {
  await openChain(page, "notices");
  await sees(page, HOSTILE_AS_SHOWN, ".payload");
  await sees(page, "hex ff 00 01", ".payload");
  await sees(page, "KiB in all", ".message");
  await sees(page, "too long a key or headers", ".message");
  assert.equal(await page.locator("main img, main script").count(), 0);
  assert.ok((await page.locator(".chain li").first().locator(".signed").count()) >= 5, "a quorum is not shown");
  await photograph(page, "chain");
}

async function accessRulesHold(page: Page) {
  await openChain(page, "insurer.reserves");
  await sees(page, "may not read this partition");
  const refused = await chainOf(CONSOLE, "insurer.reserves");
  assert.equal(refused.status, 403);
  assert.equal((await fetch(refused.url.replace("chain", "counts"))).status, 403);

  // The insurer may read it, but its node has the default setting, which shows no contents.
  const insurers = await open(browser, INSURERS_CONSOLE);
  await openChain(insurers, "insurer.reserves");
  await sees(insurers, "insurer/actuary", ".message");
  assert.ok(!(await insurers.content()).includes(SECRET));
  assert.equal(
    (await (await chainOf(INSURERS_CONSOLE, "insurer.reserves")).json()).batches.at(-1).messages[0].start,
    null,
  );
  await insurers.close();

  await goTo(page, "topics");
  await sees(page, "closed to this console", "tr");
  await photograph(page, "topics");
  await goTo(page, "governance");
  await sees(page, /open.*<b>Notices<\/b> are confidential.*1 of the 5 approvals/, ".proposal");
  await photograph(page, "governance");
  await openChain(page, "notices");
  await sees(page, HOSTILE_AS_SHOWN, ".payload");
  await please("pass the proposal");
  await sees(page, "may not read this partition");
  assert.equal(await page.locator(".payload").count(), 0);
  await goTo(page, "governance");
  await sees(page, /enacted.*Notices/, ".proposal");
}

async function aHandoverIsJudgedAsAWhole() {
  const page = await open(browser, `file://${VERIFIER}`);
  await page.waitForFunction(() => window.ondrop !== null);
  await page.getByLabel("Choose a roster").setInputFiles(join(ROOT, "docs/vectors/handovers/roster.json"));
  const give = (...names: string[]) =>
    drop(page, Object.fromEntries(names.map((name) => [name, vector(`handovers/${name}`)])));
  await give("all.period", "all-1.export", "all-2.export");
  await sees(page, /^WHOLE.?WHOLE: 16 messages of customs.releases/, ".summary.good");
  await give("all.period", "all-1.export");
  await sees(page, /^NOT WHOLE.*lacks offsets 0 to 7 of partition 2/, ".summary.bad");
  await give(...["copy-1", "copy-3"].flatMap((of) => [`${of}.period`, `${of}-1.export`, `${of}-2.export`]));
  await sees(page, /^NOT WHOLE.*all between this period/, ".summary.bad");
  const part = vector("handovers/all-1.export");
  await drop(page, { "period-part-0001.export": part });
  await sees(page, /^NOT WHOLE.*No valid whole.period/, ".summary.bad");
  await drop(page, { "a.export": part, "a.export.keys": part });
  await sees(page, /Not valid.*file of its keys/, ".verdict.bad");
  await page.getByLabel("Or check the folder").setInputFiles(join(ROOT, "docs/vectors/handovers"));
  await sees(page, /Did not pass: handovers\/cut-off.export/, ".summary.bad");
  await page.close();
}

async function droppedFilesAreVerified(page: Page) {
  const changed = Buffer.from(receipt);
  changed.write("I", changed.indexOf("img"));
  await drop(page, { "true.receipt": receipt, "changed.receipt": changed, foreign: vector("receipts/plain.receipt") });
  await sees(page, /Valid receipt.*true\.receipt.*Topic.?notices.*customs\/release-desk.*offset 2 /, ".verdict.good");
  await sees(page, HOSTILE_AS_SHOWN, ".verdict.good .payload");
  await sees(page, /1 of 3 files.*Did not pass: changed\.receipt, foreign/, ".summary.bad");
  await sees(page, /Not valid.*changed\.receipt.*not the one that was published/, ".verdict.bad");
  await sees(page, /Not valid.*foreign/, ".verdict.bad");
  assert.equal(await page.locator(".fingerprint").textContent(), FINGERPRINT);
  await page.getByLabel("compare this fingerprint").fill(FINGERPRINT);
  await sees(page, "That is this roster's fingerprint");
  await photograph(page, "verify");
  await drop(page, { "long-key.receipt": readFileSync(join(FOLDER, "long-key.receipt")) });
  await sees(page, /Message.?Pay 100.?Key.?Pay 900/, ".verdict.good");
}

async function aReceiptShowsAllOfALongCompressedMessage(page: Page) {
  for (const name of ["LZ4", "ZSTD"]) {
    await drop(page, { [name]: readFileSync(join(FOLDER, name + ".receipt")) });
    await sees(page, new RegExp(`${name}.*Headers.?type pacs\\.008`, "s"), ".verdict.good");
    assert.ok(!(await page.content()).includes("48200.00"));
    await page.getByRole("button", { name: "Show all" }).click();
    assert.match(await page.locator(".payload.whole").first().innerText(), /filler⟨LF⟩\n48200\.00$/);
  }
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.getByRole("button", { name: "Save" }).click(),
  ]);
  assert.equal(readFileSync(await download.path(), "utf8"), "filler\n".repeat(1000) + "48200.00");
  await page.getByLabel("compare this fingerprint").fill(FINGERPRINT.slice(0, 16));
  await sees(page, "That is how it begins");
}

async function topicsAreCountedAndFound(page: Page) {
  await goTo(page, "topics");
  await page.getByPlaceholder("Find a topic").fill("nowhere");
  await sees(page, "No topic has that");
  await page.getByPlaceholder("Find a topic").fill("notices ");
  await page.getByRole("link", { name: "notices", exact: true }).click();
  await sees(page, /\d messages kept, in 1 of 1 partition.*Partition 0: [1-9]/, ".counts");
  await page.getByLabel("give its number").fill("0");
  await page.getByRole("button", { name: "Show" }).click();
  await sees(page, "notices / 0", "h2");
  await page.evaluate(() => (location.hash = "#/nothing"));
  await sees(page, "no such page");
}

async function everyPageFitsAPhone(page: Page) {
  await page.setViewportSize({ width: 390, height: 844 });
  const pages = {
    overview: ".member",
    stages: ".stages",
    topics: ".topics",
    governance: ".proposal",
    verify: ".verdict",
  };
  for (const [tab, content] of Object.entries(pages)) {
    await goTo(page, tab);
    await page.locator(content).first().waitFor();
    await until(`${tab} fitted`, () => page.evaluate(() => document.documentElement.scrollWidth <= 390));
    const heights = await page.locator("th").evaluateAll((cells) => cells.map((cell) => cell.clientHeight));
    assert.ok(Math.max(0, ...heights) < 70, `${tab} breaks its headings into letters`);
    await photograph(page, "phone-" + tab);
  }
  await page.setViewportSize({ width: 1440, height: 900 });
}

async function theSavedVerifierWorksOffline(page: Page) {
  const save = async (link: string, name: string) => {
    const [download] = await Promise.all([
      page.waitForEvent("download"),
      page.getByRole("link", { name: link, exact: true }).click(),
    ]);
    await download.saveAs(join(FOLDER, name));
    return join(FOLDER, name);
  };
  const saved = await open(browser, pathToFileURL(await save("verifier as one file", "saved.html")).href);
  await saved.locator(".dropzone input").setInputFiles(join(FOLDER, "hostile.receipt"));
  await sees(saved, "Now drop the roster");
  await saved.locator(".dropzone input").setInputFiles(await save("roster", "saved.json"));
  await sees(saved, "Valid receipt", ".verdict.good");
  assert.equal(await saved.locator(".fingerprint").textContent(), FINGERPRINT);

  let vectors = JSON.parse(vector("vectors.json").toString()) as {
    file: string;
    roster: string;
    verdict: { valid: boolean; kind: string; conclusive: boolean; reason?: string };
  }[];
  while (vectors.length > 0) {
    const { roster } = vectors[0]!;
    const some = vectors.filter((it) => it.roster === roster).slice(0, 40);
    vectors = vectors.filter((it) => !some.includes(it));
    await saved.getByLabel("Choose a roster").setInputFiles(join(ROOT, "docs/vectors", roster));
    await drop(saved, Object.fromEntries(some.map(({ file }) => [file, vector(file)])));
    const expected = some.map(({ file, verdict: { valid, kind, conclusive, reason } }) => {
      if (reason?.includes("roster of epoch")) return `Cannot be checked with this roster ${file}`;
      if (kind === "unsigned-receipt") return `Logged, but not signed ${file}`;
      return `${valid ? `✓ Valid ${kind}${conclusive ? "" : ", but not conclusive"}` : "✗ Not valid"} ${file}`;
    });
    const headings = () => saved.locator(".verdict h3").allTextContents();
    await until(`it had said ${expected}`, async () => isDeepStrictEqual(await headings(), expected));
  }
  await saved.close();
}

async function aStormIsSeenAsItHappens(page: Page) {
  await goTo(page, "overview");
  const band = () => coloursOf(page, row("shipping-line") + " canvas");
  await until("shipping-line led its own", async () => (await band()).includes(colourOf(3)));
  await page.waitForTimeout(Number(process.env.CALM_SECONDS ?? 0) * 1000);
  await page.evaluate(() =>
    new PerformanceObserver((list) =>
      list.getEntries().forEach(({ duration }) => console.info("long task", duration)),
    ).observe({ type: "longtask" }),
  );
  let longestMillis = 0;
  page.on(
    "console",
    (line) => (longestMillis = Math.max(longestMillis, Number(line.text().split("long task ")[1] ?? 0))),
  );

  await please("freeze shipping-line");
  await sees(page, "silent", row("shipping-line"));
  await sees(page, /Leader changes in 10 s[1-9]/, ".figure");
  const plain = [...MEMBER_COLOURS, "#39445a", "#ff4d5e"];
  await until("a change had flashed", async () => (await band()).some((colour) => !plain.includes(colour)));
  await until(
    "its partitions had spread",
    async () => (await band()).filter((colour) => MEMBER_COLOURS.includes(colour)).length >= 4,
  );
  await sees(page, "6 of 7", ".figure");
  await photograph(page, "storm");
  console.error(`The page's longest task in the storm took ${longestMillis || "under 50"} ms.`);
}

async function theSlicesThatWaitedNameTheFrozenLeader(page: Page) {
  await goTo(page, "stages");
  await sees(page, /Usual p99(\d[\d.]* m?s){8}/, ".stages tr");
  const slices = async () =>
    ((await (await fetch(CONSOLE + "stages")).json()) as StageSecond[]).flatMap((second) => second.slowest);
  await until("a slice had waited for the frozen leader", async () =>
    (await slices()).some((slice) => slice.firstLeader === 3 && slice.leader !== 3),
  );
  await until("the slowest slice came first, with its longest stage marked", async () => {
    const slowest = (await slices()).reduce((a, b) => (b.totalMicros > a.totalMicros ? b : a));
    const [stage, micros] = Object.entries(slowest.stageMicros).reduce((a, b) => (b[1] > a[1] ? b : a));
    const first = page.locator(".slowest tr").nth(1);
    const marked = await first.locator(`.longest[data-stage="${stage}"]`).allTextContents();
    return marked[0] === duration(micros / 1000) && (await first.innerText()).includes(`(${slowest.view})`);
  });
  await photograph(page, "stages");
}

async function aLiarIsNamed(page: Page) {
  await goTo(page, "evidence");
  await sees(page, "holds no evidence");
  await please("make second-bank lie");
  await sees(page, /Valid evidence.*Namessecond-bankOffence/, ".verdict.good");
  await photograph(page, "evidence");
  await goTo(page, "overview");
  await sees(page, "lied", row("second-bank"));
}

async function itOutlivesItsNode(page: Page) {
  await please("kill customs");
  await sees(page, "as seen by north-port");
  await sees(page, "silent", row("customs"));
}

const browser = await launch();
const page = await open(browser, CONSOLE);
try {
  for (const step of [
    itShowsALiveExchange,
    payloadsAreOnlyText,
    topicsAreCountedAndFound,
    accessRulesHold,
    droppedFilesAreVerified,
    aReceiptShowsAllOfALongCompressedMessage,
    everyPageFitsAPhone,
    theSavedVerifierWorksOffline,
    aHandoverIsJudgedAsAWhole,
    aStormIsSeenAsItHappens,
    theSlicesThatWaitedNameTheFrozenLeader,
    aLiarIsNamed,
    itOutlivesItsNode,
  ]) {
    const start = Date.now();
    await step(page);
    assert.deepEqual(misdeeds, []);
    console.error(`${step.name}: ${Date.now() - start} ms`);
  }
} catch (error) {
  await photograph(page, "failure");
  console.error(misdeeds, await page.locator("body").innerText());
  throw error;
} finally {
  await browser.close();
  process.stdin.destroy();
}
