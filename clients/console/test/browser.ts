// Starts Chromium, and watches every page for what the console must never do.

import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { existsSync, readdirSync } from "node:fs";
import { delimiter, join, resolve } from "node:path";
import { type Browser, chromium, type Page } from "playwright-core";

export const ROOT = resolve(import.meta.dirname, "../../..");
export const VERIFIER = join(ROOT, "broker/node/src/main/resources/org/tallystick/node/console/verifier.html");

/** It ends a stalled test on a slow machine, and measures no speed. */
const PATIENCE_MILLIS = 120_000;

export function launch(): Promise<Browser> {
  const installed = process.env
    .PATH!.split(delimiter)
    .flatMap((folder) => ["chromium", "chromium-browser", "google-chrome"].map((name) => join(folder, name)))
    .find((file) => existsSync(file));
  const executablePath = process.env.CHROMIUM ?? installed;
  const args = ["--disable-gpu", "--disable-quic", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"];
  if (executablePath) return chromium.launch({ executablePath, args });

  const unpacked = execFileSync(join(ROOT, "tools/setup/debian-package"), ["chromium"], { encoding: "utf8" }).trim();
  const libraries = readdirSync(join(unpacked, "usr/lib"))
    .filter((name) => name.includes("-linux-"))
    .flatMap((name) => [`usr/lib/${name}`, `usr/lib/${name}/pulseaudio`, `lib/${name}`]);
  const env = { ...process.env, LD_LIBRARY_PATH: libraries.map((folder) => join(unpacked, folder)).join(delimiter) };
  return chromium.launch({ executablePath: join(unpacked, "usr/lib/chromium/chromium"), args, env });
}

/** Script errors, dialogs, breaches of the page's policy, and requests for anything but the page's own origin. */
export const misdeeds: string[] = [];

export async function open(browser: Browser, address: string): Promise<Page> {
  const offline = address.startsWith("file:");
  const page = await browser.newPage({ viewport: { width: 1440, height: 900 }, offline });
  page.setDefaultTimeout(PATIENCE_MILLIS);
  page.on("pageerror", (error) => misdeeds.push(error.stack ?? error.message));
  page.on("dialog", (dialog) => misdeeds.push(`a dialog said ${dialog.message()}`));
  page.on("console", (line) => /Content Security|Trusted/.test(line.text()) && misdeeds.push(line.text()));
  page.on("request", (request) => request.url().startsWith(address) || misdeeds.push(`it asked for ${request.url()}`));
  await page.goto(address);
  return page;
}

/** Asks the test that runs this script to do something to the exchange. */
export async function please(deed: string): Promise<void> {
  console.log(deed);
  await once(process.stdin, "data");
}

export async function until(what: string, condition: () => Promise<boolean>): Promise<void> {
  for (const deadline = Date.now() + PATIENCE_MILLIS; !(await condition());) {
    if (Date.now() > deadline) throw new Error(`Waited in vain until ${what}.`);
    await new Promise((resolve) => setTimeout(resolve, 100));
  }
}

export const sees = (page: Page, text: string | RegExp, within = "body"): Promise<void> =>
  page.locator(within).filter({ hasText: text }).first().waitFor();

/** As from a file manager. */
export async function drop(page: Page, files: Record<string, Uint8Array>): Promise<void> {
  const listed = Object.entries(files).map(([name, bytes]) => [name, Buffer.from(bytes).toString("base64")] as const);
  await page.evaluate((listed) => {
    const dataTransfer = new DataTransfer();
    for (const [name, base64] of listed) {
      dataTransfer.items.add(new File([Uint8Array.from(atob(base64), (it) => it.charCodeAt(0))], name));
    }
    document.body.dispatchEvent(new DragEvent("drop", { dataTransfer, bubbles: true, cancelable: true }));
  }, listed);
}

/** The colours that a canvas really shows, as #rrggbb. */
export function coloursOf(page: Page, canvas: string): Promise<string[]> {
  return page.locator(canvas).evaluate((element: HTMLCanvasElement) => {
    const { data } = element.getContext("2d")!.getImageData(0, 0, element.width, element.height);
    const opaque = [...new Set(new Uint32Array(data.buffer))].filter((pixel) => pixel >>> 24 === 255);
    return opaque.map(
      (pixel) => "#" + [0, 8, 16].map((shift) => ((pixel >> shift) & 255).toString(16).padStart(2, "0")).join(""),
    );
  });
}
