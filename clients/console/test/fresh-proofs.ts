// Gives both pages the files that FreshProofsTest has just had from real nodes. HEADINGS says, by file, what each must be called.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { drop, launch, misdeeds, open, until, VERIFIER } from "./browser.js";

const { CONSOLE, FOLDER, HEADINGS } = process.env as Record<"CONSOLE" | "FOLDER" | "HEADINGS", string>;
const expected = Object.entries(JSON.parse(HEADINGS) as Record<string, string>);

const browser = await launch();
try {
  for (const address of [CONSOLE, `file://${VERIFIER}`]) {
    const page = await open(browser, address);
    // The page takes drops only after its first effects have run.
    await page.waitForFunction(() => window.ondrop !== null);
    if (address !== CONSOLE) await page.getByLabel("Choose a roster").setInputFiles(join(FOLDER, "roster.json"));
    await drop(page, Object.fromEntries(expected.map(([name]) => [name, readFileSync(join(FOLDER, name))])));
    const headings = page.locator(".verdict h3");
    await until("all had a verdict", async () => (await headings.count()) === expected.length);
    assert.deepEqual(
      await headings.allTextContents(),
      expected.map(([name, heading]) => `${heading} ${name}`),
    );
  }
  assert.deepEqual(misdeeds, []);
} finally {
  await browser.close();
}
