package io.kestrel.gateway;

import static io.kestrel.gateway.IsoMessages.createMessage;
import static io.kestrel.gateway.IsoMessages.listValues;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.BankNetwork;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.directory.AgentId;
import io.kestrel.server.local.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Messages that repeat or refer to earlier payments, during an outage or beyond one call's
 * deadline.
 */
@Timeout(1200)
class FollowUpProgressTest {
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(15);

  private final UUID uetr = UUID.randomUUID();
  private BankNetwork network;
  private GatewayProcess payer;

  @BeforeEach
  void payFirstMessage(@TempDir Path directory) throws Exception {
    network = new BankNetwork(directory, Collections.nCopies(2, BankNetwork.FIRST_REGION));
    network.executeCommand(
        List.of(
            new RegistryOperation.SetDirectoryEntry(
                1, List.of(AgentId.parse("AAAADEF0")), List.of(100L)),
            new RegistryOperation.SetDirectoryEntry(
                2, List.of(AgentId.parse("FFFFAUS0")), List.of(200L))));
    payer = new GatewayProcess(network.getProfileFile(1));
    payer.waitUntilReady();
    assertThat(payer.sendPost("/v1/iso20022", createMessage("pacs008", uetr)).status())
        .isEqualTo(200);
  }

  @AfterEach
  void stopNetwork() {
    payer.close();
    network.close();
  }

  @Test
  void staleReadProvesNoAbsence() throws IOException {
    String request = createMessage("pacs028", UUID.randomUUID());
    assertThat(listValues(payer.sendPost("/v1/iso20022", request).text(), "Cd"))
        .containsExactly("NOOR");
    network.getReplicas().subList(0, 2).forEach(replica -> replica.setSuspended(true));

    for (String message :
        List.of(request, request.replaceAll("<OrgnlUETR>.*", "<OrgnlTxId>T</OrgnlTxId>"))) {
      GatewayProcess.Reply reply = payer.sendPost("/v1/iso20022", message);

      assertThat(reply.text()).doesNotContain("NOOR");
      assertThat(reply.status()).as(reply.text()).isIn(503, 504);
    }
  }

  @Test
  void paymentMessageEndsAtItsDeadlineIfTheRegionHangs() throws Exception {
    Duration timeout = Duration.ofSeconds(20);
    try (GatewayProcess gateway =
        new GatewayProcess(
            network.getProfileFile(1), List.of("--timeout=" + timeout.toSeconds() + "s"))) {
      String resend = createMessage("pacs008", uetr);
      assertThat(Polling.waitUntil(() -> postMessage(gateway, resend) == 200, PROGRESS_TIMEOUT))
          .isTrue();
      network.getReplicas().forEach(replica -> replica.setSuspended(true));
      long startNanos = System.nanoTime();

      int status = postMessage(gateway, resend);

      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isLessThan(timeout.multipliedBy(2).minusSeconds(2));
      assertThat(status).isIn(503, 504);
    }
  }

  /** The deadline is too short to look the recorded returns up one after another. */
  @Test
  void repeatsOfALongReturnMessageFinishIt() throws Exception {
    int returnCount = 300;
    String order = createMessage("pacs004", uetr).replace("6.00", "0.01");
    String transaction = order.substring(order.indexOf("<TxInf>"), order.indexOf("</PmtRtr>"));
    String message =
        order
            .replace("<NbOfTxs>1", "<NbOfTxs>" + returnCount)
            .replace(
                transaction,
                IntStream.range(0, returnCount)
                    .mapToObj(index -> transaction.replace("RETURN-1", "R-" + index))
                    .collect(Collectors.joining()));

    try (GatewayProcess payee =
        new GatewayProcess(network.getProfileFile(2), List.of("--timeout=5s"))) {
      payee.waitUntilReady();

      assertThat(Polling.waitUntil(() -> postMessage(payee, message) == 200, PROGRESS_TIMEOUT))
          .isTrue();
    }
    assertThat(network.runAsBank(2, "account", "balance", 200, "--json").output())
        .contains("\"balance\":\"7.00\"");
  }

  private static int postMessage(GatewayProcess gateway, String message) {
    try {
      return gateway.sendPost("/v1/iso20022", message).status();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
