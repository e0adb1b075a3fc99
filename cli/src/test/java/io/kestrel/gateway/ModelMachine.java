package io.kestrel.gateway;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.CommandResult;
import io.kestrel.client.BankClient;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.Outcome;
import io.kestrel.client.PaymentKeys;
import io.kestrel.client.RegionConnection;
import io.kestrel.command.profile.ClientProfile;
import io.kestrel.gateway.ModelPayment.Answer;
import io.kestrel.gateway.ModelPayment.Form;
import io.kestrel.protocol.entry.ResultCode;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.support.Json;
import io.kestrel.testkit.fixture.KestrelProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** One of a bank's machines, with its own state file, gateway and SDK connection. */
final class ModelMachine implements AutoCloseable {
  enum Interface {
    CLI,
    GATEWAY,
    SDK
  }

  /** A timeout only makes an answer open. */
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private static final Pattern CSV_STATUS = Pattern.compile("(?m)^[0-9]+,[^,]*,([a-z_]+),");
  private static final Pattern TRANSACTION_STATUS =
      Pattern.compile("(?s)<TxSts>(.*?)</TxInfAndSts>");

  private final Path profileFile;
  private final RegionConnection connection;
  private final BankClient bank;
  private volatile GatewayProcess gateway;

  ModelMachine(Path bankProfileFile, String name) throws IOException {
    this(bankProfileFile, name, KeyPolicy.UETR_AND_TX_ID);
  }

  ModelMachine(Path bankProfileFile, String name, KeyPolicy keyPolicy) throws IOException {
    profileFile =
        Files.writeString(
            bankProfileFile.resolveSibling(name + ".toml"),
            Files.readString(bankProfileFile).replace("client.state", name + ".state"));
    ClientProfile profile = ClientProfile.read(profileFile);
    connection = profile.openConnection(ClientSettings.DEFAULT.withTimeout(TIMEOUT));
    bank = connection.openBank(profile.bankId(), 0, profile.readSigner()).withKeyPolicy(keyPolicy);
    gateway = new GatewayProcess(profileFile);
  }

  void killAndRestartGateway() throws IOException {
    gateway.close();
    gateway = new GatewayProcess(profileFile);
  }

  Answer sendForm(Interface target, Form form, boolean isCancellation) throws IOException {
    Map<String, Object> fields = new HashMap<>();
    List<Object> arguments =
        new ArrayList<>(List.of("transfer", isCancellation ? "cancel" : "submit"));
    if (form.id() != null) {
      fields.put("transfer_id", form.id());
      arguments.add("--id=" + form.id());
    }
    if (form.transactionId() != null) {
      fields.put("tx_id", form.transactionId());
      arguments.add("--tx-id=" + form.transactionId());
    }
    if (!isCancellation) {
      long payee = form.payeeAccount();
      fields.putAll(
          Map.of(
              "payer_account",
              ModelPayment.PAYER_ACCOUNT,
              "payee_account",
              payee,
              "amount",
              form.formatAmount(),
              "currency",
              "EUR"));
      arguments.addAll(
          List.of(
              "--from=" + ModelPayment.PAYER_ACCOUNT,
              "--to=" + payee,
              "--amount=" + form.formatAmount(),
              "--currency=EUR"));
    }
    return switch (target) {
      case CLI -> parseAnswer(runCommand(arguments).output());
      case GATEWAY ->
          callGateway(isCancellation ? "cancellations" : "transfers", Json.format(fields));
      case SDK -> callSdk(form, isCancellation);
    };
  }

  private Answer callSdk(Form form, boolean isCancellation) {
    PaymentKeys keys =
        form.transactionId() == null
            ? PaymentKeys.parseId(form.id())
            : PaymentKeys.createForTransaction(
                form.id() == null ? null : form.payment().uuid, form.transactionId());
    return isCancellation
        ? convertOutcome(bank.cancelTransfer(keys).join())
        : submitKeys(keys, form);
  }

  Answer submitKeys(PaymentKeys keys, Form form) {
    return convertOutcome(bank.submit(createTransfer(keys, form)).join());
  }

  Answer submitWithSpellings(PaymentKeys keys, Form form) {
    return convertOutcome(
        bank.submitWithSpellings(createTransfer(keys, form), form.transactionId()).join());
  }

