package io.kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.FormatExamples.Example;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.entry.EntryKind;
import io.kestrel.protocol.entry.EntryLayout;
import io.kestrel.protocol.entry.EntryOrigin;
import io.kestrel.protocol.entry.RequestSignature;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.entry.TransferLinks;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.receipt.ReceiptFile;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKey;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Properties;
import java.util.SplittableRandom;
import java.util.UUID;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The vectors come from a separate encoder that follows docs/formats.md, not from this code. */
class FormatVectorsTest {
  private static final Path DOCS = Path.of("../docs");
  private static final List<Example> EXAMPLES = FormatExamples.listExamples();

  static List<Example> listExamples() {
    return EXAMPLES;
  }

  @ParameterizedTest
  @MethodSource("listExamples")
  void encodesAndDecodesThePinnedBytes(Example example) throws IOException {
    byte[] expected = readVector(example.name());

    assertThat(example.value().toBytes()).isEqualTo(expected);
    assertThat(ByteReader.decode(expected, example.decoder()).toBytes()).isEqualTo(expected);
  }

  @ParameterizedTest
  @MethodSource("listExamples")
  void rejectsEveryTruncation(Example example) {
    byte[] bytes = example.value().toBytes();
    for (int length = 0; length < bytes.length; length++) {
      byte[] prefix = Arrays.copyOf(bytes, length);
      assertThatThrownBy(() -> ByteReader.decode(prefix, example.decoder()))
          .isInstanceOf(DecodeException.class);
    }
  }

  @Property(tries = 20_000)
  void decodesChangedBytesCanonicallyOrRejectsThem(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Example example = EXAMPLES.get(random.nextInt(EXAMPLES.size()));
    byte[] bytes = example.value().toBytes();
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      bytes[random.nextInt(bytes.length)] =
          (byte) (random.nextBoolean() ? random.nextInt(4) : random.nextInt());
    }
    assertCanonicalOrRejected(example, bytes);
  }

  @Property
  void decodesArbitraryBytesCanonicallyOrRejectsThem(@ForAll byte[] bytes) {
    EXAMPLES.forEach(example -> assertCanonicalOrRejected(example, bytes));
  }

  @Test
  void verifiesThePinnedReceiptFromThePinnedGenesis() throws IOException {
    Genesis genesis = ByteReader.decode(readVector("genesis"), Genesis::decode);
    ReceiptFile receipt = ByteReader.decode(readVector("receipt_file"), ReceiptFile::decode);
    SigningContext signing = new SigningContext(Ed25519.INSTANCE, genesis.getNetworkId());

    assertThat(receipt.verify(signing, genesis.getConfigurations().get(0)).epoch()).isEqualTo(1);
  }

  @Test
  void readsAnEntryWithoutDecodingIt() throws IOException {
    byte[] entry = readVector("transfer_entry");

    assertThat(EntryLayout.getKind(entry)).isEqualTo(EntryKind.TRANSFER);
    assertThat(EntryLayout.getClusterId(entry)).isZero();
    assertThat(EntryLayout.getTransferKey(entry))
        .isEqualTo(TransferKey.create(7, FormatExamples.createTransfer(1).id()));
  }

  @Test
  void fitsASignedTransferInAnOldLedgerIn195Bytes() {
    long distance = (1L << 35) - 1;
    long year2100Millis = 4_102_444_800_000L;
    Entry entry =
        new TransferEntry(
            new EntryOrigin(24, 2_000_000, year2100Millis),
            Integer.MAX_VALUE,
            new Transfer(new UUID(-1, -1), 1, 2, Long.MAX_VALUE, "EUR", new byte[35]),
            ResultCode.OK,
            new TransferLinks(distance, distance, distance, distance, 1),
            new RequestSignature(
                new RequestHeader(24, Integer.MAX_VALUE, 127, year2100Millis, 1),
                Signature.fromBytes(new byte[Signature.SIZE]),
                List.of()));

    assertThat(entry.toBytes()).hasSize(195);
  }

  @Test
  void keepsTheDocumentedNumberAndNameOfEachResultCode() throws IOException {
    String manual = Files.readString(DOCS.resolve("result-codes.md"));
    for (ResultCode code : ResultCode.values()) {
      assertThat(manual).contains("| " + code.getNumber() + " | `" + code.getName() + "` |");
    }
  }

  private static void assertCanonicalOrRejected(Example example, byte[] bytes) {
    try {
      assertThat(ByteReader.decode(bytes, example.decoder()).toBytes())
          .as(example.name())
          .isEqualTo(bytes);
    } catch (DecodeException exception) {
      assertThat(exception).message().isNotBlank();
    }
  }

  private static byte[] readVector(String name) throws IOException {
    Properties vectors = new Properties();
    try (Reader reader = Files.newBufferedReader(DOCS.resolve("format-vectors.txt"))) {
      vectors.load(reader);
    }
    return HexFormat.of().parseHex(vectors.getProperty(name, ""));
  }
}
