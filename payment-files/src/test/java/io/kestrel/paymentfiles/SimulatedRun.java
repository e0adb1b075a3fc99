package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.client.PaymentKeys;
import io.kestrel.command.OutputOptions;
import io.kestrel.support.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The exit code and the result file of one run against a {@link SimulatedLedger}. */
record SimulatedRun(int exitCode, Path resultFile, List<Row> rows) {
  /** {@code status} is that of CSV for both formats. */
  record Row(String status, UUID transferId) {}

  private static final Pattern STATUS_ID = Pattern.compile("<StsId>(.{16})(.{16})");

  @Command
  private static final class Options {
    @Mixin FileOptions file;
    @Mixin OutputOptions output;
  }

  static SimulatedRun submitFile(
      SimulatedLedger.Client client, Path file, String text, String... arguments) {
    return submitFile(client, file, text.getBytes(UTF_8), arguments);
  }

  static SimulatedRun submitFile(
      SimulatedLedger.Client client, Path file, byte[] content, String... arguments) {
    Options options = new Options();
    StringWriter output = new StringWriter();
    new CommandLine(options)
        .setOut(new PrintWriter(output))
        .setErr(new PrintWriter(Writer.nullWriter()))
        .parseArgs(
            Stream.concat(Stream.of("--json", "--file=" + file), Stream.of(arguments))
                .toArray(String[]::new));
    try {
      if (!Files.exists(file) || !Arrays.equals(Files.readAllBytes(file), content)) {
        Files.write(file, content);
      }
      try (PaymentFile paymentFile = PaymentFile.read(options.file)) {
        boolean isPaid =
            paymentFile.submit(
                client,
                (_, position, _) -> client.openPayments(file.getParent(), position, options.file),
                null,
                options.output);
        Path resultFile =
            Path.of(Json.parseLeniently(output.toString()).path("result_file").stringValue());
        return new SimulatedRun(
            isPaid ? 0 : 1, resultFile, parseRows(Files.readString(resultFile)));
      }
    } catch (IOException | InterruptedException exception) {
      throw new AssertionError(exception);
    }
  }

  private static List<Row> parseRows(String text) throws IOException {
    if (text.startsWith("<")) {
      return Stream.of(text.split("<TxInfAndSts>"))
          .skip(1)
          .map(SimulatedRun::parseTransaction)
          .toList();
    }
    CSVFormat format =
        CSVFormat.RFC4180.builder().setDelimiter(text.charAt("line".length())).setHeader().get();
    try (CSVParser parser = CSVParser.parse(text, format)) {
      return parser.stream()
          .map(row -> new Row(row.get("status"), PaymentKeys.findUuid(row.get("transfer_id"))))
          .toList();
    }
  }

  private static Row parseTransaction(String text) {
    String status = "pending";
    if (text.contains(">ACSC<")) {
      status = text.contains(">already_settled<") ? "already_settled" : "settled";
    } else if (text.contains(">RJCT<")) {
      status =
          text.contains(">AM05<") ? "conflict" : text.contains(">DS02<") ? "cancelled" : "failed";
    }
    MatchResult id = STATUS_ID.matcher(text).results().findFirst().orElseThrow();
    return new Row(
        status,
        new UUID(
            HexFormat.fromHexDigitsToLong(id.group(1)),
            HexFormat.fromHexDigitsToLong(id.group(2))));
  }

  /** {@code transactionId} or {@code uetr} may be null. */
  static String formatTransaction(
      String transactionId, UUID uetr, long payeeAccount, int amount, String note) {
    return """
    <CdtTrfTxInf><PmtId><EndToEndId>NOTPROVIDED</EndToEndId>%s%s</PmtId>
    <IntrBkSttlmAmt Ccy="EUR">%d</IntrBkSttlmAmt>
    <ChrgBr>SLEV</ChrgBr><Dbtr/><DbtrAgt><FinInstnId/></DbtrAgt>
    <DbtrAgtAcct><Id><Othr><Id>1</Id></Othr></Id></DbtrAgtAcct>
    <CdtrAgt><FinInstnId/></CdtrAgt>
    <CdtrAgtAcct><Id><Othr><Id>%d</Id></Othr></Id></CdtrAgtAcct>
    <Cdtr/><RmtInf><Ustrd> %s</Ustrd></RmtInf></CdtTrfTxInf>
    """
        .formatted(
            transactionId == null ? "" : "<TxId>" + transactionId + "</TxId>",
            uetr == null ? "" : "<UETR>" + uetr + "</UETR>",
            amount,
            payeeAccount,
            note);
  }

  static String formatMessage(List<String> transactions) {
    return """
    <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
    <GrpHdr><MsgId>M1</MsgId><CreDtTm>2025-01-07T09:30:00Z</CreDtTm><NbOfTxs>%d</NbOfTxs>
    <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
    %s</FIToFICstmrCdtTrf></Document>
    """
        .formatted(transactions.size(), String.join("", transactions));
  }

  /** Returns the exit code, and then the statuses. */
  String formatStatuses() {
    return exitCode + rows.stream().map(row -> " " + row.status).collect(Collectors.joining());
  }
}
