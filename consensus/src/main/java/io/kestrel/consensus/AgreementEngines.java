package io.kestrel.consensus;

import io.kestrel.protocol.batch.RestartNonce;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.GenesisCluster;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.runtime.Scheduler;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Creates agreement engines by the name that the genesis gives for a cluster. */
public final class AgreementEngines {
  /** The leader collects the votes: 5 (n - 1) messages and 5 message delays for a batch. */
  public static final String DEFAULT_NAME = "linear";

  /**
   * Every voter collects the votes: 2 n (n - 1) messages and 3 message delays for a batch. It is
   * not the default because it gains nothing on short links. Choose it for a small cluster whose
   * voters are milliseconds apart; see journal/vote-routing.md.
   */
  public static final String ALL_TO_ALL_NAME = "pbft";

  public static final List<String> NAMES = GenesisCluster.ENGINE_NAMES;

  private AgreementEngines() {}

  /**
   * Creates an engine, which does nothing until {@link AgreementEngine#start}.
   *
   * @param random the source of the restart nonce, which must differ at every start
   * @param voteState the last argument of {@link AgreementHost#writeVoteState} in the log; null if
   *     the log is empty or damaged
   */
  public static AgreementEngine create(
      String engineName,
      AgreementHost host,
      Scheduler scheduler,
      SigningContext signing,
      PublicKey identityKey,
      RandomGenerator random,
      Diagnostics diagnostics,
      long leaderTimeoutNanos,
      byte @Nullable [] voteState) {
    VoteRouting routing =
        switch (engineName) {
          case DEFAULT_NAME -> new LinearRouting();
          case ALL_TO_ALL_NAME -> new AllToAllRouting();
          default ->
              throw new IllegalArgumentException(
                  "engineName=%s, expected one of %s".formatted(engineName, NAMES));
        };
    SyncTimer syncTimer = new SyncTimer(scheduler);
    VoteGate gate =
        new VoteGate(
            host,
            syncTimer,
            voteState == null ? VoteState.LOST : ByteReader.decode(voteState, VoteState::decode));
    RestartNonce nonce = new RestartNonce(random.nextLong(), random.nextLong());
    return new TwoPhaseEngine(
        host,
        scheduler,
        diagnostics,
        routing,
        gate,
        new RestartGuard(host, scheduler, diagnostics, gate, nonce, leaderTimeoutNanos),
        new FailureDetector(scheduler, leaderTimeoutNanos, host, syncTimer),
        configuration -> new VoterSet(host, signing, configuration, identityKey));
  }

  /** Returns the vote state of a replica that has never voted, for formatting a first voter. */
  public static byte[] createInitialVoteState() {
    return VoteState.INITIAL.toBytes();
  }
}
