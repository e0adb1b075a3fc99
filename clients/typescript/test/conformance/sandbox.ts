import assert from "node:assert/strict";
import { execFile, spawn, type ChildProcess } from "node:child_process";
import { randomInt } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { rm } from "node:fs/promises";
import { createServer } from "node:net";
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

  /** Starts four voters in each of `regions`, and keeps all ports reserved. */
  async startNetwork(regions: string[], environment: NodeJS.ProcessEnv = {}): Promise<void> {
    await this.runKestrel(`dev up --directory . --replicas ${regions.join("=4,")}=4`, environment);
    const replicaFiles = readdirSync(this.directory)
      .filter((name) => /-\d+$/.test(name))
      .map((name) => `${name}/replica.toml`);
    for (const file of ["sandbox.toml", "genesis.toml", "bootstrap.txt", ...replicaFiles]) {
      for (const [, port] of this.readFile(file).matchAll(/127\.0\.0\.1:(\d+)/g)) {
        await lockPort(Number(port));
      }
    }
  }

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

/**
 * Takes the lock of PortReservations.java until this process ends, so that no concurrent test takes
 * the port of a stopped replica. Returns false if the lock is held.
 */
async function lockPort(port: number): Promise<boolean> {
  const lock = createSocket("udp4").unref();
  try {
    await once(lock.bind(port + 1, "127.0.0.1"), "listening");
    return true;
  } catch {
    lock.close();
    return false;
  }
}

async function isPortFree(port: number): Promise<boolean> {
  const server = createServer();
  try {
    await once(server.listen(port, "127.0.0.1"), "listening");
    await once(server.close(), "close");
    return true;
  } catch {
    return false;
  }
}

/** Reserves an even port below the ephemeral range, as PortReservations.java does. */
export async function findFreeAddress(): Promise<string> {
  const port = 2 * randomInt(5_000, 16_384);
  return (await lockPort(port)) && (await isPortFree(port))
    ? `127.0.0.1:${port}`
    : findFreeAddress();
}
