package io.kestrel.client.state;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.entry.Entry;
import io.kestrel.protocol.file.DurableDirectories;
import io.kestrel.protocol.file.PrivateFiles;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.transfer.TransferKey;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The IDs that resends have added to earlier payments, in a file that several processes append to.
 * A recovery can void the resend's entry, with or without the payment's. Each line has a recovery
 * count, a bank ID, the added ID, and the fields of its {@link Link}. Thread-safe.
 */
public final class AddedIdLog {
  /**
   * The payment of an added ID.
   *
   * @param firstId the ID of its first entry
   * @param firstAlternateId the alternate ID of that entry, or else its ID
   * @param isUetr whether the added ID is its UETR, of which it can have only one
   * @param isFirstIdUetr whether the first entry or the resend had {@code firstId} as its UETR
   * @param firstPosition the position of its first entry, or {@link Entry#NO_POSITION} if a
   *     recovery has voided that
   */
  public record Link(
      UUID firstId,
      UUID firstAlternateId,
      boolean isUetr,
      boolean isFirstIdUetr,
      long firstPosition) {}

  private static final String UUID_PATTERN = "([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})";
  private static final Pattern LINE =
      Pattern.compile(
          "([0-9]{1,2}) ([0-9]{1,10}) "
              + UUID_PATTERN
              + " "
              + UUID_PATTERN
              + " "
              + UUID_PATTERN
              + " (true|false) (true|false) ([0-9]{1,18})");

  private static final int MAX_APPEND_BYTES = 8000;

  private final Path file;
  private final Genesis genesis;
  private final int recoveryCount;
  private final Queue<String> pendingLines = new ConcurrentLinkedQueue<>();

  AddedIdLog(Path file, Genesis genesis) {
    this.file = file;
    this.genesis = genesis;
    this.recoveryCount = genesis.getRecoveryCount();
  }

  /** Returns the link of each key that was added before the last recovery. */
  public Map<TransferKey, Link> readEarlierLinks() throws IOException {
    Map<TransferKey, Link> linksByKey = new HashMap<>();
    if (recoveryCount > 0 && Files.exists(file)) {
      try (BufferedReader reader = Files.newBufferedReader(file, ISO_8859_1)) {
        for (String line = reader.readLine(); line != null; line = reader.readLine()) {
          Matcher fields = LINE.matcher(line);
          // An interrupted append leaves a partial line, whose outcome was not reported.
          if (fields.matches() && Integer.parseInt(fields.group(1)) < recoveryCount) {
            long position = Long.parseLong(fields.group(8));
            boolean isKept =
                position < genesis.getFirstVoidPosition(Integer.parseInt(fields.group(1)));
            linksByKey.put(
                TransferKey.create(
                    Integer.parseInt(fields.group(2)), UUID.fromString(fields.group(3))),
                new Link(
                    UUID.fromString(fields.group(4)),
                    UUID.fromString(fields.group(5)),
                    Boolean.parseBoolean(fields.group(6)),
                    Boolean.parseBoolean(fields.group(7)),
                    isKept ? position : Entry.NO_POSITION));
          }
        }
      }
    }
    return linksByKey;
  }

  /** Queues a line for {@link #flushLinks}. */
  public void addLink(int bankId, UUID addedId, Link link) {
    pendingLines.add(
        recoveryCount
            + " "
            + bankId
            + " "
            + addedId
            + " "
            + link.firstId()
            + " "
            + link.firstAlternateId()
            + " "
            + link.isUetr()
            + " "
            + link.isFirstIdUetr()
            + " "
            + link.firstPosition());
  }

  /** Returns once the queued lines are durable. Concurrent calls share a sync. */
  public synchronized void flushLinks() throws IOException {
    while (!pendingLines.isEmpty()) {
      StringBuilder text = new StringBuilder("\n");
      // One write, so that no other process appends inside a line.
      while (text.length() < MAX_APPEND_BYTES && !pendingLines.isEmpty()) {
        text.append(pendingLines.remove()).append('\n');
      }
      try (OutputStream output =
          PrivateFiles.openOutputStream(
              file,
              StandardOpenOption.CREATE,
              StandardOpenOption.APPEND,
              StandardOpenOption.DSYNC)) {
        output.write(text.toString().getBytes(ISO_8859_1));
      }
      DurableDirectories.syncDirectory(requireNonNull(file.getParent()));
    }
  }
}
