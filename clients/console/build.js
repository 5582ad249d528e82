// Builds the files that the node serves. They are committed, so that building the node needs no npm.
// With --check it writes nothing, and fails if they are not what the sources give.

import { createHash } from "node:crypto";
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { buildSync } from "esbuild";

process.chdir(import.meta.dirname);
const FOLDER = "../../broker/node/src/main/resources/org/tallystick/node/console/";
const OF_THE_VERIFIER = [
  "../verifier-js/node_modules/@noble/ciphers",
  "../verifier-js/node_modules/@noble/curves",
  "../verifier-js/node_modules/@noble/hashes",
  "../verifier-js/node_modules/fzstd",
];

const read = (file) => readFileSync(file, "utf8");
const sha256 = (text) => `'sha256-${createHash("sha256").update(text).digest("base64")}'`;

function bundle(entry, libraries = []) {
  const licences = libraries.map(
    (folder) => `/* ${folder.split("node_modules/")[1]}\n\n${read(folder + "/LICENSE")}*/\n`,
  );
  const options = { absWorkingDir: process.cwd(), bundle: true, minify: true, lineLimit: 200, legalComments: "none" };
  const built = buildSync({ ...options, entryPoints: [entry], write: false, target: "es2022" });
  return `/* Built from clients/console/${entry}. Do not edit. */\n${licences.join("")}${built.outputFiles[0].text}`;
}

/** One file, whose policy lets it run its own script and reach nothing at all. */
function verifierPage() {
  const script = bundle("src/standalone.tsx", ["node_modules/preact", ...OF_THE_VERIFIER]);
  const style = bundle("src/base.css");
  const parts = { SCRIPT: `<script>${script}</script>`, STYLE: `<style>${style}</style>` };
  const hashes = { SCRIPT_HASH: sha256(script), STYLE_HASH: sha256(style) };
  return read("src/verifier.html").replace(
    /<!--([A-Z]+)-->|\{([A-Z_]+)\}/g,
    (_, part, hash) => parts[part] ?? hashes[hash],
  );
}

const files = {
  "index.html": read("src/index.html"),
  "console.js": bundle("src/main.tsx", ["node_modules/preact", "node_modules/uplot", ...OF_THE_VERIFIER]),
  "console.css": bundle("src/console.css"),
  "verifier.html": verifierPage(),
};
for (const [name, content] of Object.entries(files)) {
  if (!process.argv.includes("--check")) {
    writeFileSync(FOLDER + name, content);
  } else if (!existsSync(FOLDER + name) || read(FOLDER + name) !== content) {
    console.error(
      `${name} is not what its sources give. Run "npm run build" in clients/console/, and commit the result.`,
    );
    process.exitCode = 1;
  }
}