  private static Transfer createTransfer(PaymentKeys keys, Form form) {
    return new Transfer(
            keys.id(),
            ModelPayment.PAYER_ACCOUNT,
            form.payeeAccount(),
            form.amount(),
            "EUR",
            new byte[0])
        .withAlternateId(keys.alternateId())
        .withDerivedId(keys.hasDerivedId());
  }

  Answer lookUpId(Interface target, String id) throws IOException {
    return switch (target) {
      case CLI -> parseAnswer(runCommand(List.of("transfer", "get", "--id=" + id)).output());
      case GATEWAY -> callGateway("transfers/" + id, null);
      case SDK ->
          bank.findOutcomes(PaymentKeys.listKeys(id))
              .thenApply(
                  found ->
                      found.value().values().stream()
                          .map(ModelMachine::convertOutcome)
                          .findFirst()
                          .orElse(found.freshness().isStale() ? Answer.OPEN : Answer.NOT_RECORDED))
              .exceptionally(_ -> Answer.OPEN)
              .join();
    };
  }

  /** Returns an answer for each of {@code forms}, which are all transactions, or none. */
  List<Answer> submitFile(List<Form> forms) throws IOException {
    return runFile(
        writeFile(forms),
        forms.getFirst().payment().isTransaction() ? TRANSACTION_STATUS : CSV_STATUS,
        forms.size());
  }

  List<Answer> submitCsv(List<Form> forms) throws IOException {
    return runFile(writeCsv(forms), CSV_STATUS, forms.size());
  }

  private List<Answer> runFile(Path file, Pattern statusPattern, int rowCount) throws IOException {
    Path resultFile = file.resolveSibling("result");
    runCommand(List.of("transfer", "submit", "--file=" + file, "--result-file=" + resultFile));
    if (!Files.exists(resultFile)) {
      return Collections.nCopies(rowCount, Answer.OPEN);
    }
    return statusPattern
        .matcher(Files.readString(resultFile))
        .results()
        .map(status -> parseStatus(status.group(1)))
        .toList();
  }

  /** Submits a pacs.008 that states both accounts. */
  Answer submitTransaction(Form form, boolean isFile) throws IOException {
    Matcher status =
        TRANSACTION_STATUS.matcher(
            sendMessage(formatMessage(List.of(form)), isFile, /* isMatch= */ false));
    return status.find() ? parseStatus(status.group(1)) : Answer.OPEN;
  }

  /** Returns the pacs.002, or other text if the call has no result. */
  String sendMessage(String message, boolean isFile, boolean isMatch) throws IOException {
    if (!isFile) {
      return postBody("/v1/iso20022" + (isMatch ? "/match" : ""), message).text();
    }
    Path directory = createRunDirectory();
    Path file = Files.writeString(directory.resolve("message.xml"), message);
    Path resultFile = directory.resolve("result");
    runCommand(
        List.of(
            "transfer",
            "submit",
            "--file=" + file,
            "--result-file=" + resultFile,
            "--match=" + isMatch));
    return Files.exists(resultFile) ? Files.readString(resultFile) : "";
  }

  GatewayProcess.Reply postBody(String path, String body) throws IOException {
    return gateway.sendPost(path, body);
  }

