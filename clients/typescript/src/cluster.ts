import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { isDeepStrictEqual } from "node:util";
import { ByteReader, requireValid } from "./codec.js";
import {
  getFaultTolerance,
  getQuorumSize,
  readEpochId,
  readVoterSignature,
  verifyConfigurationProof,
  verifySignatures,
  type Configuration,
} from "./configuration.js";
import { Domain, type SigningContext } from "./crypto.js";
import { decodeTransferEntry, listRecordedKeys } from "./entry.js";
import { convertFailure, type Failure, type ProvenEntries } from "./frames.js";
import { decodeCheckpoint, decodeRange, verifyCheckpoint, verifyRange } from "./receipt.js";
import { Session } from "./session.js";
import type { Receipt } from "./submission.js";
import { MAX_KEY_COUNT, type BankKey } from "./transfer.js";

const NONCE_BYTES = 32;
/** Leaves time for further attempts within a call's default timeout. */
const MAX_EXTRA_DELAY_MILLIS = 2_000;

interface Endpoint {
  apiAddress: string;
  identityKey?: Buffer;
}

/** Follows the home cluster's configuration by proofs, and keeps sessions to its replicas. */
export class Cluster {
  /** By `getEndpointId`. */
  private readonly sessions = new Map<string, Session>();
  /** The newest verified configuration of each cluster to which the bank can move. */
  private readonly otherConfigurations: Map<number, Configuration>;
  private homeGeneration = 0;
  private isClosed = false;
  private hasBankStartedMigrated = false;

  constructor(
    private readonly context: SigningContext,
    private readonly key: BankKey,
    private readonly seedAddresses: string[],
    private configuration: Configuration,
    otherConfigurations: Configuration[] = [],
  ) {
    this.otherConfigurations = new Map(
      otherConfigurations.map((other) => [other.clusterId, other]),
    );
  }

  getHomeGeneration(): number {
    return this.homeGeneration;
  }

  /** Returns the newest verified configuration. */
  getConfiguration(): Configuration {
    return this.configuration;
  }

  hasConnectedQuorum(): boolean {
    return this.listVoterStatuses().length >= getQuorumSize(this.configuration);
  }

  /** Returns the authenticated sessions to voters, each with its voter's unverified status. */
  listVoterStatuses() {
    return this.configuration.voters.flatMap((voter) => {
      const session = this.sessions.get(getEndpointId(voter));
      const status = session?.getWriteStatus();
      return session && status ? [{ session, ...status }] : [];
    });
  }

  /**
   * Returns the voters that accept writes, and throws unless a correct one is among them. The
   * chain time is the (f + 1)-th highest of a quorum, so it lies between those of correct voters.
   */
  requireWritable(): { sessions: Session[]; chainTimeMillis: bigint } {
    const statuses = this.listVoterStatuses();
    if (!this.hasConnectedQuorum()) {
      throw new Error(`UNREACHABLE: connectedVoterCount=${statuses.length}, expected a quorum`);
    }
    const faultTolerance = getFaultTolerance(this.configuration);
    const sessions = statuses.filter(({ refusal }) => !refusal).map(({ session }) => session);
    if (sessions.length <= faultTolerance) {
      const refusals = statuses.flatMap(({ refusal, homeGeneration }) =>
        refusal ? this.convertStaleRefusal(refusal, homeGeneration) : [],
      );
      const countRefusals = (code: string) =>
        refusals.filter((other) => other.code === code).length;
      throw convertFailure(
        refusals.toSorted((a, b) => countRefusals(b.code) - countRefusals(a.code))[0]!,
      );
    }
    return { sessions, chainTimeMillis: this.getChainTimeMillis() };
  }

  /** Returns whether f + 1 voters say that the bank is suspended. */
  isBankSuspended(): boolean {
    const statuses = this.listVoterStatuses().filter(
      ({ refusal }) => refusal?.code === "BANK_SUSPENDED",
    );
    return statuses.length > getFaultTolerance(this.configuration);
  }

  /** Returns whether f + 1 voters say that the bank has migrated, which is permanent. */
  isBankMigrated(): boolean {
    const statuses = this.listVoterStatuses().filter(({ isBankMigrated }) => isBankMigrated);
    return statuses.length > getFaultTolerance(this.configuration);
  }

