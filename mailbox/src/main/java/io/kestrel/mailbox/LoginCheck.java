package io.kestrel.mailbox;

import static java.util.Objects.requireNonNullElse;

import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.kestrel.client.Contacts;
import io.kestrel.client.internal.session.Failures;
import io.kestrel.client.mailbox.ContactCache;
import io.kestrel.client.mailbox.MailboxLogin;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.directory.BankContact;
import io.kestrel.protocol.directory.MailboxEntry;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;

/** Authenticates each call by the ledger's keys, before its request is read. */
final class LoginCheck implements ServerInterceptor {
  static final Context.Key<MailboxLogin> LOGIN = Context.key("login");

  private static final int MAX_VERIFIED_COUNT = 65_536;

  private final SigningContext signing;
  private final PublicKey identityKey;
  private final ContactCache contacts;
  private final Map<MailboxLogin, PublicKey> verifiedKeysByLogin = new ConcurrentHashMap<>();

  LoginCheck(SigningContext signing, PublicKey identityKey, ContactCache contacts) {
    this.signing = signing;
    this.identityKey = identityKey;
    this.contacts = contacts;
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    Status failure;
    try {
      MailboxLogin login =
          ByteReader.decode(
              requireNonNullElse(headers.get(MailboxLogin.HEADER), new byte[0]),
              MailboxLogin::decode);
      verifyLogin(login);
      return Contexts.interceptCall(Context.current().withValue(LOGIN, login), call, headers, next);
    } catch (DecodeException | VerificationException exception) {
      failure = Status.UNAUTHENTICATED.withDescription("invalid login: " + exception.getMessage());
    } catch (CompletionException exception) {
      failure =
          Status.UNAVAILABLE.withDescription(
              "the mailbox cannot read the ledger: " + Failures.describeCause(exception));
    }
    call.close(failure, new Metadata());
    return new ServerCall.Listener<>() {};
  }

  private void verifyLogin(MailboxLogin login) {
    long ageMillis = System.currentTimeMillis() - login.issuedMillis();
    if (Math.abs(ageMillis) > MailboxLogin.MAX_AGE.toMillis()) {
      throw new VerificationException(
          "ageMillis=%d, expected at most %d either way; check both clocks"
              .formatted(ageMillis, MailboxLogin.MAX_AGE.toMillis()));
    }
    // The caller may have been listed since the last refresh.
    PublicKey key =
        findKey(contacts.getContacts().join(), login)
            .or(() -> findKey(contacts.refreshContacts().join(), login))
            .orElseThrow(
                () ->
                    new VerificationException(
                        "callerId=%d has no unrevoked keyId=%d"
                            .formatted(login.callerId(), login.keyId())));
    if (key.equals(verifiedKeysByLogin.get(login))) {
      return;
    }
    if (!signing.verify(
        key, Domain.MAILBOX_LOGIN, login.createSignedMessage(identityKey), login.signature())) {
      throw new VerificationException(
          "the signature is not by callerId=%d for this mailbox".formatted(login.callerId()));
    }
    if (verifiedKeysByLogin.size() >= MAX_VERIFIED_COUNT) {
      verifiedKeysByLogin.clear();
    }
    verifiedKeysByLogin.put(login, key);
  }

  private static Optional<PublicKey> findKey(Contacts listing, MailboxLogin login) {
    return login.isMailbox()
        ? listing.listMailboxes().stream()
            .filter(mailbox -> mailbox.clusterId() == login.callerId())
            .map(MailboxEntry::identityKey)
            .findAny()
        : listing
            .findSigningKey(login.callerId(), login.keyId())
            .filter(key -> !key.revoked())
            .map(BankContact.SigningKey::publicKey);
  }
}
