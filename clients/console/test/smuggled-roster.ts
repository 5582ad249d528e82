// Uses the saved verifier as the guide says: first the true roster, and then another party's files. Prints the verdicts' headings.
// SMUGGLES names a file of that party's that is a roster which it has made up, and under which its forgery verifies.

import { readFileSync } from "node:fs";
import { join } from "node:path";
import { drop, launch, open, ROOT, sees, VERIFIER } from "./browser.js";

const vector = (name: string) => readFileSync(join(ROOT, "docs/vectors", name));

const browser = await launch();
try {
  const page = await open(browser, `file://${VERIFIER}`);
  await sees(page, "Drop a receipt");
  // The page takes drops only after its first effects have run.
  await page.waitForFunction(() => window.ondrop !== null);
  await drop(page, { "roster.json": vector("roster-rival-0.json") });
  await sees(page, "The roster of");

  const name = process.env.SMUGGLES!;
  const smuggled = { [name]: vector("roster-harbour-0.json") };
  await drop(page, smuggled);
  await sees(page, name);
  await drop(page, { "releases-0-7.receipt": vector("receipts/plain.receipt"), ...smuggled });
  await sees(page, "releases-0-7.receipt", ".verdict");
  console.log((await page.locator(".verdict h3, .notice").allInnerTexts()).join("\n"));

  // The control: the forgery would have passed under that roster.
  await page.getByLabel("Choose a roster").setInputFiles(join(ROOT, "docs/vectors/roster-harbour-0.json"));
  await sees(page, "Valid receipt", ".verdict.good");
} finally {
  await browser.close();
}
