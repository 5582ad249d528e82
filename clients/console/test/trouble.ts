// The console of customs while the other three members fail. ConsoleInTroubleTest runs it.

import assert from "node:assert/strict";
import type { Page } from "playwright-core";
import { launch, misdeeds, open, please, sees } from "./browser.js";

const goTo = (page: Page, address: string) => page.evaluate((hash) => (location.hash = hash), address);

async function aMissingPartitionIsNotCalledForbidden(page: Page) {
  await goTo(page, "#/partition/4711");
  await sees(page, "does not exist", ".notice");
  await goTo(page, "#/partition/2");
  await sees(page, "customs.mistake / 0", "h2");
  await sees(page, "Nothing has been published here yet");
  await please("delete customs.mistake");
  await sees(page, "does not exist", ".notice");
}

/** Only a link that drops large packets brings this about on real nodes, so the node's answer is edited on its way. */
async function aMemberWhoseVotesComeLateIsNamed(page: Page) {
  await goTo(page, "#/overview");
  await page.route(/console\/overview/, async (route) => {
    const json = await (await route.fetch()).json();
    assert.equal(typeof json.members[1].isSlow, "boolean");
    json.members[1].isSlow = true;
    await route.fulfill({ json: { ...json, noneToSpare: "Its group has no member to spare." } });
  });
  await sees(page, /Voting late: north-port\./, ".notice.warn");
  await sees(page, "votes late", '[data-member="north-port"]');
  await page.unrouteAll({ behavior: "wait" });
}

async function aFrozenMemberIsNamedAndThisNodeIsNot(page: Page) {
  await goTo(page, "#/overview");
  await please("freeze shipping-line");
  await sees(page, /no member to spare.*Not voting: shipping-line\./, ".notice.warn");
  await sees(page, "healthy", '[data-member="customs"]');
}

async function aHaltIsRed(page: Page) {
  await please("freeze south-port");
  await sees(page, /halted, or this node is cut off.*does not hear south-port, shipping-line/, ".notice.bad");
  assert.equal(await page.locator(".pill.good").count(), 0);
  assert.doesNotMatch(await page.locator(".figures").innerText(), /none waiting/);
}

async function theLastTopicsStay(page: Page) {
  await goTo(page, "#/topics");
  await sees(page, "customs.releases", "tr");
  await please("stop the exchange");
  await sees(page, "What you see is the last that it said", ".notice.bad");
  await page.waitForEvent("requestfailed", (request) => request.url().endsWith("console/governance"));
  await page.waitForEvent("requestfailed", (request) => request.url().endsWith("console/governance"));
  assert.equal(await page.locator("tr", { hasText: "customs.releases" }).count(), 1);
}

const browser = await launch();
const page = await open(browser, process.env.CONSOLE!);
try {
  await aMissingPartitionIsNotCalledForbidden(page);
  await aMemberWhoseVotesComeLateIsNamed(page);
  await aFrozenMemberIsNamedAndThisNodeIsNot(page);
  await aHaltIsRed(page);
  await theLastTopicsStay(page);
  assert.deepEqual(misdeeds, []);
} catch (error) {
  console.error(await page.locator("body").innerText());
  throw error;
} finally {
  await browser.close();
  process.stdin.destroy();
}
