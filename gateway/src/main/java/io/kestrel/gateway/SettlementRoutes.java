package io.kestrel.gateway;

import static io.kestrel.gateway.HttpError.awaitAnswer;
import static java.net.HttpURLConnection.HTTP_OK;

import io.kestrel.client.BankClient;
import io.kestrel.client.ConflictingSignaturesException;
import io.kestrel.client.GroupProposal;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Outcome;
import io.kestrel.client.TransferReceipt;
import io.kestrel.command.Amounts;
import io.kestrel.command.FieldParser;
import io.kestrel.command.GroupLegs;
import io.kestrel.command.JsonFields;
import io.kestrel.command.view.GroupStatusView;
import io.kestrel.command.view.ReservationView;
import io.kestrel.command.view.ReturnsView;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Transfer;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The calls for reservations, groups and returns. Thread-safe. */
record SettlementRoutes(
    BankClient bank,
    BodyReader bodyReader,
    SubmissionRoutes submissions,
    ReadRoutes reads,
    ResponseWriter responseWriter) {
  /** The largest group retains about the memory of this many open transfers. */
  private static final int GROUP_TRANSFER_COUNT = 128;

  private static final Duration KEY_CHECK_TIMEOUT = Duration.ofSeconds(3);

  /** The body of a commit, a rejection or a return, whose currency only the ledger knows. */
  private record Reply(UUID id, @Nullable String amount, byte[] reference) {
    long parseAmount(Transfer original) {
      return amount == null ? original.amount() : Amounts.parse(amount, original.currency());
    }
  }

  List<Route> listRoutes() {
    return List.of(
        createPostRoute("/v1/reservations", this::createReservation),
        createPostRoute(
            "/v1/reservations/{position}/commit", this::commitReservation, HttpCall.RECOVERY_COUNT),
        createPostRoute(
            "/v1/reservations/{position}/reject", this::rejectReservation, HttpCall.RECOVERY_COUNT),
        reads.createRoute("/v1/reservations/{position}", this::readReservation),
        createPostRoute(
            "/v1/entries/{position}/return", this::returnTransfer, HttpCall.RECOVERY_COUNT),
        reads.createRoute("/v1/entries/{position}/returns", this::readReturns),
        createGroupRoute("/v1/groups/create", this::parseGroup, this::createFileResponse),
        createGroupRoute("/v1/groups/sign", GroupProposal::fromBytes, this::signGroup),
        createGroupRoute(
            "/v1/groups/submit",
            body -> parseCopies(body, conflict -> awaitAnswer(conflict.isRecorded(bank))),
            this::submitGroup),
        createGroupRoute(
            "/v1/groups/status", body -> parseCopies(body, _ -> true), this::readGroup));
  }

  private Route createPostRoute(String template, Route.Handler handler, String... queryNames) {

    return Route.create(
        "POST",
        template,
        call -> {
          try (var _ = submissions.reserveTransfers(1)) {
            return handler.handleCall(call);
          } catch (IllegalArgumentException exception) {
            throw HttpError.createMalformed(String.valueOf(exception.getMessage()));
          }
        },
        queryNames);
  }

  /**
   * A group counts as open only once its body has arrived, so slow callers cannot use up the limit.
   */
  private Route createGroupRoute(
      String template,
      Function<byte[], GroupProposal> parser,
      Function<GroupProposal, Response> handler) {
    return createPostRoute(
        template,
        call -> {
          GroupProposal proposal = bodyReader.parseBody(call, parser);
          responseWriter.requireCapacity();
          try (var _ = submissions.reserveTransfers(GROUP_TRANSFER_COUNT - 1)) {
            return handler.apply(proposal);
          }
        });
  }

  private Response createReservation(HttpCall call) throws IOException, InterruptedException {
    TransferParser.Payment payment = bodyReader.parseBody(call, SettlementRoutes::parseReservation);
    Transfer reservation = payment.transfer();
    return submissions.awaitOutcome(
        reservation.id(), submissions.submitPayment(payment), ResultCode.RESERVED);
  }

  private static TransferParser.Payment parseReservation(byte[] body) {
    if (!(JsonFields.parseJson(body) instanceof ObjectNode object)) {
      throw new IllegalArgumentException("the body is not a JSON object");
    }
    Action action = new Action.Reservation(getDeadline(object).toEpochMilli());
    TransferParser.Payment payment =
        TransferParser.parseObject(object.without(List.of("expires_at", "expires_in_ms")), "");
    return new TransferParser.Payment(payment.identifier(), payment.transfer().withAction(action));
  }

  private Response commitReservation(HttpCall call) throws IOException, InterruptedException {
    Reply reply = readReply(call, List.of("transfer_id", "amount"));
    return submitAfterReads(
        reply.id(),
        ResultCode.OK,
        client -> {
          TransferReceipt reservation = readReservationEntry(client, call);
          return client.commitReservation(
              reply.id(), reservation, reply.parseAmount(reservation.getTransfer()));
        });
  }

  private Response rejectReservation(HttpCall call) throws IOException, InterruptedException {
    UUID id = readReply(call, List.of("transfer_id")).id();
    return submitAfterReads(
        id,
        ResultCode.REJECTED,
        client -> client.rejectReservation(id, readReservationEntry(client, call)));
  }

  private static TransferReceipt readReservationEntry(BankClient client, HttpCall call) {
    return awaitAnswer(client.getReservation(call.getNumber("position"), call.getRecoveryCount()));
  }

  private Response submitAfterReads(
      UUID id, ResultCode expectedResult, Function<BankClient, CompletableFuture<Outcome>> steps) {
    return submissions.awaitOutcome(id, bank.submitAfterReads(List.of(id), steps), expectedResult);
  }

  private Response readReservation(HttpCall call) {
    return Response.createJson(
        HTTP_OK,
        ReservationView.create(awaitAnswer(bank.getReservationStatus(call.getNumber("position")))));
  }

  private Response returnTransfer(HttpCall call) throws IOException, InterruptedException {
    Reply reply = readReply(call, List.of("transfer_id", "amount", "reference"));
    long position = call.getNumber("position");
    int recoveryCount = call.getRecoveryCount();
    return submitAfterReads(
        reply.id(),
        ResultCode.OK,
        client -> {
          Transfer original =
              awaitAnswer(client.getSettledTransfer(position, recoveryCount)).getTransfer();
          return client.returnTransfer(
              reply.id(), position, reply.parseAmount(original), reply.reference(), recoveryCount);
        });
  }

  private Response readReturns(HttpCall call) {
    return Response.createJson(
        HTTP_OK, ReturnsView.create(awaitAnswer(bank.getReturnStatus(call.getNumber("position")))));
  }

  private Reply readReply(HttpCall call, List<String> keys)
      throws IOException, InterruptedException {
    return bodyReader.parseBody(
        call,
        body -> {
          JsonNode object = JsonFields.parseJson(body);
          JsonFields.requireKeysAmong(object, keys);
          return new Reply(
              JsonFields.getId(object, "transfer_id"),
              object.has("amount") ? JsonFields.getAmountText(object) : null,
              JsonFields.getReference(object));
        });
  }

  private Response createFileResponse(GroupProposal proposal) {
    return responseWriter.admitReadResponse(ReadRoutes.createFileResponse(proposal.toBytes()));
  }

  /** Returns one copy despite signatures under two keys if {@code isHarmless} holds for those. */
  private static GroupProposal parseCopies(
      byte[] body, Predicate<ConflictingSignaturesException> isHarmless) {
    try {
      return GroupProposal.fromBytes(body);
    } catch (ConflictingSignaturesException conflict) {
      if (!isHarmless.test(conflict)) {
        throw conflict;
      }
      return conflict.getProposal();
    }
  }

  private GroupProposal parseGroup(byte[] body) {
    JsonNode object = JsonFields.parseJson(body);
    JsonFields.requireKeysAmong(object, List.of("group_id", "expires_at", "expires_in_ms", "legs"));
    return bank.proposeGroup(
        JsonFields.getId(object, "group_id"),
        GroupLegs.parseLegs(object.path("legs")),
        getDeadline(object));
  }

  /** A signature needs no ledger, so only the voters' report of a revocation prevents it. */
  private Response signGroup(GroupProposal proposal) {
    try {
      bank.withTimeout(KEY_CHECK_TIMEOUT).checkWritable().join();
    } catch (CompletionException exception) {
      if (exception.getCause() instanceof KestrelException cause
          && cause.getCode() == ErrorCode.KEY_REVOKED) {
        throw HttpError.convertFailure(exception);
      }
    }
    return createFileResponse(awaitAnswer(bank.signGroup(proposal)));
  }

  private Response submitGroup(GroupProposal proposal) {
    return submissions.awaitOutcome(
        proposal.id(), bank.submitGroup(proposal), ResultCode.GROUP_SETTLED);
  }

  private Response readGroup(GroupProposal proposal) {
    proposal.verifySignatures(new SigningContext(Ed25519.INSTANCE, proposal.networkId()));
    return responseWriter.admitReadResponse(
        Response.createJson(
            HTTP_OK, GroupStatusView.create(proposal, awaitAnswer(bank.getGroupStatus(proposal)))));
  }

  private static Instant getDeadline(JsonNode object) {
    if (object.has("expires_at") == object.has("expires_in_ms")) {
      throw new IllegalArgumentException("expected exactly one of expires_at and expires_in_ms");
    }
    if (object.has("expires_at")) {
      return FieldParser.parseTime(
          "expires_at", JsonFields.getString(object, "expires_at", "a string"));
    }
    JsonNode duration = object.path("expires_in_ms");
    JsonFields.requireValue(
        duration.isIntegralNumber()
            && duration.canConvertToLong()
            && duration.longValue() > 0
            && duration.longValue() <= Action.Reservation.MAX_DURATION_MILLIS,
        object,
        "expires_in_ms",
        "an integer from 1 to " + Action.Reservation.MAX_DURATION_MILLIS);
    return Instant.now().plusMillis(duration.longValue());
  }
}
