package io.kestrel.mailbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.kestrel.protocol.api.MessageAddress;
import io.kestrel.protocol.api.SealedMessage;
import io.kestrel.testkit.network.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs every test on the embedded database and on PostgreSQL. */
@ParameterizedClass
@ValueSource(booleans = {true, false})
class MessageStoreTest {
  private static final AtomicInteger NEXT_BANK_ID = new AtomicInteger(10);
  private static PostgresServer postgres;

  private final boolean isEmbedded;
  private final int bankId = NEXT_BANK_ID.incrementAndGet();
  @TempDir private Path directory;
  private MessageStore store;

  MessageStoreTest(boolean isEmbedded) {
    this.isEmbedded = isEmbedded;
  }

  @BeforeEach
  void openStore() throws IOException, SQLException {
    if (!isEmbedded && postgres == null) {
      Assumptions.assumeTrue(PostgresServer.isInstalled(), "PostgreSQL is not installed");
      postgres = new PostgresServer();
    }
    store =
        isEmbedded
            ? MessageStore.openEmbedded(directory)
            : MessageStore.openPostgres(postgres.getUrl());
  }

  @AfterEach
  void closeStore() {
    if (store != null) {
      store.close();
    }
  }

  @AfterAll
  static void stopPostgres() throws IOException {
    if (postgres != null) {
      postgres.close();
    }
  }

  @Test
  void keepsTheFirstAndTheLatestMessageOfAnAddressAcrossARestart()
      throws IOException, SQLException {
    store.insertRows(
        List.of(
            createRow(1, "first", false),
            createRow(1, "second", false),
            createRow(2, "other", false)));
    store.insertRows(List.of(createRow(1, "third", false)));
    store.close();
    openStore();

    assertThat(listTexts(store.fetchRows(bankId, List.of(createAddress(1), createAddress(3)))))
        .containsExactlyInAnyOrder("first", "third");
    assertThat(store.fetchRows(bankId + 1000, List.of(createAddress(1)))).isEmpty();
  }

  @Test
  void deletesAForwardedRowButNotItsReplacement() throws SQLException {
    List<MessageStore.Row> forwarded =
        List.of(createRow(1, "first", false), createRow(1, "second", false));
    store.insertRows(forwarded);
    store.insertRows(List.of(createRow(1, "third", false)));

    store.deleteRows(forwarded);

    assertThat(listTexts(store.listRows(List.of(bankId), Long.MAX_VALUE, 10)))
        .containsExactly("third");
  }

  @Test
  void listsANoticeUntilItIsAcknowledged() throws SQLException {
    store.insertRows(
        List.of(
            createRow(1, "recall", true),
            createRow(2, "payment", false),
            createRow(3, "request", true)));
    assertThat(listTexts(store.listNotices(bankId, 0, 10)))
        .containsExactlyInAnyOrder("recall", "request");
    assertThat(store.listNotices(bankId, 1, 10)).hasSize(1);

    store.acknowledgeNotices(bankId, List.of(createAddress(1)));

    assertThat(listTexts(store.listNotices(bankId, 0, 10))).containsExactly("request");
    assertThat(listTexts(store.fetchRows(bankId, List.of(createAddress(1)))))
        .containsExactly("recall");
  }

  @Test
  void deletesOnlyExpiredMessages() throws SQLException {
    long startMillis = System.currentTimeMillis();
    store.insertRows(
        IntStream.range(0, 5).mapToObj(key -> createRow(key, "x".repeat(65_000), false)).toList());

    assertThat(store.deleteExpiredRows(List.of(bankId), startMillis, 3)).isZero();
    assertThat(store.deleteExpiredRows(List.of(bankId), Long.MAX_VALUE, 3)).isEqualTo(3);
    assertThat(store.listRows(List.of(bankId), Long.MAX_VALUE, 10)).hasSize(2);
  }

  @Test
  void instancesShareEachSendersQuota() throws SQLException {
    SenderQuota first = new SenderQuota(1000);
    SenderQuota second = new SenderQuota(1000);
    first.chargeBytes(bankId, 600);
    first.saveUsage(store);
    first.saveUsage(store);
    second.saveUsage(store);

    second.chargeBytes(bankId, 400);
    second.chargeBytes(bankId + 1000, 1000);
    assertThatThrownBy(() -> second.chargeBytes(bankId, 1))
        .hasMessageContaining("has stored 1000 bytes today");
  }

  private static MessageAddress createAddress(int key) {
    return MessageAddress.newBuilder().setSenderBankId(1).setKeyLow(key).build();
  }

  private MessageStore.Row createRow(int key, String text, boolean isNotice) {
    return MessageStore.Row.create(
        SealedMessage.newBuilder()
            .setAddress(createAddress(key))
            .setRecipientBankId(bankId)
            .setIsNotice(isNotice)
            .setEnvelope(ByteString.copyFromUtf8(text))
            .build());
  }

  private static List<String> listTexts(List<MessageStore.Row> rows) {
    return rows.stream().map(row -> row.message().getEnvelope().toStringUtf8()).toList();
  }
}
