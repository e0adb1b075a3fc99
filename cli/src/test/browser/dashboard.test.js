// Watches a sandbox in Chromium. The tests run in order, and leave screenshots in target/.
import assert from "node:assert/strict";
import { execFile, execFileSync, spawn } from "node:child_process";
import { mkdirSync, mkdtempSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { get } from "node:http";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { promisify } from "node:util";
import { chromium } from "playwright-core";

const TIMEOUT_MILLIS = 180_000;
const KESTREL = join(import.meta.dirname, "../../../../bin/kestrel");
const SCREENSHOTS = join(import.meta.dirname, "../../../target/screenshots");

const directory = mkdtempSync(join(tmpdir(), "kestrel-dashboard-"));
const pageErrors = [];
const spares = [];
let browser;
let page;
let url;

async function runKestrel(commandLine) {
  const { stdout } = await promisify(execFile)(KESTREL, commandLine.split(" "), {
    cwd: directory,
    env: { ...process.env, KESTREL_PROFILE: "clients/operator.toml" },
  });
  return stdout;
}

function waitForText(selector, text) {
  return page.locator(selector, { hasText: text }).first().waitFor();
}

/** The page requests a view only after it has rendered the previous one. */
async function waitForRefresh() {
  await page.waitForResponse("**/network.json");
  await page.waitForRequest("**/network.json");
}

function saveScreenshot(name) {
  return page.screenshot({ path: join(SCREENSHOTS, `${name}.png`), fullPage: true });
}

before(async () => {
  url = JSON.parse(await runKestrel("dev up --directory . --json")).dashboard_url;
  browser = await chromium.launch({
    executablePath:
      process.env.CHROMIUM ?? execFileSync("sh", ["-c", "command -v chromium"]).toString().trim(),
  });
  page = await browser.newPage({ viewport: { width: 1216, height: 600 } });
  page.setDefaultTimeout(TIMEOUT_MILLIS);
  page.on("pageerror", (error) => pageErrors.push(error));
  await page.goto(url);
});

after(async () => {
  await browser?.close();
  await Promise.all(spares.map((spare) => spare.kill() && once(spare, "exit")));
  await runKestrel("dev down --directory .");
  rmSync(directory, { recursive: true });
});

test("shows regions, leaders, throughput and latency", async () => {
  await waitForText("#health", "All regions accept writes");
  assert.deepEqual(await page.locator("h3").allTextContents(), ["frankfurt", "lagos", "sydney"]);
  await waitForText("article", /frankfurt.*Quorum margin1.*leader/);
  await waitForText("#coordinator", /frankfurt|lagos|sydney/);

  await Promise.all([
    waitForText("#throughput", /[1-9]/),
    waitForText("#latency", /\d ms/),
    runKestrel(
      "transfer submit --profile clients/bank-1.toml --from 1 --to 11 --amount 12.50 --currency EUR",
    ),
  ]);
  await saveScreenshot("healthy");
});

test("claims nothing about the network when its key is rejected", async (context) => {
  await runKestrel("keygen --output unknown.key");
  writeFileSync(
    join(directory, "unknown.toml"),
    'genesis = "genesis.toml"\nregion = "lagos"\nkey_file = "unknown.key"\n',
  );
  const address = `127.${randomInt(1, 256)}.${randomInt(256)}.1:7500`;
  const commandLine = `dashboard --profile unknown.toml --listen ${address}`;
  const dashboard = execFile(KESTREL, commandLine.split(" "), { cwd: directory });
  context.after(() => {
    dashboard.kill();
    return page.goto(url);
  });
  await once(dashboard.stdout, "data");
  await page.goto(`http://${address}/`);
  await waitForText("#health", /^The profile's key is rejected in frankfurt, lagos, sydney$/);
  assert.equal(await page.locator("#health").getAttribute("class"), "badge warning");
  await page.locator("article.rejected .note").first().selectText();
  await waitForRefresh();
  assert.match(await page.evaluate("getSelection().toString()"), /is not registered/);
  await saveScreenshot("rejected-key");
  assert.doesNotMatch(await page.locator("body").innerText(), /refuse|first voters/);
});

test("refuses an address other than loopback without --behind-proxy", async () => {
  await assert.rejects(runKestrel("dashboard --listen 0.0.0.0:7501"), {
    code: 2,
    stderr: /is not loopback.*--behind-proxy/,
  });
});

test("warns while an archive is unusable", async () => {
  const archive = join(directory, "archive");
  mkdirSync(archive);
  await runKestrel(`archive init ${archive} --config frankfurt-1/replica.toml`);
  await runKestrel(
    `archive set ${archive} --region frankfurt --allow-mutable-store --sign-with operators/region-frankfurt-1.key --sign-with operators/region-frankfurt-2.key`,
  );
  await waitForText("#health", "All regions accept writes");

  renameSync(archive, `${archive}.moved`);
  await waitForText("#health", /frankfurt(-\d)?: archive problem/);
  assert.equal(await page.locator("#health").getAttribute("class"), "badge warning");
  await waitForText("td.warning", "archive: ");

  renameSync(`${archive}.moved`, archive);
  await waitForText("#health", "All regions accept writes");
});

test("shows a replacement, and then its history", async () => {
  // A free ephemeral port could be taken before the replica starts. All of 127/8 is loopback.
  const host = `127.${randomInt(1, 256)}.${randomInt(256)}.1`;
  const [peer, api, metrics] = [7105, 7205, 7305].map((port) => `${host}:${port}`);
  await runKestrel(
    `init --directory sydney-5 --region sydney --name sydney-5 --genesis genesis.toml --peer-address ${peer} --api-address ${api} --metrics-address ${metrics}`,
  );
  await runKestrel(
    "member replace sydney-1 sydney-5/member.toml --region sydney --no-wait --sign-with operators/region-sydney-1.key --sign-with operators/region-sydney-2.key",
  );
  await waitForText("article", /sydney-5learner.*Replacing sydney-1 with sydney-5/);
  await waitForText("#health", "sydney-5: silent");
  await saveScreenshot("replacement");

  await runKestrel("dev up --directory .");
  await waitForText("#history", "sydney-5 joined; sydney-1 left");
});

test("shows why a dead voter's replacement waits, and then its released disk", async () => {
  const approval =
    "--region sydney --sign-with operators/region-sydney-1.key --sign-with operators/region-sydney-2.key";
  await runKestrel("dev down --directory . --replica sydney-2");
  await runKestrel(
    `rotation set --max-changes-per-hour 20 --replace-unreachable-after 5s ${approval}`,
  );
  await waitForText("#health", "sydney: no spare left");
  await waitForText("article", "Replacing sydney-2 (unreachable): no spare is left");

  const host = `127.${randomInt(1, 256)}.${randomInt(256)}.1`;
  for (const number of [6, 7]) {
    await runKestrel(
      `init --directory sydney-${number} --region sydney --name sydney-${number} --genesis genesis.toml --peer-address ${host}:710${number} --api-address ${host}:720${number} --metrics-address ${host}:730${number}`,
    );
  }
  await runKestrel(`spare approve sydney-6/member.toml sydney-7/member.toml ${approval}`);
  await waitForText("article", /sydney-6spare.*2 spare\(s\), 0 warm/);
  await saveScreenshot("rotation");

  for (const name of ["sydney-6", "sydney-7"]) {
    spares.push(spawn(KESTREL, ["server", "--config", name], { cwd: directory, stdio: "ignore" }));
  }
  await waitForText("article", /sydney-2 \(key \w{8}\) has left: unreachable. Its disk may be/);
  await waitForText("#health", "All regions accept writes");
});

test("shows a lost quorum, and then the retirement", async () => {
  await runKestrel("dev down --directory . --replica lagos-1,lagos-2");
  await waitForText("#health", /^Writes refused in lagos · lagos-1: silent · lagos-2: silent$/);
  await waitForText("article.unavailable", /Quorum margin-1.*lagos-1unreachablesilent/);
  await saveScreenshot("outage");

  await runKestrel("region retire lagos --successor sydney --sign-with operators/network-2.key");
  await waitForText("article.retired", "Its banks moved to sydney.");
  await waitForText("#health", "All regions accept writes");
});

test("fits a phone's screen", async () => {
  await page.setViewportSize({ width: 375, height: 700 });
  await page.emulateMedia({ colorScheme: "dark" });
  await saveScreenshot("phone");
  assert.equal(await page.locator("html").evaluate((root) => root.scrollWidth), 375);
});

test("refuses writes and foreign host names", async () => {
  assert.equal((await fetch(`${url}network.json`, { method: "POST" })).status, 405);
  const [response] = await once(get(url, { headers: { Host: "example.net" } }), "response");
  assert.equal(response.resume().statusCode, 403);
});

test("accepts the public host name with --behind-proxy", async (context) => {
  const address = `127.${randomInt(1, 256)}.${randomInt(256)}.1:7502`;
  const options = ["--profile", "clients/operator.toml", "--listen", address, "--behind-proxy"];
  const dashboard = spawn(KESTREL, ["dashboard", ...options], { cwd: directory });
  context.after(() => dashboard.kill());
  await once(dashboard.stdout, "data");

  const request = get(`http://${address}/`, { headers: { Host: "example.net" } });

  const [response] = await once(request, "response");
  assert.equal(response.resume().statusCode, 200);
});

test("shows markup from a replica as text, and its sync progress", async () => {
  const markup = "<img src=x onerror=alert(1)>";
  const view = await (await fetch(`${url}network.json`)).json();
  Object.assign(view.regions[0].replicas[0], { name: markup, detail: markup, sync_fraction: 0.42 });
  await page.route("**/network.json", (route) => route.fulfill({ json: view }));

  await waitForText("td.detail", markup);
  await waitForText("article", "42%");
  assert.equal(await page.locator("main img").count(), 0);
  await page.unrouteAll();
});

test("names a degraded replica and the cause", async () => {
  const view = await (await fetch(`${url}network.json`)).json();
  const detail = "slow disk: a write is durable after 152 ms";
  Object.assign(view.regions[0].replicas[0], { cause: "slow_disk", detail });
  await page.route("**/network.json", (route) => route.fulfill({ json: view }));
  await waitForText("#health", "frankfurt-1: slow disk");
  await waitForText("td.warning", detail);
  await page.unrouteAll();
});

/** Serves the current view, after `editView` has changed it, for the rest of the test. */
async function replaceView(context, editView) {
  await waitForText("#health", "All regions accept writes");
  const view = await (await fetch(`${url}network.json`)).json();
  editView(Object.fromEntries(view.regions.map((region) => [region.name, region])));
  await page.route("**/network.json", (route) => route.fulfill({ json: view }));
  context.after(() => page.unrouteAll());
}

function setRegionState(region, state, ledgerSize) {
  Object.assign(region, { state, ledger_size: ledgerSize });
  region.replicas.forEach((replica) => (replica.ledger_size = ledgerSize));
}

test("compares a cut-off region with the others", async (context) => {
  await replaceView(context, ({ frankfurt, sydney }) => {
    setRegionState(frankfurt, "available", 103);
    setRegionState(sydney, "unavailable", 3);
  });
  const text = await page.locator("article.unavailable").innerText();
  assert.match(text, /100 behind/);
  assert.doesNotMatch(text, /in sync/);
  await waitForText("article.available", "in sync");
});

test("names every kind of problem, and calls nothing in sync without a commit", async (context) => {
  await replaceView(context, ({ frankfurt, sydney }) => {
    setRegionState(frankfurt, "unknown", null);
    setRegionState(sydney, "unavailable", 3);
    sydney.replicas[0].cause = "slow_disk";
  });
  assert.doesNotMatch(await page.locator("article.unavailable").innerText(), /in sync/);
  assert.match(
    await page.locator("#health").innerText(),
    /^No status from frankfurt · Writes refused in sydney · sydney-\d: slow disk/,
  );
});

test("hides no problem behind others", async (context) => {
  await replaceView(context, ({ frankfurt, sydney }) => {
    frankfurt.replicas.forEach((replica) => (replica.warnings = ["archive problem"]));
    sydney.replicas.slice(1).forEach((replica) => (replica.warnings = ["archive problem"]));
    sydney.replicas[0].cause = "silent";
  });
  await waitForText(
    "#health",
    /4 replicas of frankfurt: archive problem · sydney-\d: silent · \d replicas of sydney: archive/,
  );
});

for (const warning of ["protocol mismatch", "evidence of equivocation", "refuses writes"]) {
  test(`names the warning "${warning}" in the headline`, async (context) => {
    await replaceView(context, ({ frankfurt }) => (frankfurt.replicas[0].warnings = [warning]));
    await waitForText("#health", `frankfurt-1: ${warning}`);
    assert.equal(await page.locator("#health").getAttribute("class"), "badge warning");
  });
}

test("shows a region without any answer as an outage", async (context) => {
  await replaceView(context, ({ sydney }) => setRegionState(sydney, "unknown", null));
  await waitForText("#health", "No status from sydney");
  assert.equal(await page.locator("#health").getAttribute("class"), "badge bad");
});

test("says when it is out of date", async () => {
  await runKestrel("dev down --directory .");
  await waitForText("#health", "Out of date");
  assert.match(await page.locator("#health").innerText(), /Last update \d+ s ago, at .* UTC/);
  assert.deepEqual(pageErrors, []);
});
