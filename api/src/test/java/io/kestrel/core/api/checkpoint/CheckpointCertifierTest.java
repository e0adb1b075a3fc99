package io.kestrel.core.api.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PrivateKey;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.crypto.SignatureScheme;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.membership.Configuration;
import io.kestrel.protocol.membership.Member;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.membership.VoterSignature;
import io.kestrel.protocol.merkle.MerkleHashes;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.SignedStatement;
import io.kestrel.protocol.runtime.Diagnostics;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Connects the certifiers of seven voters (f = 2) by a queue that each test drains. */
final class CheckpointCertifierTest {
  private static final int VOTER_COUNT = 7;

  private record Delivery(int sender, int receiver, byte[] message) {}

  private final CountingScheme scheme = new CountingScheme();
  private final SigningContext signing = new SigningContext(scheme, Hash.ZERO);
  private final List<Configuration> configurations = new ArrayList<>();
  private final Map<PublicKey, PrivateKey> privateKeys = new HashMap<>();
  private final List<PublicKey> identities = new ArrayList<>();
  private final List<CheckpointCertifier> certifiers = new ArrayList<>();
  private final Deque<Delivery> inFlight = new ArrayDeque<>();
  private final List<Certified<Checkpoint>> results = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);

  @BeforeEach
  void createCluster() {
    for (int index = 0; index < VOTER_COUNT; index++) {
      identities.add(generateKey());
      certifiers.add(createCertifier(index));
    }
    for (int epoch = 0; epoch < 2; epoch++) {
      List<Voter> voters =
          identities.stream()
              .map(identity -> new Voter(new Member("", identity, "", ""), generateKey(), true))
              .toList();
      configurations.add(new Configuration(0, epoch, voters, 0));
    }
  }

  @Test
  void signsAndSendsNothingWithoutClients() {
    advanceAll(0, 10);
    tickAll(3);

    assertThat(scheme.signCount).isZero();
    assertThat(inFlight).isEmpty();
  }

  @Test
  void certifiesIdleLedgerWithOnlyTheNeededVerifications() {
    advanceAll(0, 10);
    awaitCheckpoint(10);
    deliverAll();

    assertThat(scheme.verifyCount).isEqualTo(2);
    assertCertified(0, 10);
  }

  @Test
  void verifiesNothingWhileNobodyWaits() {
    certifiers.getFirst().expectDemand();
    deliverAll();
    advanceAll(0, 10);
    advanceAll(0, 20);
    deliverAll();
    assertThat(scheme.verifyCount).isZero();

    awaitCheckpoint(5);

    assertThat(scheme.verifyCount).isEqualTo(2);
    assertCertified(0, 20);
  }

  @Test
  void sendsSharesOnlyToSubscribersUntilTheirDemandEnds() {
    certifiers.getFirst().expectDemand();
    deliverAll();
    advanceAll(0, 10);
    assertThat(inFlight).hasSize(VOTER_COUNT - 1).allMatch(delivery -> delivery.receiver() == 0);

    tickAll(CheckpointCertifier.DEMAND_TICKS + CheckpointCertifier.SUBSCRIPTION_TICKS);
    advanceAll(0, 20);

    assertThat(inFlight).isEmpty();
  }

  @Test
  void endsTheSubscriptionOfAnOccasionalReadAfterOneCheckpoint() {
    advanceAll(0, 10);
    awaitCheckpoint(10);
    deliverAll();
    advanceAll(0, 20);
    deliverAll();

    advanceAll(0, 30);

    assertCertified(0, 10);
    assertThat(inFlight).isEmpty();
  }

  @Test
  void staysSubscribedWhileReadsAreFrequent() {
    for (int size = 1; size <= CheckpointCertifier.MAX_SINGLE_SUBSCRIPTIONS_PER_TICK + 1; size++) {
      advanceAll(0, 10 * size - 1);
      advanceAll(0, 10L * size);
      awaitCheckpoint(10L * size);
      deliverAll();
    }
    advanceAll(0, 1_000);
    deliverAll();

    advanceAll(0, 2_000);

    assertThat(inFlight).hasSize(VOTER_COUNT - 1);
  }

  @Test
  void usesSharesThatArriveBeforeLocalExecution() {
    awaitCheckpoint(10);
    deliverAll();
    for (long size : new long[] {10, 20}) {
      advance(1, 0, size);
      advance(2, 0, size);
    }
    deliverAll();
    assertThat(results).isEmpty();

    advance(0, 0, 10);

    assertCertified(0, 10);
  }

  @Test
  void certifiesOlderCheckpointWhenPeersLag() {
    advanceAll(0, 10);
    advance(0, 0, 20);
    awaitCheckpoint(10);
    deliverAll();

    assertCertified(0, 10);
  }

  @Test
  void replacesLostMessagesAtTheNextTick() {
    advanceAll(0, 10);
    awaitCheckpoint(10);
    inFlight.clear();

    tickAll(1);

    assertCertified(0, 10);
  }

  @Test
  void skipsFalseSharesAndThenIgnoresTheirSenders() {
    advanceAll(0, 10);
    awaitCheckpoint(10);
    sendInvalidShare(1, 10);
    sendInvalidShare(2, 10);
    assertThat(results).isEmpty();
    deliverAll();
    assertCertified(0, 10);

    advanceAll(0, 20);
    awaitCheckpoint(20);
    scheme.verifyCount = 0;
    sendInvalidShare(1, 20);
    sendInvalidShare(2, 20);
    deliverAll();

    assertThat(scheme.verifyCount).isEqualTo(2);
    assertCertified(0, 20);
  }

  @Test
  void doesNotCertifyLedgerThatOnlyLiarsShare() {
    for (int index = 0; index < VOTER_COUNT; index++) {
      Hash root = index < 2 ? Hash.ZERO : MerkleHashes.EMPTY_ROOT;
      certifiers.get(index).advance(configurations.getFirst(), new TreeHead(10, root));
    }
    awaitCheckpoint(10);
    tickAll(2);

    assertThat(results).isEmpty();
  }

  @Test
  void continuesUnderNewEpochWithoutTickAndNeverServesTheOldOne() {
    advanceAll(0, 10);
    awaitCheckpoint(10);
    deliverAll();
    assertCertified(0, 10);

    advanceAll(1, 11);
    awaitCheckpoint(10);
    assertThat(results).isEmpty();
    deliverAll();

    assertCertified(1, 11);
  }

  @Test
  void certifiesFromPeersAloneWithoutOwnKey() {
    privateKeys.remove(configurations.getFirst().voters().getFirst().signingKey());
    advanceAll(0, 10);
    awaitCheckpoint(10);
    deliverAll();

    assertThat(scheme.verifyCount).isEqualTo(3);
    assertCertified(0, 10);
  }

  @Property(seed = "1")
  void messageDecoderAcceptsOnlyCanonicalBytes(
      @ForAll @IntRange(max = 3) int tag, @ForAll @Size(max = 130) byte[] fields) {
    byte[] bytes = new ByteWriter().writeByte(1).writeByte(tag).writeRaw(fields).toByteArray();
    try {
      assertThat(ByteReader.decode(bytes, CheckpointMessage::decode).toBytes()).isEqualTo(bytes);
    } catch (DecodeException exception) {
      assertThat(exception.getMessage()).isNotBlank();
    }
  }

  private void awaitCheckpoint(long minSize) {
    var _ = certifiers.getFirst().awaitCheckpoint(minSize, results::add);
  }

  private void assertCertified(int epoch, long size) {
    assertThat(results).hasSize(1);
    Certified<Checkpoint> certified = results.removeFirst();
    assertThat(certified.statement()).isEqualTo(new Checkpoint(0, epoch, size, Hash.ZERO));
    certified.verify(signing, configurations.get(epoch));
  }

  private void advance(int voterIndex, int epoch, long size) {
    certifiers.get(voterIndex).advance(configurations.get(epoch), new TreeHead(size, Hash.ZERO));
  }

  private void advanceAll(int epoch, long size) {
    IntStream.range(0, VOTER_COUNT).forEach(index -> advance(index, epoch, size));
  }

  private void tickAll(int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      certifiers.forEach(CheckpointCertifier::onTick);
      deliverAll();
    }
  }

  private void deliverAll() {
    while (!inFlight.isEmpty()) {
      Delivery delivery = inFlight.removeFirst();
      certifiers
          .get(delivery.receiver())
          .onMessage(identities.get(delivery.sender()), delivery.message());
    }
  }

  private void sendInvalidShare(int sender, long size) {
    VoterSignature signature =
        new VoterSignature(sender, Signature.fromBytes(new byte[Signature.SIZE]));
    SignedStatement<Checkpoint> share =
        new SignedStatement<>(new Checkpoint(0, 0, size, Hash.ZERO), signature);
    certifiers
        .getFirst()
        .onMessage(identities.get(sender), new CheckpointMessage.Share(share).toBytes());
  }

  private PublicKey generateKey() {
    PrivateKey key = PrivateKey.generate(random);
    PublicKey publicKey = scheme.derivePublicKey(key);
    privateKeys.put(publicKey, key);
    return publicKey;
  }

  private CheckpointCertifier createCertifier(int index) {
    PublicKey identity = identities.get(index);
    return new CheckpointCertifier(
        signing,
        new StatementSigner(signing, identity, privateKeys::get),
        () -> identities.stream().filter(peer -> !peer.equals(identity)).toList(),
        (peer, message) -> inFlight.add(new Delivery(index, identities.indexOf(peer), message)),
        new SilentDiagnostics());
  }

  private static final class SilentDiagnostics implements Diagnostics {
    @Override
    public void countEvent(String name) {}

    @Override
    public void recordEvent(String name, String detailFormat, Object... arguments) {}

    @Override
    public void recordRejection(String name, String detailFormat, Object... arguments) {}
  }

  private static final class CountingScheme implements SignatureScheme {
    int signCount;
    int verifyCount;

    @Override
    public PublicKey derivePublicKey(PrivateKey privateKey) {
      return Ed25519.INSTANCE.derivePublicKey(privateKey);
    }

    @Override
    public Signature sign(PrivateKey privateKey, byte[] message) {
      signCount++;
      return Ed25519.INSTANCE.sign(privateKey, message);
    }

    @Override
    public boolean verify(PublicKey publicKey, byte[] message, Signature signature) {
      verifyCount++;
      return Ed25519.INSTANCE.verify(publicKey, message, signature);
    }

    @Override
    public boolean isValidPublicKey(PublicKey publicKey) {
      return Ed25519.INSTANCE.isValidPublicKey(publicKey);
    }
  }
}