  /** Returns false once f + 1 voters have said that the bank has no entry from before 0.4.0. */
  mayHaveHistory(): boolean {
    this.hasBankStartedMigrated ||=
      this.listVoterStatuses().filter((status) => status.hasBankStartedMigrated).length >
      getFaultTolerance(this.configuration);
    return !this.hasBankStartedMigrated;
  }

  /** Returns a time that some correct voter's chain has reached, or 0. */
  getChainTimeMillis(): bigint {
    const times = this.listVoterStatuses().map(({ chainTimeMillis }) => chainTimeMillis);
    return times.sort((a, b) => Number(b - a))[getFaultTolerance(this.configuration)] ?? 0n;
  }

  /** Returns the (f + 1)-th highest extra delay, which at least one correct voter reports. */
  getExtraDelayMillis(): number {
    const delays = this.listVoterStatuses().map(({ extraDelayMillis }) => extraDelayMillis);
    const delayMillis = delays.sort((a, b) => b - a)[getFaultTolerance(this.configuration)] ?? 0;
    return Math.min(delayMillis, MAX_EXTRA_DELAY_MILLIS);
  }

  /** Learns newer configurations, and throws unless a quorum of the newest confirms it. */
  async confirmConfiguration(signal: AbortSignal): Promise<void> {
    let configuration;
    do {
      configuration = this.configuration;
      signal.throwIfAborted();
      await this.pollConfirmations(configuration, signal);
      if (configuration === this.configuration) {
        this.followMove();
      }
    } while (configuration !== this.configuration);
    const voterIds = configuration.voters.map(getEndpointId);
    this.closeSessions((id) => !voterIds.includes(id));
  }

  /** Verifies what `session` sent under the newest epoch, and returns a receipt per key of the bank. */
  async verifyEntries(
    session: Session,
    entries: ProvenEntries,
    signal: AbortSignal,
  ): Promise<Receipt[]> {
    let entryCount = 0;
    const ranges = entries.ranges.map(({ range: bytes }) => {
      const range = decodeRange(bytes);
      entryCount += range.entries.length;
      requireValid(
        entryCount <= MAX_KEY_COUNT,
        `entryCount=${entryCount}, expected at most ${MAX_KEY_COUNT}`,
      );
      return range;
    });
    const checkpoint = decodeCheckpoint(entries.checkpoint);
    if (checkpoint.epoch > this.configuration.epoch) {
      await this.followProofs(session, signal);
    }
    verifyCheckpoint(this.context, this.configuration, checkpoint);
    return ranges
      .flatMap((range) => verifyRange(checkpoint, range))
      .flatMap((range) => {
        const entry = decodeTransferEntry(range.entries[0]!);
        return listRecordedKeys(entry).map((id) => ({ id, checkpoint, range, ...entry }));
      })
      .filter(({ bankId }) => bankId === this.key.bankId);
  }

  /** Verifies that one voter of the newest configuration signed `statement`. */
  verifyStatement<T>(statement: Buffer, domain: Domain, readFields: (reader: ByteReader) => T) {
    return ByteReader.decode(statement, (reader) => {
      const [{ id, fields }, message] = reader.capture(() => ({
        id: readEpochId(reader, "statement"),
        fields: readFields(reader),
      }));
      const signature = readVoterSignature(reader);
      verifySignatures(
        this.context,
        this.configuration,
        { ...id, domain, message, signatures: [signature] },
        1,
      );
      return { fields, voterIndex: signature.voterIndex };
    });
  }

  close(): void {
    this.isClosed = true;
    this.closeSessions(() => true);
  }

  /** Returns BEHIND for a WRONG_REGION from a voter that has not executed the verified move. */
  private convertStaleRefusal(refusal: Failure, homeGeneration: number): Failure {
    if (refusal.code !== "WRONG_REGION" || homeGeneration >= this.homeGeneration) {
      return refusal;
    }
    const message =
      `clusterId=${this.configuration.clusterId} has homeGeneration=${homeGeneration}, ` +
      `expected ${this.homeGeneration}: it has not executed the bank's move; retry later`;
    return { code: "BEHIND", message };
  }

