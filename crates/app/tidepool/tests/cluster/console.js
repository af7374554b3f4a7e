// Logs in to the console in a real browser, and waits for it to show what the test does.
//   node console.js HOST:PORT HOST:PORT PASSWORD [SCREENSHOT.png]
const assert = require("node:assert");
const { execSync } = require("node:child_process");
const { chromium } = require("playwright-core");

async function main(address, other, password, screenshot) {
  const browser = await chromium.launch({ executablePath: execSync("command -v chromium").toString().trim() });
  const page = await browser.newPage({ viewport: { width: 1400, height: 600 }, ignoreHTTPSErrors: true });
  const trouble = [];
  page.setDefaultTimeout(120_000);
  page.on("pageerror", (error) => trouble.push(error.message));
  page.on("request", (request) => [address, other].includes(new URL(request.url()).host) || trouble.push(request.url()));

  await page.goto(`https://${address}/`);
  const logIn = async (password) => {
    await page.getByLabel("User").fill("tidepool");
    await page.getByLabel("Password").fill(password);
    await page.getByRole("button", { name: "Log in" }).click();
  };
  await logIn("a guess");
  await page.getByRole("alert").getByText("is wrong").waitFor();
  await logIn(password);
  await page.locator("#state", { hasText: /^up$/ }).waitFor();
  await page.locator("#commits", { hasText: /[1-9]/ }).waitFor();
  await page.locator("#nodes td", { hasText: "node1" }).waitFor();
  await page.locator("#hot-pages td", { hasText: "fee_accounts" }).waitFor();
  assert.equal(await page.locator("#stores td .good").count(), 3);
  await page.locator("#statements td", { hasText: "transfer" }).first().waitFor();
  await page.locator("#blocked td", { hasText: "pg_advisory_lock" }).waitFor();
  console.log("it shows the load");

  await page.locator("#events li", { hasText: "node1 was evicted" }).waitFor();
  await page.locator("#commits-chart .recovery").waitFor({ state: "attached" });
  await page.locator("#nodes td", { hasText: "dead" }).waitFor();
  await page.locator("#state.warning").waitFor();
  console.log("it shows the recovery");

  // A page that is opened afterwards, and on another process.
  await page.goto(`https://${other}/`);
  await page.locator("#events li", { hasText: "node1 was evicted" }).waitFor();
  await page.locator("#commits-chart .recovery").waitFor({ state: "attached" });
  console.log("it remembers");

  if (screenshot) {
    await page.waitForTimeout(30_000);
    await page.screenshot({ path: screenshot, fullPage: true });
  }
  assert.deepEqual(trouble, [], "script errors, or requests to other hosts");
  await browser.close();
}

main(...process.argv.slice(2));
