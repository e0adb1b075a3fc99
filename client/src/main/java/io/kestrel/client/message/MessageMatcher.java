package io.kestrel.client.message;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.BankClient;
import io.kestrel.client.Contacts;
import io.kestrel.client.mailbox.MailboxConnection;
import io.kestrel.protocol.api.MessageAddress;
import io.kestrel.protocol.api.SealedMessage;
import io.kestrel.protocol.api.SealedMessages;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds, opens and checks the messages of inbox items. One thread uses it at a time. */
final class MessageMatcher {
  private static final System.Logger LOGGER = System.getLogger(MessageMatcher.class.getName());
  private static final int MAX_MATCH_COUNT = 65_536;
  private static final int MAX_OPEN_FETCH_COUNT = 8;

  private final BankClient bank;
  private final Messenger messenger;
  private final DecryptionKeys keys;
  private final Predicate<InboxItem> contentCheck;

  /** Keeps a mailbox from exchanging a delivered message for that of a resend. */
  private final Map<MessageAddress, Hash> firstMatches = new LinkedHashMap<>();

  MessageMatcher(
      BankClient bank,
      Messenger messenger,
      DecryptionKeys keys,
      Predicate<InboxItem> contentCheck) {
    this.bank = bank;
    this.messenger = messenger;
    this.keys = keys;
    this.contentCheck = contentCheck;
  }

  /** Returns the mailbox's messages for {@code items}, or throws CompletionException. */
  Map<MessageAddress, List<SealedMessage>> fetchMessages(Contacts contacts, List<InboxItem> items) {
    Map<MessageAddress, List<SealedMessage>> messages = new HashMap<>();
    if (contacts.findMailbox(bank.getBankId()).isEmpty()) {
      return messages;
    }
    List<MessageAddress> addresses =
        items.stream()
            .filter(item -> item.content() == null)
            .flatMap(item -> Stream.ofNullable(item.findAddress(bank.getBankId())))
            .distinct()
            .toList();
    Queue<CompletableFuture<SealedMessages>> fetches = new ArrayDeque<>();
    int start = 0;
    while (start < addresses.size() || !fetches.isEmpty()) {
      if (start < addresses.size() && fetches.size() < MAX_OPEN_FETCH_COUNT) {
        int end = Math.min(addresses.size(), start + MailboxConnection.MAX_ADDRESS_COUNT);
        fetches.add(
            messenger.getHomeConnection(contacts).fetchMessages(addresses.subList(start, end)));
        start = end;
      } else {
        for (SealedMessage message : fetches.remove().join().getMessagesList()) {
          List<SealedMessage> candidates =
              messages.computeIfAbsent(message.getAddress(), address -> new ArrayList<>());
          // A correct mailbox has at most two.
          if (candidates.size() < 2) {
            candidates.add(message);
          }
        }
      }
    }
    return messages;
  }

  /** Returns {@code items} with their states, whether or not their timeouts have passed. */
  List<InboxItem> matchMessages(
      Contacts contacts, List<InboxItem> items, Map<MessageAddress, List<SealedMessage>> messages) {
    List<InboxItem> results =
        messenger.mapInParallel(
            items, item -> item.content() != null ? item : matchMessage(contacts, item, messages));
    for (InboxItem item : results) {
      byte[] content = item.content();
      if (content != null) {
        firstMatches.computeIfAbsent(
            requireNonNull(item.findAddress(bank.getBankId())), address -> hashContent(content));
      }
    }
    Iterator<MessageAddress> oldest = firstMatches.keySet().iterator();
    while (firstMatches.size() > MAX_MATCH_COUNT) {
      oldest.next();
      oldest.remove();
    }
    return results;
  }

  private InboxItem matchMessage(
      Contacts contacts, InboxItem item, Map<MessageAddress, List<SealedMessage>> messages) {
    MessageAddress address = item.findAddress(bank.getBankId());
    List<SealedMessage> candidates =
        address == null ? List.of() : messages.getOrDefault(address, List.of());
    if (candidates.isEmpty()) {
      boolean isExpected =
          address != null
              && !item.isMessageOptional()
              && contacts.findEncryptionKey(bank.getBankId()).isPresent();
      return item.withState(
          isExpected ? InboxItem.MessageState.MISSING : InboxItem.MessageState.NONE);
    }
    Hash firstMatch = firstMatches.get(address);
    List<Envelopes.OpenedMessage> opened =
        candidates.stream()
            .flatMap(
                message ->
                    Stream.ofNullable(
                        Envelopes.openMessage(bank.getSigner(), keys, contacts, message)))
            .filter(
                message -> firstMatch == null || firstMatch.equals(hashContent(message.content())))
            .sorted(Comparator.comparingLong(Envelopes.OpenedMessage::sentMillis))
            .toList();
    return opened.stream()
        .map(item::withMessage)
        .filter(this::passesContentCheck)
        .findFirst()
        .orElseGet(
            () ->
                item.withState(
                    opened.isEmpty()
                        ? InboxItem.MessageState.UNREADABLE
                        : InboxItem.MessageState.UNMATCHED));
  }

  /** Another bank chooses the content, so an exception marks its item and stops no other. */
  private boolean passesContentCheck(InboxItem item) {
    try {
      return contentCheck.test(item);
    } catch (RuntimeException exception) {
      LOGGER.log(
          System.Logger.Level.WARNING,
          "the check of the message at position=%d threw %s"
              .formatted(item.getPosition(), exception.getClass().getName()));
      return false;
    }
  }

  private static Hash hashContent(byte[] content) {
    return Hash.compute(Domain.BANK_MESSAGE, content);
  }
}
