package io.kestrel.protocol.receipt;

import static io.kestrel.protocol.receipt.TestCluster.SIGNING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.codec.Encodable;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

final class ReceiptFileTest {
  private static final TestCluster FIRST = TestCluster.create(0, 4);
  private static final TestCluster SECOND = TestCluster.create(1, 5);
  private static final TestCluster THIRD = TestCluster.create(2, 7);
  private static final List<ConfigurationProof> PROOFS =
      List.of(FIRST.proveHandOver(SECOND), SECOND.proveHandOver(THIRD));
  private static final ReceiptFile FILE =
      new ReceiptFile(SIGNING.networkId(), THIRD.createReceipt(), PROOFS);

  @Test
  void verifiesFromAnyEarlierTrustedConfiguration() {
    ReceiptFile decoded = ByteReader.decode(FILE.toBytes(), ReceiptFile::decode);

    for (TestCluster trusted : List.of(FIRST, SECOND, THIRD)) {
      assertThat(decoded.verify(SIGNING, trusted.configuration())).isEqualTo(THIRD.configuration());
    }
  }

  @Test
  void rejectsMissingConfigurationProof() {
    for (ConfigurationProof onlyProof : PROOFS) {
      ReceiptFile file = new ReceiptFile(SIGNING.networkId(), FILE.receipt(), List.of(onlyProof));

      assertThatThrownBy(() -> file.verify(SIGNING, FIRST.configuration()))
          .isInstanceOf(VerificationException.class)
          .hasMessageContaining("epoch=");
    }
  }

  @Test
  void rejectsEveryChangedByte() {
    byte[] bytes = FILE.toBytes();
    // Proofs have their own tests, and would cost nine signature checks for each of their bytes.
    int receiptEnd = new ReceiptFile(FILE.networkId(), FILE.receipt(), List.of()).toBytes().length;
    for (int offset = 0; offset < receiptEnd; offset++) {
      byte[] changed = bytes.clone();
      changed[offset] ^= 1;

      assertThatThrownBy(
              () ->
                  ByteReader.decode(changed, ReceiptFile::decode)
                      .verify(SIGNING, THIRD.configuration()),
              "offset=%d",
              offset)
          .isInstanceOfAny(DecodeException.class, VerificationException.class);
    }
  }

  @Test
  void rejectsEveryTruncation() {
    byte[] bytes = FILE.toBytes();
    for (int length = 0; length < bytes.length; length++) {
      byte[] truncated = Arrays.copyOf(bytes, length);

      assertThatThrownBy(() -> ByteReader.decode(truncated, ReceiptFile::decode))
          .isInstanceOf(DecodeException.class);
    }
  }

  @Test
  void rejectsRangeWithMissingEntries() {
    ProvenRange range = FILE.receipt().range();
    for (int entryCount = 0; entryCount < range.entries().size(); entryCount++) {
      ProvenRange shortened =
          new ProvenRange(
              range.firstPosition(), range.entries().subList(0, entryCount), range.proof());

      assertThatThrownBy(() -> shortened.verify(FILE.receipt().checkpoint().statement()))
          .isInstanceOf(VerificationException.class);
    }
  }

  @Property(seed = "1")
  void decodersAcceptOnlyCanonicalBytes(@ForAll @Size(max = 120) byte[] bytes) {
    List<Function<ByteReader, ? extends Encodable>> decoders =
        List.of(
            ReceiptFile::decode,
            Receipt::decode,
            ProvenRange::decode,
            Checkpoint::decode,
            BalanceStatement::decode,
            AbsenceStatement::decode,
            ConfigurationStatement::decode);
    byte[] versioned = new ByteWriter().writeByte(1).writeRaw(bytes).toByteArray();
    for (Function<ByteReader, ? extends Encodable> decoder : decoders) {
      ByteReader reader = new ByteReader(versioned);
      try {
        byte[] encoded = decoder.apply(reader).toBytes();
        assertThat(encoded).isEqualTo(Arrays.copyOf(versioned, reader.getOffset()));
      } catch (DecodeException exception) {
        assertThat(exception.getMessage()).isNotBlank();
      }
    }
  }
}
