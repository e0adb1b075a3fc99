import { execFileSync, type ChildProcess } from "node:child_process";
import { createPrivateKey } from "node:crypto";
import { once } from "node:events";
import { existsSync, readdirSync, statSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { BankClient, parseBootstrapList, parseGenesis } from "../../src/index.js";
import { CHECKOUT, findFreeAddress, killProcess, LAUNCHER, type Sandbox } from "./sandbox.js";

export interface Outcome {
  status: string;
  transfer?: { position: number; result: string };
  detail?: string | null;
}

/** Has no property if the read failed. */
export interface Read {
  ledger_size?: number;
  stale?: boolean;
  age_ms?: number;
}

/** One interface to bank 1, which pays from account 1 to account 3. */
export interface Client {
  name: string;
  /** The file to which the client writes its sent IDs. */
  sentIdsFile: string;
  submitTransfer(id: string, euros: number): Promise<Outcome>;
  /** Absent if the interface has no reads. */
  readBalance?(): Promise<Read>;
  /** Reads the feed from `position`, where it has no entry. Absent like `readBalance`. */
  readFeedEnd?(position: number): Promise<unknown>;
  /** Ends the process without a shutdown. The next call starts another on the same files. */
  killProcess(): Promise<void>;
}

export interface SdkClient extends Client {
  /** Sends one line to SdkDriver.java, and returns its answer. */
  callDriver<T>(line: string): Promise<T>;
}

interface Options {
  timeoutSeconds?: number;
  /** The region to connect to. */
  region?: string;
  /** Further variables for the client's process. */
  environment?: NodeJS.ProcessEnv;
}

/** Longer than the lifetime of a request of the SDK, so that it can prove an absence. */
const TIMEOUT_SECONDS = 15;
const KEY_FILE = "clients/bank-1.key";
export const HOME_REGION = "frankfurt";

/** Returns the four interfaces. Each shares its state with the same interface of an equal `label`. */
export function createClients(sandbox: Sandbox, label: string, options: Options = {}): Client[] {
  return [
    createSdkClient(sandbox, `${label}-sdk`, options),
    createTypeScriptClient(sandbox, `${label}-typescript`, options),
    createGatewayClient(sandbox, `${label}-gateway`, options),
    createCommandLineClient(sandbox, `${label}-cli`, options),
  ];
}

export function createBankClient(
  sandbox: Sandbox,
  bankId: number,
  region: string,
  name = "typescript",
): BankClient {
  return new BankClient({
    genesis: parseGenesis(sandbox.readFile("genesis.toml")),
    seedAddresses: parseBootstrapList(sandbox.readFile("bootstrap.txt")),
    region,
    bankId,
    keyId: 0,
    privateKey: createPrivateKey(sandbox.readFile(`clients/bank-${bankId}.key`)),
    stateFile: join(sandbox.directory, `clients/${name}.state`),
  });
}

function writeProfile(sandbox: Sandbox, name: string): string {
  const path = join(sandbox.directory, "clients", `${name}.toml`);
  writeFileSync(path, sandbox.readFile("clients/bank-1.toml"));
  return `clients/${name}.toml`;
}

function formatRegionOption(region: string): string {
  return region === HOME_REGION ? "" : ` --region ${region}`;
}

function createCommandLineClient(
  sandbox: Sandbox,
  name: string,
  { timeoutSeconds = TIMEOUT_SECONDS, region = HOME_REGION, environment }: Options,
): Client {
  const options = `--json --timeout ${timeoutSeconds}s${formatRegionOption(region)} --profile ${writeProfile(sandbox, name)}`;
  let child: ChildProcess | undefined;
  async function runCommand<T>(command: string): Promise<T> {
    const run = sandbox.startKestrel(`${command} ${options}`, environment);
    child = run.child;
    const output = await run
      .then(({ stdout }) => stdout)
      .catch(
        ({ stdout, signal, message }: Error & { stdout: string; signal: string | null }) =>
          stdout || JSON.stringify({ detail: `signal=${signal}: ${message}` }),
      );
    return JSON.parse(output) as T;
  }
  return {
    name,
    submitTransfer: (id, euros) =>
      runCommand(`transfer submit --id ${id} --from 1 --to 3 --amount ${euros} --currency EUR`),
    readBalance: () => runCommand("account balance 1"),
    readFeedEnd: (position) => sandbox.runKestrel(`feed --from ${position} ${options}`),
    sentIdsFile: join(sandbox.directory, `clients/${name}.toml.state.sent`),
    killProcess: async () => child && killProcess(child),
  };
}

function createGatewayClient(
  sandbox: Sandbox,
  name: string,
  { timeoutSeconds = TIMEOUT_SECONDS, region = HOME_REGION, environment }: Options,
): Client {
  const command = `gateway --timeout ${timeoutSeconds}s${formatRegionOption(region)} --profile ${writeProfile(sandbox, name)}`;
  async function startGateway() {
    const address = await findFreeAddress();
    const child = sandbox.startProcess(
      LAUNCHER,
      `${command} --listen ${address}`.split(" "),
      environment,
    );
    await Promise.race([once(child.stdout, "data"), once(child, "exit")]);
    return { address, child };
  }
  let gateway: Awaited<ReturnType<typeof startGateway>> | undefined;
  async function callGateway<T>(path: string, body?: object): Promise<T> {
    gateway ??= await startGateway();
    const response = await fetch(`http://${gateway.address}/v1/${path}`, {
      headers: { Authorization: `Bearer ${sandbox.readFile(`${KEY_FILE}.token`).trim()}` },
      ...(body && { method: "POST", body: JSON.stringify(body) }),
    });
    return (await response.json()) as T;
  }
  return {
    name,
    submitTransfer: (id, euros) =>
      callGateway("transfers", {
        transfer_id: id,
        payer_account: 1,
        payee_account: 3,
        amount: `${euros}.00`,
        currency: "EUR",
      }),
    readBalance: () => callGateway("accounts/1/balance"),
    readFeedEnd: (position) => callGateway(`feed?from=${position}`),
    sentIdsFile: join(sandbox.directory, `clients/${name}.toml.state.sent`),
    async killProcess() {
      await (gateway && killProcess(gateway.child));
      gateway = undefined;
    },
  };
}

/** A process that answers each line with one of JSON. It starts at the first call. */
function createDriver(startProcess: () => ReturnType<Sandbox["startProcess"]>) {
  let driver: { child: ReturnType<typeof startProcess>; lines: AsyncIterator<string> } | undefined;
  return {
    callDriver: async <T>(line: string): Promise<T> => {
      if (!driver) {
        const child = startProcess();
        driver = { child, lines: createInterface(child.stdout)[Symbol.asyncIterator]() };
      }
      driver.child.stdin.write(`${line}\n`);
      return JSON.parse((await driver.lines.next()).value as string) as T;
    },
    killDriver: async () => {
      await (driver && killProcess(driver.child));
      driver = undefined;
    },
  };
}

export function createSdkClient(
  sandbox: Sandbox,
  name: string,
  { timeoutSeconds = TIMEOUT_SECONDS, region = HOME_REGION, environment }: Options = {},
  store: "file" | "custom" = "file",
): SdkClient {
  const javaHome = execFileSync(join(CHECKOUT, "bin/find-jdk"), { encoding: "utf8" }).trim();
  const classPath = compileSdkDriver(sandbox, javaHome);
  const { callDriver, killDriver } = createDriver(() => {
    return sandbox.startProcess(
      join(javaHome, "bin/java"),
      [
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow",
        "-XX:TieredStopAtLevel=1",
        "-XX:+UseSerialGC",
        "-cp",
        classPath,
        "SdkDriver",
        ...["genesis.bin", region, KEY_FILE, `clients/${name}.state`, store],
      ],
      environment,
    );
  });
  return {
    name,
    submitTransfer: (id, euros) => callDriver(`submit ${timeoutSeconds} ${id} ${euros * 100}`),
    readBalance: () => callDriver(`balance ${timeoutSeconds}`),
    readFeedEnd: (position) => callDriver(`feed-end ${timeoutSeconds} ${position}`),
    sentIdsFile: join(sandbox.directory, `clients/${name}.state${store === "file" ? ".sent" : ""}`),
    callDriver,
    killProcess: killDriver,
  };
}

/** Compiles the driver once per sandbox, and returns its class path. */
function compileSdkDriver(sandbox: Sandbox, javaHome: string): string {
  const libraries = join(findNewestBuild(), "lib/*");
  const classDirectory = join(sandbox.directory, "sdk-driver");
  if (!existsSync(classDirectory)) {
    const sourceFile = join(CHECKOUT, "clients/typescript/test/conformance/SdkDriver.java");
    execFileSync(join(javaHome, "bin/javac"), [
      "-J-XX:TieredStopAtLevel=1",
      "-proc:none",
      "-cp",
      libraries,
      "-d",
      classDirectory,
      sourceFile,
    ]);
  }
  return `${classDirectory}:${libraries}`;
}

function findNewestBuild(): string {
  const builds = join(CHECKOUT, "target/builds");
  return readdirSync(builds)
    .filter((name) => !name.startsWith("."))
    .map((name) => join(builds, name))
    .sort((left, right) => statSync(right).mtimeMs - statSync(left).mtimeMs)[0]!;
}

function createTypeScriptClient(
  sandbox: Sandbox,
  name: string,
  { timeoutSeconds = TIMEOUT_SECONDS, region = HOME_REGION, environment }: Options,
): Client {
  const driverPath = fileURLToPath(new URL("typescript-driver.js", import.meta.url));
  const { callDriver, killDriver } = createDriver(() =>
    sandbox.startProcess(process.execPath, [driverPath, region, name], environment),
  );
  return {
    name,
    sentIdsFile: join(sandbox.directory, `clients/${name}.state`),
    submitTransfer: (id, euros) => callDriver(`submit ${timeoutSeconds} ${id} ${euros * 100}`),
    killProcess: killDriver,
  };
}
