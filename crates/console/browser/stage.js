// A real cluster and a real Chromium. CHROMIUM names the browser if it is not `chromium` on the
// PATH, and SCREENSHOTS a folder to put pictures in.

import { execFileSync, spawn } from "node:child_process";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

const LOCKSTEP = fileURLToPath(new URL("../../../target/release/lockstep", import.meta.url));
const PORTS = 64;
const BLOCKS = 199;
/** Only there so that a broken test ends. */
const TIMEOUT_MS = 120_000;

function isFree(port) {
  return new Promise((resolve) => {
    const server = createServer().on("error", () => resolve(false));
    server.listen(port, "127.0.0.1", () => server.close(() => resolve(true)));
  });
}

/** The first of a block of ports, held until exit. crates/cli/tests/program/ports.rs explains how. */
async function claimPorts() {
  for (;;) {
    const first = 20_000 + PORTS * Math.floor(Math.random() * BLOCKS);
    const claim = createSocket("udp4").unref().bind(first, "127.0.0.1");
    if (await once(claim, "listening").catch(() => false)) {
      const free = await Promise.all(Array.from({ length: PORTS }, (_, offset) => isFree(first + offset)));
      if (free.every(Boolean)) return first;
    }
    claim.close();
  }
}

export async function startCluster(...flags) {
  const [dir, port] = [mkdtempSync(join(tmpdir(), "lockstep-")), await claimPorts()];
  const args = ["up", "--dir", dir, "--partitions", "2", "--lanes", "1", "--port", port, ...flags];
  const up = spawn(LOCKSTEP, args, { stdio: ["ignore", "pipe", "inherit"] });
  const ended = once(up, "exit");
  const { value: ready } = await createInterface(up.stdout)[Symbol.asyncIterator]().next();
  if (!ready) throw new Error("`lockstep up` failed");
  const certs = join(dir, "certs");
  const access = flags.includes("--secure") ? ["--ca", join(certs, "ca.pem"), "--token-file", join(certs, "root.token")] : [];
  return {
    dir,
    start: (...args) => spawn(LOCKSTEP, args, { stdio: "ignore" }),
    console: ready.split(" ").at(-1),
    /** The address of seq-0-0 itself. */
    node: `127.0.0.1:${port + 1}`,
    run: (...args) => execFileSync(LOCKSTEP, [...args, ...access, "--endpoint", `127.0.0.1:${port}`], { encoding: "utf8" }),
    async stop() {
      up.kill();
      await ended;
      rmSync(dir, { recursive: true });
    },
  };
}

export function startBrowser() {
  const executablePath = process.env.CHROMIUM ?? execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim();
  return chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
}

/** A page that keeps its script errors and the origins that it has asked. */
export async function newPage(browser) {
  const page = await browser.newPage({ viewport: { width: 1440, height: 900 }, ignoreHTTPSErrors: true });
  const [errors, origins] = [[], new Set()];
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => errors.push(error.message));
  page.on("console", (line) => line.type() === "error" && !line.text().startsWith("Failed to load") && errors.push(line.text()));
  page.on("request", (request) => origins.add(new URL(request.url()).origin));
  return {
    page,
    errors,
    origins,
    shows: (selector, hasText) => page.locator(selector, { hasText }).first().waitFor(),
    photograph: (name) => process.env.SCREENSHOTS && page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`) }),
  };
}
