package io.kestrel.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.BigIntegers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class Ed25519Test {
  private static final Ed25519 SCHEME = Ed25519.INSTANCE;
  private static final PrivateKey PRIVATE_KEY = PrivateKey.generate(new Random(1));
  private static final PublicKey PUBLIC_KEY = SCHEME.derivePublicKey(PRIVATE_KEY);
  private static final byte[] MESSAGE = {1, 2, 3};

  /** The first three lines are the vectors TEST 1, 2 and 3 of RFC 8032, section 7.1. */
  @Test
  @EnabledIfEnvironmentVariable(named = "KESTREL_ED25519_VECTORS", matches = ".+")
  void matchesReferenceVectors() throws IOException {
    List<String> lines = Files.readAllLines(Path.of(System.getenv("KESTREL_ED25519_VECTORS")));
    assertThat(lines).hasSize(1024);
    for (String line : lines) {
      String[] fields = line.split(":", -1);
      PrivateKey privateKey =
          PrivateKey.fromSeed(HexFormat.of().parseHex(fields[0], 0, 2 * PrivateKey.SIZE));
      PublicKey publicKey = PublicKey.parseHex(fields[1]);
      byte[] message = HexFormat.of().parseHex(fields[2]);
      Signature signature = Signature.parseHex(fields[3].substring(0, 2 * Signature.SIZE));

      assertThat(SCHEME.derivePublicKey(privateKey)).isEqualTo(publicKey);
      assertThat(SCHEME.sign(privateKey, message)).isEqualTo(signature);
      assertThat(SCHEME.verify(publicKey, message, signature)).isTrue();
      assertThat(SCHEME.isValidPublicKey(publicKey)).isTrue();
    }
  }

  @Test
  void rejectsEveryBitFlipAndThenAcceptsTheOriginal() {
    Signature signature = SCHEME.sign(PRIVATE_KEY, MESSAGE);
    for (int bitIndex = 0; bitIndex < Signature.SIZE * Byte.SIZE; bitIndex++) {
      assertThat(
              SCHEME.verify(PUBLIC_KEY, MESSAGE, Signature.fromBytes(flipBit(signature, bitIndex))))
          .isFalse();
    }
    for (int bitIndex = 0; bitIndex < PublicKey.SIZE * Byte.SIZE; bitIndex++) {
      assertThat(
              SCHEME.verify(PublicKey.fromBytes(flipBit(PUBLIC_KEY, bitIndex)), MESSAGE, signature))
          .isFalse();
    }
    assertThat(SCHEME.verify(PUBLIC_KEY, MESSAGE, signature)).isTrue();
  }

  /** S + L satisfies the same equation; RFC 8032, section 5.1.7 requires S below the order L. */
  @Test
  void rejectsSignatureWithUnreducedScalar() {
    BigInteger groupOrder =
        BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));
    byte[] bytes = SCHEME.sign(PRIVATE_KEY, MESSAGE).toBytes();
    BigInteger scalar = new BigInteger(1, Arrays.reverse(Arrays.copyOfRange(bytes, 32, 64)));
    byte[] unreduced = Arrays.reverse(BigIntegers.asUnsignedByteArray(32, scalar.add(groupOrder)));
    System.arraycopy(unreduced, 0, bytes, 32, 32);

    assertThat(SCHEME.verify(PUBLIC_KEY, MESSAGE, Signature.fromBytes(bytes))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0100000000000000000000000000000000000000000000000000000000000000",
        "0000000000000000000000000000000000000000000000000000000000000000",
        "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff"
      })
  void refusesSmallOrderAndNonCanonicalKeys(String hex) {
    assertThat(SCHEME.isValidPublicKey(PublicKey.parseHex(hex))).isFalse();
  }

  @Test
  void sharesOneKeyBetweenThreads() {
    assertThat(
            IntStream.range(0, 2000)
                .parallel()
                .allMatch(
                    number -> {
                      byte[] message = new ByteWriter().writeInt(number).toByteArray();
                      return SCHEME.verify(PUBLIC_KEY, message, SCHEME.sign(PRIVATE_KEY, message));
                    }))
        .isTrue();
  }

  @Test
  void bindsSignatureToDomainAndNetwork() {
    SigningContext signing = new SigningContext(SCHEME, Hash.ZERO);
    SigningContext otherNetwork = new SigningContext(SCHEME, Hash.compute(Domain.GENESIS, MESSAGE));
    Signature signature = signing.sign(PRIVATE_KEY, Domain.PREPARE_VOTE, PUBLIC_KEY);

    assertThat(signing.verify(PUBLIC_KEY, Domain.PREPARE_VOTE, PUBLIC_KEY, signature)).isTrue();
    assertThat(signing.verify(PUBLIC_KEY, Domain.COMMIT_VOTE, PUBLIC_KEY, signature)).isFalse();
    assertThat(otherNetwork.verify(PUBLIC_KEY, Domain.PREPARE_VOTE, PUBLIC_KEY, signature))
        .isFalse();
  }

  @Test
  void domainTagsDifferFromEachOtherAndFromMerklePrefixes() {
    assertThat(Stream.of(Domain.values()).map(Domain::getTag))
        .doesNotHaveDuplicates()
        .doesNotContain((byte) 0, (byte) 1);
  }

  private static byte[] flipBit(Encodable value, int bitIndex) {
    byte[] bytes = value.toBytes();
    bytes[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
    return bytes;
  }
}