  /** Runs a file as a process, and kills that as soon as a look-up finds its first row. */
  void killFileRun(List<Form> forms) throws IOException, InterruptedException {
    Path file = writeFile(forms);
    Process process =
        new ProcessBuilder(
                KestrelProcess.createCommand(
                    "transfer", "submit", "--file", file, "--profile", profileFile))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      String id = requireNonNullElse(forms.getFirst().id(), forms.getFirst().transactionId());
      // The second file is the run's partial result.
      while (process.isAlive()
          && (lookUpId(Interface.SDK, id) == Answer.NOT_RECORDED
              || file.getParent().toFile().list().length < 2)) {
        Thread.onSpinWait();
      }
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  private Path writeFile(List<Form> forms) throws IOException {
    return forms.getFirst().payment().isTransaction()
        ? Files.writeString(createRunDirectory().resolve("message.xml"), formatMessage(forms))
        : writeCsv(forms);
  }

  private Path createRunDirectory() throws IOException {
    return Files.createTempDirectory(profileFile.getParent(), "run");
  }

  private Path writeCsv(List<Form> forms) throws IOException {
    return Files.writeString(
        createRunDirectory().resolve("rows.csv"),
        forms.stream()
            .map(
                form ->
                    "%s,100,%d,%s,EUR,%s\n"
                        .formatted(
                            form.id(), form.payeeAccount(), form.formatAmount(), form.note()))
            .collect(Collectors.joining("", "id,from,to,amount,currency,note\n", "")));
  }

  private static String formatMessage(List<Form> forms) {
    return """
    <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
    <GrpHdr><MsgId>M1</MsgId><CreDtTm>2025-01-07T09:30:00Z</CreDtTm><NbOfTxs>%d</NbOfTxs>
    <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>%s</FIToFICstmrCdtTrf></Document>
    """
        .formatted(
            forms.size(),
            forms.stream().map(ModelMachine::formatTransaction).collect(Collectors.joining()));
  }

  private static String formatTransaction(Form form) {
    return """
    <CdtTrfTxInf><PmtId><EndToEndId>NOTPROVIDED</EndToEndId>%s%s</PmtId>
    <IntrBkSttlmAmt Ccy="EUR">%s</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr><Dbtr/>
    <DbtrAgt><FinInstnId/></DbtrAgt><DbtrAgtAcct><Id><Othr><Id>100</Id></Othr></Id></DbtrAgtAcct>
    <CdtrAgt><FinInstnId/></CdtrAgt><CdtrAgtAcct><Id><Othr><Id>%d</Id></Othr></Id></CdtrAgtAcct>
    <Cdtr/>%s</CdtTrfTxInf>
    """
        .formatted(
            form.transactionId() == null ? "" : "<TxId>" + form.transactionId() + "</TxId>",
            form.id() == null ? "" : "<UETR>" + PaymentKeys.findUuid(form.id()) + "</UETR>",
            form.formatAmount(),
            form.payeeAccount(),
            form.note().isEmpty() ? "" : "<RmtInf><Ustrd>" + form.note() + "</Ustrd></RmtInf>");
  }

  private CommandResult runCommand(List<Object> arguments) {
    CommandResult result =
        CommandResult.runCommand(
            Stream.concat(
                    arguments.stream(),
                    Stream.of(
                        "--json",
                        "--timeout=" + TIMEOUT.toSeconds() + "s",
                        "--profile=" + profileFile))
                .toArray());
    assertThat(result.exitCode()).as(result.errorOutput()).isLessThan(2);
    assertThat(result.errorOutput()).doesNotContain("\tat ");
    return result;
  }

  private Answer callGateway(String path, String body) throws IOException {
    try {
      GatewayProcess.Reply reply =
          body == null ? gateway.sendGet("/v1/" + path) : gateway.sendPost("/v1/" + path, body);
      assertThat(reply.status()).as(reply.text()).isNotEqualTo(400);
      return parseAnswer(reply.text());
    } catch (CompletionException | RejectedExecutionException _) {
      // The gateway was killed.
      return Answer.OPEN;
    }
  }

  private static Answer parseAnswer(String text) {
    if (text.isBlank()) {
      return Answer.OPEN;
    }
    JsonNode json = Json.parseLeniently(text);
    return switch (json.path("status").asString("")) {
      case "saved" ->
          json.path("transfer").path("result").stringValue().equals("ok")
              ? Answer.PAID
              : Answer.NEVER_PAID;
      case "conflict" -> Answer.CONFLICT;
      case "not_recorded" -> Answer.NOT_RECORDED;
      default -> Answer.OPEN;
    };
  }

  private static Answer parseStatus(String status) {
    if (status.startsWith("ACSC") || status.endsWith("settled")) {
      return Answer.PAID;
    }
    if (status.startsWith("PDNG") || status.equals("pending")) {
      return Answer.OPEN;
    }
    return status.contains(">AM05<") || status.equals("conflict")
        ? Answer.CONFLICT
        : Answer.NEVER_PAID;
  }

  private static Answer convertOutcome(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Saved saved ->
          saved.receipt().getResult() == ResultCode.OK ? Answer.PAID : Answer.NEVER_PAID;
      case Outcome.Conflict _ -> Answer.CONFLICT;
      default -> Answer.OPEN;
    };
  }

  @Override
  public void close() {
    gateway.close();
    connection.close();
  }
}
