package io.kestrel.auditor;

import io.kestrel.client.AuditorClient;
import io.kestrel.client.EntryReceipt;
import io.kestrel.command.Staleness;
import io.kestrel.command.profile.ConnectionOptions;
import io.kestrel.command.profile.ProfileConnection;
import io.kestrel.core.store.PositionRange;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.support.GenesisFile;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A live network, up to the checkpoint that is current when the audit starts. */
final class NetworkSource implements LedgerSource {
  private final ProfileConnection connection;
  private final Genesis genesis;
  private final TreeHead head;

  private NetworkSource(ProfileConnection connection) {
    if (!(connection.getReader() instanceof AuditorClient auditor)) {
      throw new InputException("the profile has a bank_id, expected an auditor's profile");
    }
    this.connection = connection;
    this.genesis = GenesisFile.read(connection.getProfile().genesisFile());
    this.head = Staleness.requireCurrent(connection.await(auditor.getLedgerHead())).getTreeHead();
  }

  static NetworkSource open(ConnectionOptions options) throws IOException {
    ProfileConnection connection = options.openConnection();
    try {
      return new NetworkSource(connection);
    } catch (RuntimeException exception) {
      connection.close();
      throw exception;
    }
  }

  @Override
  public Genesis getGenesis() {
    return genesis;
  }

  @Override
  public List<TreeHead> listCheckpoints() {
    return List.of(head);
  }

  @Override
  public long estimateSize() {
    return head.size();
  }

  @Override
  public void readEntries(PositionRange range, Consumer<byte[]> visitor) {
    long end = Math.min(range.end(), head.size());
    PageReader<byte[]> reader = new PageReader<>(range.start(), end, this::requestPage);
    for (long position = range.start(); position < end; ) {
      List<byte[]> page = connection.await(reader.readNextPage());
      page.forEach(visitor);
      position += page.size();
    }
  }

  @Override
  public void close() {
    connection.close();
  }

  private CompletableFuture<List<byte[]>> requestPage(long position, int maxCount) {
    return connection
        .getReader()
        .getEntries(position, maxCount)
        .thenApply(page -> page.value().stream().map(EntryReceipt::getEntryBytes).toList());
  }
}
