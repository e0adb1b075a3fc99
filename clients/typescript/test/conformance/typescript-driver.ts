// Runs the TypeScript client in a process of its own, for the "submit" lines of SdkDriver.java. The
// arguments are the region and the client's name, and the working directory is the sandbox.
import { createInterface } from "node:readline";
import { extendStateTimeout } from "../state-timeout.js";
import { createBankClient, type Outcome } from "./clients.js";
import { Sandbox } from "./sandbox.js";

const client = createBankClient(new Sandbox(process.cwd()), 1, process.argv[2]!, process.argv[3]);
extendStateTimeout(client);
for await (const line of createInterface(process.stdin)) {
  const [, timeoutSeconds, id, cents] = line.split(" ");
  const transfer = {
    id: id!,
    payerAccount: 1n,
    payeeAccount: 3n,
    amount: BigInt(cents!),
    currency: "EUR",
  };
  const outcome = (await client.submitTransfers([transfer], Number(timeoutSeconds) * 1_000))[0]!;
  const answer: Outcome =
    "position" in outcome
      ? {
          status: outcome.status,
          transfer: {
            position: Number(outcome.position),
            result: outcome.resultCode === 0 ? "ok" : "failed",
          },
        }
      : outcome;
  console.log(JSON.stringify(answer));
}
await client.close();