  /** Adopts a later home generation on which f + 1 voters agree, and its cluster. */
  private followMove(): void {
    const { clusterId } = this.configuration;
    const homes = this.listVoterStatuses()
      .filter(({ homeGeneration }) => homeGeneration > this.homeGeneration)
      .map(({ homeGeneration, refusal }) => ({
        homeGeneration,
        homeClusterId: refusal?.code === "WRONG_REGION" ? refusal.homeClusterId! : clusterId,
      }));
    const home = homes.find(
      (candidate) =>
        homes.filter((other) => isDeepStrictEqual(other, candidate)).length >
        getFaultTolerance(this.configuration),
    );
    this.otherConfigurations.set(clusterId, this.configuration);
    const configuration = home && this.otherConfigurations.get(home.homeClusterId);
    if (configuration) {
      this.homeGeneration = home.homeGeneration;
      this.configuration = configuration;
    }
  }

  /** Returns once a quorum has confirmed `configuration`, or a proof has replaced it. */
  private async pollConfirmations(
    configuration: Configuration,
    signal: AbortSignal,
  ): Promise<void> {
    const nonce = randomBytes(NONCE_BYTES);
    const signers = new Set<number>();
    const problems = new Set<string>();
    const isDecided = () =>
      this.configuration !== configuration ||
      (signers.size >= getQuorumSize(configuration) && this.hasConnectedQuorum());
    const endpoints: Endpoint[] = [
      ...configuration.voters,
      ...this.seedAddresses.map((apiAddress) => ({ apiAddress })),
    ];
    const attempts = endpoints.map(async (endpoint) => {
      try {
        const session = this.getOrOpenSession(endpoint);
        await session.refreshWriteStatus(signal);
        await this.followProofs(session, signal);
        if (endpoint.identityKey && !isDecided()) {
          signers.add(await this.requestConfirmation(session, nonce, signal));
        }
      } catch (error) {
        problems.add(String(error));
      }
      requireValid(isDecided(), "too few voters have confirmed");
    });
    await Promise.race([Promise.any(attempts).catch(() => {}), once(signal, "abort")]);
    if (!isDecided()) {
      throw new Error(
        `epoch=${configuration.epoch} has confirmationCount=${signers.size}, expected ` +
          `${getQuorumSize(configuration)}: ${[...problems].join("; ")}`,
      );
    }
  }

  private getOrOpenSession(endpoint: Endpoint): Session {
    if (this.isClosed) {
      throw new Error("CONNECTION_CLOSED: the application closed the client");
    }
    let session = this.sessions.get(getEndpointId(endpoint));
    if (!session?.isOpen()) {
      session = new Session(this.context, this.key, endpoint.apiAddress, endpoint.identityKey);
      this.sessions.set(getEndpointId(endpoint), session);
    }
    return session;
  }

  private closeSessions(isObsolete: (endpointId: string) => boolean): void {
    for (const [id, session] of this.sessions) {
      if (isObsolete(id)) {
        session.close();
        this.sessions.delete(id);
      }
    }
  }

  /** Verifies the configuration proofs that `session` has beyond the newest verified epoch. */
  private async followProofs(session: Session, signal: AbortSignal): Promise<void> {
    for (let hasMore = true; hasMore;) {
      const { clusterId, epoch } = this.configuration;
      const { configurationProofs: page } = await session.makeCall(
        { getConfigurationProofs: { clusterId, firstEpoch: String(epoch) } },
        signal,
      );
      requireValid(page !== undefined, "the answer has no configuration proofs");
      // Another session may have delivered the first ones meanwhile.
      for (const proof of page.proofs.slice(Number(this.configuration.epoch - epoch))) {
        this.configuration = verifyConfigurationProof(this.context, this.configuration, proof);
      }
      hasMore = page.hasMore && page.proofs.length > 0;
    }
  }

  /** Returns the index of the voter that signed the newest configuration and `nonce`. */
  private async requestConfirmation(
    session: Session,
    nonce: Buffer,
    signal: AbortSignal,
  ): Promise<number> {
    const { statement } = await session.makeCall(
      { minEpoch: String(this.configuration.epoch), confirmConfiguration: { nonce } },
      signal,
    );
    requireValid(statement !== undefined, "the answer has no statement");
    const { fields, voterIndex } = this.verifyStatement(
      statement,
      Domain.ConfigurationStatement,
      (reader) => reader.readRaw(NONCE_BYTES),
    );
    requireValid(fields.equals(nonce), "the statement has another nonce");
    return voterIndex;
  }
}

function getEndpointId({ apiAddress, identityKey }: Endpoint): string {
  return `${identityKey?.toString("hex") ?? "any"}@${apiAddress}`;
}
