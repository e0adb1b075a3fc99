package io.kestrel.core.sync.trust;

import io.kestrel.core.runtime.Topic;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.core.sync.request.RequestOutcome;
import io.kestrel.core.sync.request.SyncClient;
import io.kestrel.protocol.command.VoterStatement;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.SignatureSet;
import io.kestrel.protocol.membership.VoterSignature;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Asks a cluster's voters to sign a statement. Used on the execution stage. */
public final class SignatureCollector {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Configuration configuration;
  private final VoterStatement statement;
  private final Consumer<SignatureSet> onCollected;
  private final Map<Integer, VoterSignature> signaturesByVoterIndex = new TreeMap<>();

  /** {@code onCollected} receives the first f + 1 valid signatures. */
  public SignatureCollector(
      Configuration configuration, VoterStatement statement, Consumer<SignatureSet> onCollected) {
    this.configuration = configuration;
    this.statement = statement;
    this.onCollected = onCollected;
  }

  public void addSignature(VoterSignature signature) {
    if (signaturesByVoterIndex.put(signature.voterIndex(), signature) == null
        && signaturesByVoterIndex.size() == configuration.getWeakQuorumSize()) {
      onCollected.accept(SignatureSet.createSorted(signaturesByVoterIndex.values()));
    }
  }

  public void requestSignature(
      SyncClient client, SigningContext signing, PublicKey voter, SyncRequest request) {
    client.sendRequest(
        voter,
        Topic.SYNC,
        request,
        TIMEOUT_NANOS,
        response -> {
          VoterSignature signature =
              new VoterSignature(
                  configuration.findVoterIndex(voter),
                  response.requireType(SyncResponse.RunSignature.class).signature());
          new SignatureSet(List.of(signature))
              .verify(signing, configuration, 1, statement.getDomain(), statement);
          return signature;
        },
        outcome -> {
          if (outcome instanceof RequestOutcome.Verified<VoterSignature> verified) {
            addSignature(verified.value());
          }
        });
  }
}
