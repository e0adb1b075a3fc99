package io.kestrel.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.BankClient;
import io.kestrel.client.Directory;
import io.kestrel.client.Signer;
import io.kestrel.client.Verified;
import io.kestrel.client.transport.FrameStream;
import io.kestrel.ledger.Ledger;
import io.kestrel.ledger.LedgerSnapshot;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.RegistryOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.directory.AgentId;
import io.kestrel.protocol.directory.DirectoryEntry;
import io.kestrel.protocol.entry.ResultCode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DirectoryTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final AgentId HEAD_OFFICE = AgentId.parse("AAAADEFF");
  private static final AgentId BRANCH = AgentId.parse("AAAADEFF500");

  private final Simulation simulation =
      new Simulation(SimulationSettings.create(1, 4, 4, 4)).start();

  @Test
  void resolvesABranchToItsHeadOfficeUnlessItIsListed() {
    assertThat(readDirectory().listEntries()).isEmpty();
    setEntry(0, List.of(HEAD_OFFICE), 0L);
    assertThat(readDirectory().findEntry(BRANCH).orElseThrow().findAccount("EUR")).hasValue(0);

    setEntry(1, List.of(BRANCH), 1L);
    setEntry(0, List.of());

    assertThat(readDirectory().findEntry(BRANCH).orElseThrow().findAccount("EUR")).hasValue(1);
    assertThat(readDirectory().findEntry(HEAD_OFFICE)).isEmpty();
    assertThat(readDirectory()).isSameAs(readDirectory());
  }

  @Test
  void rejectedEntryChangesNothing() {
    setEntry(0, List.of(HEAD_OFFICE), 0L);
    setEntry(1, List.of(BRANCH), 1L);

    assertThat(setEntry(1, List.of(AgentId.parse("AAAADEFFXXX"))))
        .isEqualTo(ResultCode.AGENT_IN_USE);
    assertThat(setEntry(1, List.of(), 0L)).isEqualTo(ResultCode.INVALID_SETTLEMENT_ACCOUNT);
    assertThat(setEntry(1, List.of(), 1L, 1L)).isEqualTo(ResultCode.INVALID_SETTLEMENT_ACCOUNT);
    assertThat(setEntry(1, List.of(), 99L)).isEqualTo(ResultCode.UNKNOWN_ACCOUNT);

    assertThat(readDirectory().listEntries())
        .flatMap(DirectoryEntry::agents)
        .containsExactly(HEAD_OFFICE, BRANCH);
  }

  @Test
  void readsSeveralPagesAndKeepsThemInASnapshot() {
    fillSeveralPages();
    Ledger restored =
        new Ledger(simulation.getGenesis(), FastSignatureScheme.INSTANCE, (_, _, _) -> {});
    restored.restore(
        ByteReader.decode(
            simulation.getNewestLedger().captureSnapshot().toBytes(), LedgerSnapshot::decode));

    assertThat(readDirectory().listEntries())
        .hasSize(6)
        .containsExactlyElementsOf(restored.listDirectoryEntries(0));

    // A later read divides the directory by the known one.
    setEntry(0, List.of());
    setEntry(3, List.of(BRANCH), 3L);
    simulation.runUntilVotersAreCurrent(TIMEOUT);
    assertThat(readDirectory().listEntries())
        .containsExactlyElementsOf(simulation.getNewestLedger().listDirectoryEntries(0));
  }

  @Test
  void concurrentReadsShareOneDownload() {
    setEntry(0, List.of(HEAD_OFFICE), 0L);
    BankClient bank = simulation.getBanks().getClient(4);

    List<CompletableFuture<Verified<Directory>>> reads =
        Stream.generate(bank::getDirectory).limit(20).toList();

    List<Directory> directories =
        reads.stream().map(read -> simulation.await("a read", read, TIMEOUT).value()).toList();
    assertThat(directories)
        .allSatisfy(directory -> assertThat(directory).isSameAs(directories.getFirst()));
    assertThat(directories.getFirst().findEntry(HEAD_OFFICE)).isPresent();
  }

  @Test
  void downloadEndsWithOneRevisionAlthoughTheDirectoryChangesBetweenItsPages() {
    fillSeveralPages();
    simulation.runUntilVotersAreCurrent(TIMEOUT);
    List<DirectoryEntry> expected =
        List.copyOf(simulation.getNewestLedger().listDirectoryEntries(0));
    Queue<Runnable> heldPageCalls = new ArrayDeque<>();
    BankClient bank = openBankThatHoldsPageCalls(heldPageCalls);

    CompletableFuture<Verified<Directory>> read = bank.getDirectory();
    for (int step = 0; step < 6 && !read.isDone(); step++) {
      simulation.runUntil("a call", () -> !heldPageCalls.isEmpty() || read.isDone(), TIMEOUT);
      setEntry(0, List.of(AgentId.parse("USABA:" + step)), 0L);
      while (!heldPageCalls.isEmpty()) {
        heldPageCalls.remove().run();
      }
    }

    assertThat(read).isCompleted();
    assertThat(read.join().value().listEntries()).containsExactlyElementsOf(expected);
  }

  private BankClient openBankThatHoldsPageCalls(Queue<Runnable> heldCalls) {
    return simulation
        .openCustomConnection(
            "reader",
            0,
            builder -> builder,
            transport ->
                (address, identityKey, listener) ->
                    new HoldingStream(transport.connect(address, identityKey, listener), heldCalls))
        .openBank(
            0, 0, Signer.create(FastSignatureScheme.INSTANCE, simulation.getKeys().getBankKey(0)));
  }

  /** Queues each call for a page of the directory, and sends all others. */
  private record HoldingStream(FrameStream stream, Queue<Runnable> heldCalls)
      implements FrameStream {
    @Override
    public PublicKey getPeerIdentityKey() {
      return stream.getPeerIdentityKey();
    }

    @Override
    public void send(ClientFrame frame) {
      if (frame.hasGetDirectory() && frame.getGetDirectory().getFirstBankId() < Integer.MAX_VALUE) {
        heldCalls.add(() -> stream.send(frame));
      } else {
        stream.send(frame);
      }
    }

    @Override
    public void close() {
      stream.close();
    }
  }

  private void fillSeveralPages() {
    for (int bankId : List.of(0, 1, 2, 3, 4, 5)) {
      setEntry(
          bankId,
          IntStream.range(0, DirectoryEntry.MAX_AGENT_COUNT)
              .mapToObj(index -> AgentId.parse("USABA:" + bankId + "-" + index))
              .toList(),
          (long) bankId);
    }
  }

  private ResultCode setEntry(int bankId, List<AgentId> agents, Long... accounts) {
    return simulation.await(
        "the command",
        simulation
            .getOperator()
            .submit(
                Scope.NETWORK,
                List.of(
                    new RegistryOperation.SetDirectoryEntry(bankId, agents, List.of(accounts)))),
        TIMEOUT);
  }

  private Directory readDirectory() {
    return simulation
        .await("the directory", simulation.getBanks().getClient(4).getDirectory(), TIMEOUT)
        .value();
  }
}
