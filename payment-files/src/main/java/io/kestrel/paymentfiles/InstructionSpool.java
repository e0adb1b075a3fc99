package io.kestrel.paymentfiles;

import io.kestrel.command.Amounts;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.support.InputException;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds a file's instructions in a temporary file between validation and submission. What is sent
 * is thus what was validated, even if the user's file changes meanwhile.
 */
public final class InstructionSpool implements Closeable {
  /** The error of a row that is valid only as the resend of a payment under one of {@code keys}. */
  record DeferredError(int line, List<UUID> keys, String message) {
    String formatText() {
      return formatError(line, message);
    }
  }

  static final int MAX_INSTRUCTION_COUNT = 10_000_000;
  static final int MAX_PAGE_ROW_COUNT = 1024;
  static final int MAX_PAGE_CHARACTER_COUNT = 1 << 22;
  private static final int MAX_ERROR_COUNT = 20;
  private static final int MAX_DEFERRED_ERROR_COUNT = 65_536;
  private static final int BUFFER_BYTES = 1 << 16;

  /** Null if the instructions are in {@link #memory}. */
  private final @Nullable FileChannel channel;

  private final ByteArrayOutputStream memory = new ByteArrayOutputStream();
  private final DataOutputStream output;
  private final DocumentSpool documents;
  private DataInputStream input = new DataInputStream(InputStream.nullInputStream());
  private final ByteWriter encoder = new ByteWriter();
  private final TransferIdMap linesById = new TransferIdMap();
  private final List<String> errors = new ArrayList<>();

  private final SortedMap<String, BigDecimal> totals = new TreeMap<>();
  private final List<DeferredError> deferredErrors = new ArrayList<>();
  private @Nullable String repeatedTxIdError;
  private @Nullable String missingUetrError;
  private int instructionCount;
  private int readCount;
  private boolean hasTxId;
  private long idSetHash;

  InstructionSpool() throws IOException {
    this(openTemporaryFile());
  }

  static FileChannel openTemporaryFile() throws IOException {
    return FileChannel.open(
        Files.createTempFile("kestrel-", ".spool"),
        StandardOpenOption.READ,
        StandardOpenOption.WRITE,
        StandardOpenOption.DELETE_ON_CLOSE);
  }

  private InstructionSpool(@Nullable FileChannel channel) {
    this.channel = channel;
    documents = new DocumentSpool(/* isInMemory= */ channel == null);
    output =
        new DataOutputStream(
            channel == null
                ? memory
                : new BufferedOutputStream(Channels.newOutputStream(channel), BUFFER_BYTES));
  }

  /** Returns a spool without a file, for an input of bounded size. */
  static InstructionSpool createInMemory() {
    return new InstructionSpool(null);
  }

  /**
   * Adds the instruction that {@code parser} returns, or notes its IllegalArgumentException as an
   * error.
   */
  void addInstruction(int line, Supplier<Instruction> parser) throws IOException {
    addRecord(line, () -> encodeInstruction(parser.get()));
  }

  /** Does the same for a spool of {@link FollowUp}s. */
  void addFollowUp(int line, Supplier<FollowUp> parser) throws IOException {
    addRecord(
        line,
        () -> {
          FollowUp followUp = parser.get();
          encoder.reset().write(followUp);
          if (followUp.returnedAmount() != null) {
            addAmount(followUp.returnedAmount().minorUnits(), followUp.returnedAmount().currency());
          }
        });
  }

  private void addRecord(int line, Runnable recordEncoder) throws IOException {
    if (instructionCount == MAX_INSTRUCTION_COUNT) {
      throw createFailure(
          line, "the file has over %d transfers; split it".formatted(MAX_INSTRUCTION_COUNT));
    }
    if (runCheck(line, recordEncoder)) {
      output.writeInt(encoder.getSize());
      output.write(encoder.getBuffer(), 0, encoder.getSize());
      instructionCount++;
    }
  }

  /** Returns whether {@code check} passed, and notes its IllegalArgumentException as an error. */
  boolean runCheck(int line, Runnable check) {
    try {
      check.run();
      return true;
    } catch (IllegalArgumentException exception) {
      if (errors.size() == MAX_ERROR_COUNT) {
        throw createFailure(line, "more errors follow");
      }
      addError(line, exception.getMessage());
      return false;
    }
  }

  void addDeferredError(Instruction row, String message) {
    addDeferredError(row.line(), row.listKeys(), message);
  }

  void addDeferredError(int line, List<UUID> keys, String message) {
    if (deferredErrors.size() == MAX_DEFERRED_ERROR_COUNT) {
      throw createFailure(line, message);
    }
    deferredErrors.add(new DeferredError(line, keys, message));
  }

  List<DeferredError> listDeferredErrors() {
    return List.copyOf(deferredErrors);
  }

  private void encodeInstruction(Instruction instruction) {
    Transfer transfer = instruction.transfer();
    if (instruction.route() == null || instruction.route().hasBothAccounts()) {
      validateAccounts(transfer);
    }
    validateKeys(instruction);
    encoder.reset().write(instruction);
    idSetHash += TransferIds.hashSetMember(instruction);
    addAmount(transfer.amount(), transfer.currency());
  }

  private void addAmount(long minorUnits, String currency) {
    totals.merge(
        currency,
        BigDecimal.valueOf(minorUnits, Amounts.getDecimalCount(currency)),
        BigDecimal::add);
  }

