import { execFile, spawn, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer, type AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

export const CHECKOUT = fileURLToPath(new URL("../../../../../", import.meta.url));
export const LAUNCHER = join(CHECKOUT, "bin/kestrel");

/** The directory of a `kestrel dev up`, and the processes that a test has started in it. */
export class Sandbox {
  readonly directory = mkdtempSync(join(tmpdir(), "kestrel-conformance-"));
  private readonly processes: ChildProcess[] = [];

  /** Runs a command whose arguments hold no space, and returns its output if it succeeds. */
  async runKestrel(command: string): Promise<string> {
    const options = { cwd: this.directory };
    return (await promisify(execFile)(LAUNCHER, command.split(" "), options)).stdout;
  }

  /** Runs a command that two operators of `scope`, such as "network" or "region-lagos", sign. */
  runAsOperators(scope: string, command: string): Promise<string> {
    const keys = [1, 2].map((index) => `--sign-with operators/${scope}-${index}.key`).join(" ");
    return this.runKestrel(`${command} --profile clients/operator.toml ${keys}`);
  }

  startProcess(program: string, args: string[]) {
    const child = spawn(program, args, { cwd: this.directory, stdio: ["pipe", "pipe", "inherit"] });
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
