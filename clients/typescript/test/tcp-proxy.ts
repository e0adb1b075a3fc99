import { once } from "node:events";
import { connect, createServer, type AddressInfo, type Server, type Socket } from "node:net";
import { parseAddress } from "../src/frame-stream.js";

/** Forwards loopback connections to its targets in turn, as a load balancer does. */
export class TcpProxy {
  private readonly sockets: Socket[] = [];
  private readonly server: Server;

  private constructor(targetAddresses: string[]) {
    let connectionCount = 0;
    this.server = createServer((client) => {
      const target = connect(
        parseAddress(targetAddresses[connectionCount++ % targetAddresses.length]!),
      );
      client.pipe(target).pipe(client);
      client.on("error", () => target.destroy());
      target.on("error", () => client.destroy());
      this.sockets.push(client, target);
    }).listen(0, "127.0.0.1");
  }

  static async start(...targetAddresses: string[]): Promise<TcpProxy> {
    const proxy = new TcpProxy(targetAddresses);
    await once(proxy.server, "listening");
    return proxy;
  }

  getAddress(): string {
    return `127.0.0.1:${(this.server.address() as AddressInfo).port}`;
  }

  /** Leaves the existing connections open and silent. New ones are forwarded. */
  stopForwarding(): void {
    this.sockets.forEach((socket) =>
      socket
        .unpipe()
        .removeAllListeners("error")
        .on("error", () => {}),
    );
  }

  close(): void {
    this.server.close();
    this.sockets.forEach((socket) => socket.destroy());
  }
}