  private static void validateAccounts(Transfer transfer) {
    if (transfer.payerAccount() == transfer.payeeAccount()) {
      throw new IllegalArgumentException(
          "payer and payee are both account %d, expected two accounts"
              .formatted(transfer.payerAccount()));
    }
  }

  private void validateKeys(Instruction row) {
    int earlierLine = linesById.putValue(row.transfer().id(), row.line());
    if (earlierLine != TransferIdMap.ABSENT) {
      throw new IllegalArgumentException(
          "the ID is that of line %d; remove the copy, or give it its own ID to pay both"
              .formatted(earlierLine));
    }
    hasTxId |=
        row.identifiers() instanceof Identifiers.Transaction identifiers
            && !identifiers.transactionId().isEmpty();
    UUID alternateId = row.transfer().alternateId();
    earlierLine =
        alternateId == null ? TransferIdMap.ABSENT : linesById.putValue(alternateId, row.line());
    if (earlierLine != TransferIdMap.ABSENT && repeatedTxIdError == null) {
      repeatedTxIdError =
          "line %d: the TxId is that of line %d; give each payment its own, or omit it beside a UETR; a bank that reuses its TxIds runs 'kestrel bank migrate --uetr-only' before its first message"
              .formatted(row.line(), earlierLine);
    }
    if (row.identifiers() instanceof Identifiers.Transaction transaction
        && transaction.uetr().isEmpty()
        && missingUetrError == null) {
      missingUetrError =
          "line %d: PmtId/UETR is missing, expected one in every transaction, since the bank identifies payments by their UETR alone"
              .formatted(row.line());
    }
  }

  /** Returns the first error that depends on the bank's choice of keys, or null. */
  @Nullable String findKeyError(@Nullable KeyPolicy policy) {
    return policy == KeyPolicy.UETR_ONLY ? missingUetrError : repeatedTxIdError;
  }

  /** Returns the exception for an error that ends the validation, with the errors before it. */
  InputException createFailure(int line, @Nullable String message) {
    addError(line, message);
    return new InputException(String.join("\n", errors));
  }

  private void addError(int line, @Nullable String message) {
    errors.add(formatError(line, message));
  }

  static InputException createInvalidInput(String sourceName, String error) {
    return new InputException(
        "%s is invalid, and nothing was sent:\n  %s".formatted(sourceName, error));
  }

  static String formatError(int line, @Nullable String message) {
    return "line %d: %s"
        .formatted(line, String.valueOf(message).replaceAll("[\\p{C}\\p{Zl}\\p{Zp}]", "?"));
  }

  /** Throws {@link InputException} with the errors so far, if there are any. */
  void requireNoErrors() {
    if (!errors.isEmpty()) {
      throw new InputException(String.join("\n", errors));
    }
  }

  DocumentSpool getDocuments() {
    return documents;
  }

  boolean hasTxId() {
    return hasTxId;
  }

  int getInstructionCount() {
    return instructionCount;
  }

  /** Returns the sum of {@link TransferIds#hashSetMember(Instruction)} over all IDs. */
  public long getIdSetHash() {
    return idSetHash;
  }

  /** Returns the sum of the amounts in each currency. */
  SortedMap<String, BigDecimal> getTotals() {
    return totals;
  }

  /** Returns the sum of all amounts, whatever their currency. */
  BigDecimal computeControlTotal() {
    return totals.values().stream().reduce(BigDecimal.ZERO, BigDecimal::add);
  }

  /** Ends the writing, and goes to the first instruction. It may be called again. */
  public void startReading() throws IOException {
    requireNoErrors();
    if (instructionCount == 0) {
      throw new InputException("the file has no transfers");
    }
    output.flush();
    input =
        new DataInputStream(
            channel == null
                ? new ByteArrayInputStream(memory.toByteArray())
                : new BufferedInputStream(
                    Channels.newInputStream(channel.position(0)), BUFFER_BYTES));
    readCount = 0;
  }

  public boolean hasUnreadInstructions() {
    return readCount < instructionCount;
  }

  public List<Instruction> readPage() throws IOException {
    List<Instruction> page = new ArrayList<>();
    int characterCount = 0;
    while (hasUnreadInstructions()
        && page.size() < MAX_PAGE_ROW_COUNT
        && characterCount < MAX_PAGE_CHARACTER_COUNT) {
      page.add(readInstruction());
      characterCount += page.getLast().details().getCharacterCount();
    }
    return page;
  }

  void forEachInstruction(Consumer<Instruction> action) throws IOException {
    startReading();
    while (hasUnreadInstructions()) {
      action.accept(readInstruction());
    }
  }

  Instruction readInstruction() throws IOException {
    return ByteReader.decode(readRecord(), Instruction::decode);
  }

  List<FollowUp> readFollowUps(int maxCount) throws IOException {
    List<FollowUp> page = new ArrayList<>();
    while (hasUnreadInstructions() && page.size() < maxCount) {
      page.add(ByteReader.decode(readRecord(), FollowUp::decode));
    }
    return page;
  }

  private byte[] readRecord() throws IOException {
    readCount++;
    return input.readNBytes(input.readInt());
  }

  @Override
  public void close() throws IOException {
    documents.close();
    if (channel != null) {
      channel.close();
    }
  }
}
