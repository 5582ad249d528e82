// Opens the page at ADDRESS, and waits until the elements that SELECTOR picks show the pattern WANTED. Prints the page's text.

import assert from "node:assert/strict";
import { launch, misdeeds, open, sees } from "./browser.js";

const { ADDRESS, SELECTOR, WANTED } = process.env as Record<"ADDRESS" | "SELECTOR" | "WANTED", string>;

const browser = await launch();
const [origin, hash = ""] = ADDRESS.split("#");
const page = await open(browser, origin!);
try {
  await page.evaluate((hash) => (location.hash = hash), hash);
  await sees(page, new RegExp(WANTED), SELECTOR);
  assert.deepEqual(misdeeds, []);
} finally {
  console.log(await page.locator("body").innerText());
  await browser.close();
}
