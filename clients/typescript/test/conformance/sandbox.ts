import assert from "node:assert/strict";
import { execFile, spawn, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { rm } from "node:fs/promises";
import { createServer, type AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

export const CHECKOUT = fileURLToPath(new URL("../../../../../", import.meta.url));
export const LAUNCHER = join(CHECKOUT, "bin/kestrel");

/** The directory of a `kestrel dev up`, and the processes that a test has started in it. */
export class Sandbox {
  private readonly processes: ChildProcess[] = [];

  constructor(readonly directory = mkdtempSync(join(tmpdir(), "kestrel-conformance-"))) {}

  /** Runs a command whose arguments hold no space, and returns its output if it succeeds. */
  async runKestrel(command: string, environment: NodeJS.ProcessEnv = {}): Promise<string> {
    return (await this.startKestrel(command, environment)).stdout;
  }

  startKestrel(command: string, environment: NodeJS.ProcessEnv = {}) {
    const options = { cwd: this.directory, env: { ...process.env, ...environment } };
    return promisify(execFile)(LAUNCHER, command.split(" "), options);
  }

  /** Runs a command that two operators of `scope`, such as "network" or "region-lagos", sign. */
  runAsOperators(scope: string, command: string): Promise<string> {
    const keys = [1, 2].map((index) => `--sign-with operators/${scope}-${index}.key`).join(" ");
    return this.runKestrel(`${command} --profile clients/operator.toml ${keys}`);
  }

  async createReplica(region: string, number: number, options = ""): Promise<void> {
    const name = `${region}-${number}`;
    let command = `init --directory ${name} --region ${region} --name ${name} --genesis genesis.toml`;
    for (const kind of ["peer", "api", "metrics"]) {
      command += ` --${kind}-address ${await findFreeAddress()}`;
    }
    await this.runKestrel(command + options);
  }

  stopReplicas(region: string, numbers = [1, 2, 3, 4]): Promise<string> {
    const names = numbers.map((number) => `${region}-${number}`).join();
    return this.runKestrel(`dev down --directory . --replica ${names}`);
  }

  /** Signals the replicas of `region` that `dev up` has started in this sandbox. */
  async signalReplicas(region: string, signal: NodeJS.Signals): Promise<void> {
    const { stdout } = await promisify(execFile)("ps", ["-Aww", "-o", "pid=", "-o", "args="], {
      maxBuffer: 64 << 20,
    });
    const lines = stdout
      .split("\n")
      .filter((line) => line.includes(`${this.directory}/${region}-`));
    assert.notEqual(lines.length, 0, `region=${region} has no running replica`);
    lines.forEach((line) => process.kill(parseInt(line), signal));
  }

  /** Replaces the four voters that `rotationIndex` earlier calls have left, and deletes them. */
  async replaceVoters(region: string, rotationIndex: number): Promise<void> {
    const numbers = [1, 2, 3, 4].map((number) => number + 4 * rotationIndex);
    await Promise.all(numbers.map((number) => this.createReplica(region, number + 4)));
    await this.runKestrel("dev up --directory .");
    for (const number of numbers) {
      const change = `${region}-${number} ${region}-${number + 4}/member.toml --region ${region}`;
      await this.runAsOperators(`region-${region}`, `member replace ${change}`);
    }
    await this.stopReplicas(region, numbers);
    for (const number of numbers) {
      await rm(join(this.directory, `${region}-${number}`), { recursive: true });
    }
  }

  startProcess(program: string, args: string[], environment: NodeJS.ProcessEnv = {}) {
    const child = spawn(program, args, {
      cwd: this.directory,
      env: { ...process.env, ...environment },
      stdio: ["pipe", "pipe", "inherit"],
    });
    this.processes.push(child);
    return child;
  }

  readFile(path: string): string {
    return readFileSync(join(this.directory, path), "utf8");
  }

  async close(): Promise<void> {
    await Promise.all(this.processes.map(killProcess));
    await this.runKestrel("dev down --directory .");
    rmSync(this.directory, { recursive: true });
  }
}

export async function killProcess(child: ChildProcess): Promise<void> {
  if (child.kill("SIGKILL")) {
    await once(child, "exit");
  }
}

/** The kernel may offer a port again before the process that it was meant for listens on it. */
const issuedPorts = new Set<number>();

export async function findFreeAddress(): Promise<string> {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  if (issuedPorts.has(port)) {
    return findFreeAddress();
  }
  issuedPorts.add(port);
  return `127.0.0.1:${port}`;
}
