package io.kestrel.mailbox;

import com.google.protobuf.ByteString;
import io.kestrel.client.BankClient;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.Contacts;
import io.kestrel.client.RegionConnection;
import io.kestrel.client.mailbox.MailboxConnection;
import io.kestrel.client.mailbox.MailboxLogin;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.protocol.api.MessageAddress;
import io.kestrel.protocol.api.SealedMessage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Stores messages of 3 KB as one bank, open loop, and then fetches all of them as their recipient.
 * The envelopes are random bytes, so it measures the mailboxes and not the banks' encryption.
 *
 * <p>Arguments: SENDER_PROFILE RECIPIENT_PROFILE MESSAGES_PER_SECOND SECONDS
 */
public final class MailboxBenchmark {
  private static final int ENVELOPE_BYTES = 3_000;

  private MailboxBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    ClientProfile sender = ClientProfile.read(Path.of(arguments[0]));
    ClientProfile recipient = ClientProfile.read(Path.of(arguments[1]));
    int rate = Integer.parseInt(arguments[2]);
    long[] latencyNanos = new long[rate * Integer.parseInt(arguments[3])];
    byte[] envelope = new byte[ENVELOPE_BYTES];
    new Random().nextBytes(envelope);
    MessageAddress prefix =
        MessageAddress.newBuilder()
            .setSenderBankId(sender.bankId())
            .setKeyHigh(new Random().nextLong())
            .build();
    SealedMessage template =
        SealedMessage.newBuilder()
            .setRecipientBankId(recipient.bankId())
            .setEnvelope(ByteString.copyFrom(envelope))
            .build();
    try (MailboxConnection source = connect(sender);
        MailboxConnection destination = connect(recipient)) {
      source.storeMessages(List.of()).join();
      List<CompletableFuture<?>> writes = new ArrayList<>();
      long startNanos = System.nanoTime();
      for (int count = 0; count < latencyNanos.length; count++) {
        int index = count;
        long arrivalNanos = startNanos + index * 1_000_000_000L / rate;
        LockSupport.parkNanos(arrivalNanos - System.nanoTime() > 0 ? 1_000_000 : 0);
        long sendNanos = Math.min(arrivalNanos, System.nanoTime());
        writes.add(
            source
                .storeMessage(
                    template.toBuilder().setAddress(prefix.toBuilder().setKeyLow(index)).build())
                .handle(
                    (_, failure) ->
                        latencyNanos[index] =
                            failure == null ? System.nanoTime() - sendNanos : Long.MAX_VALUE));
      }
      writes.forEach(CompletableFuture::join);
      Arrays.sort(latencyNanos);
      long storedCount =
          Arrays.stream(latencyNanos).filter(nanos -> nanos != Long.MAX_VALUE).count();
      System.out.printf(
          "stored %d of %d, %.0f/s, p50 %d ms, p99 %d ms%n",
          storedCount,
          latencyNanos.length,
          storedCount * 1e9 / (System.nanoTime() - startNanos),
          latencyNanos[latencyNanos.length / 2] / 1_000_000,
          latencyNanos[latencyNanos.length / 100 * 99] / 1_000_000);
      fetchMessages(destination, prefix, latencyNanos.length);
    }
  }

  private static void fetchMessages(
      MailboxConnection mailbox, MessageAddress prefix, int totalCount) {
    long startNanos = System.nanoTime();
    int fetchedCount =
        IntStream.range(0, totalCount)
            .mapToObj(index -> prefix.toBuilder().setKeyLow(index).build())
            .gather(Gatherers.windowFixed(MailboxConnection.MAX_ADDRESS_COUNT))
            .gather(
                Gatherers.mapConcurrent(
                    4,
                    addresses ->
                        (int)
                            mailbox.fetchMessages(addresses).join().getMessagesList().stream()
                                .map(SealedMessage::getAddress)
                                .distinct()
                                .count()))
            .reduce(0, Integer::sum);
    System.out.printf(
        "fetched %d, %.0f/s%n",
        fetchedCount, fetchedCount * 1e9 / (System.nanoTime() - startNanos));
  }

  private static MailboxConnection connect(ClientProfile profile) throws IOException {
    try (RegionConnection connection = profile.openStatelessConnection(ClientSettings.DEFAULT)) {
      BankClient bank =
          connection.openBank(profile.bankId(), profile.keyId(), profile.readSigner());
      return new MailboxConnection(
          bank.getSigner().getSigning(),
          bank.getContacts(Contacts.EMPTY)
              .join()
              .value()
              .findMailbox(bank.getBankId())
              .orElseThrow(),
          mailboxKey -> MailboxLogin.create(bank.getSigner(), mailboxKey));
    }
  }
}
