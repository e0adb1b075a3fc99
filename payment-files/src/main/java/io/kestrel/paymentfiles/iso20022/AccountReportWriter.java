package io.kestrel.paymentfiles.iso20022;

import static java.util.Objects.requireNonNull;

import com.prowidesoftware.swift.model.mx.dic.AccountIdentification4Choice;
import com.prowidesoftware.swift.model.mx.dic.ActiveOrHistoricCurrencyAndAmount;
import com.prowidesoftware.swift.model.mx.dic.BalanceType10Choice;
import com.prowidesoftware.swift.model.mx.dic.BalanceType13;
import com.prowidesoftware.swift.model.mx.dic.BankTransactionCodeStructure4;
import com.prowidesoftware.swift.model.mx.dic.BankTransactionCodeStructure5;
import com.prowidesoftware.swift.model.mx.dic.BankTransactionCodeStructure6;
import com.prowidesoftware.swift.model.mx.dic.CashAccount38;
import com.prowidesoftware.swift.model.mx.dic.CashAccount39;
import com.prowidesoftware.swift.model.mx.dic.CashBalance8;
import com.prowidesoftware.swift.model.mx.dic.CreditDebitCode;
import com.prowidesoftware.swift.model.mx.dic.DateAndDateTime2Choice;
import com.prowidesoftware.swift.model.mx.dic.DateTimePeriod1;
import com.prowidesoftware.swift.model.mx.dic.EntryDetails9;
import com.prowidesoftware.swift.model.mx.dic.EntryStatus1Choice;
import com.prowidesoftware.swift.model.mx.dic.EntryTransaction10;
import com.prowidesoftware.swift.model.mx.dic.GenericAccountIdentification1;
import com.prowidesoftware.swift.model.mx.dic.GroupHeader81;
import com.prowidesoftware.swift.model.mx.dic.Pagination1;
import com.prowidesoftware.swift.model.mx.dic.PaymentReturnReason5;
import com.prowidesoftware.swift.model.mx.dic.ProprietaryBankTransactionCodeStructure1;
import com.prowidesoftware.swift.model.mx.dic.ProprietaryReference1;
import com.prowidesoftware.swift.model.mx.dic.ReportEntry10;
import com.prowidesoftware.swift.model.mx.dic.ReturnReason5Choice;
import com.prowidesoftware.swift.model.mx.dic.TransactionParties6;
import com.prowidesoftware.swift.model.mx.dic.TransactionReferences6;
import io.kestrel.client.DayStatement;
import io.kestrel.client.PaymentKeys;
import io.kestrel.client.TransferReceipt;
import io.kestrel.command.Amounts;
import io.kestrel.command.view.TransferView;
import io.kestrel.protocol.transfer.Action;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.protocol.transfer.TransferKind;
import io.kestrel.support.InputException;
import jakarta.xml.bind.JAXBContext;
import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Writes a camt.053 or a camt.054 as one line, one page of entries at a time. */
public final class AccountReportWriter {
  private static final JAXBContext CONTEXT =
      DocumentWriter.createContext(
          GroupHeader81.class,
          DateTimePeriod1.class,
          CashAccount39.class,
          CashBalance8.class,
          ReportEntry10.class);
  private static final int MAX_AMOUNT_DIGIT_COUNT = 18;
  private static final Pattern REASON_CODE = Pattern.compile("[A-Z0-9]{4}");

  private final DocumentWriter document;

  private AccountReportWriter(
      Writer output, String messageName, String messageElement, @Nullable String note)
      throws IOException {
    document = new DocumentWriter(output, CONTEXT, messageName, /* isIndented= */ false);
    document.startElement(messageElement);
    document.writeElement(
        "GrpHdr",
        GroupHeader81.class,
        new GroupHeader81()
            .setMsgId(DocumentWriter.createMessageId())
            .setCreDtTm(DocumentWriter.convertTime(System.currentTimeMillis()))
            .setAddtlInf(note));
  }

  /**
   * Starts a camt.053 with the balances of {@code statement}. {@link #writeStatementEntries} and
   * {@link #endReport} follow.
   *
   * @param pageNumber the index of this message among those of the day, from 1
   */
  public static AccountReportWriter startStatement(
      Writer output, DayStatement statement, int pageNumber, boolean isLastPage)
      throws IOException {
    LocalDate date = statement.day().date();
    List<CashBalance8> balances =
        List.of(
            createBalance("OPBD", statement.openingBalance(), statement),
            createBalance("CLBD", statement.closingBalance(), statement),
            createBalance(
                "CLAV", statement.closingBalance() - statement.closingHeldAmount(), statement));
    AccountReportWriter writer =
        new AccountReportWriter(output, "camt.053.001.08", "BkToCstmrStmt", null);
    DocumentWriter document = writer.document;
    document.startElement("Stmt");
    document.writeElement("Id", String.class, statement.accountId() + "-" + date);
    document.writeElement(
        "StmtPgntn",
        Pagination1.class,
        new Pagination1().setPgNb(Integer.toString(pageNumber)).setLastPgInd(isLastPage));
    OffsetDateTime start = date.atStartOfDay().atOffset(ZoneOffset.UTC);
    document.writeElement(
        "FrToDt",
        DateTimePeriod1.class,
        new DateTimePeriod1()
            .setFrDtTm(start)
            .setToDtTm(start.plusDays(1).minus(Duration.ofMillis(1))));
    writer.writeAccount(statement.accountId(), statement.currency());
    for (CashBalance8 balance : balances) {
      document.writeElement("Bal", CashBalance8.class, balance);
    }
    return writer;
  }

  /** Writes the entries of {@code page} that changed the balance. */
  public void writeStatementEntries(
      DayStatement page, LongFunction<TransferReceipt> reservationReader) throws IOException {
    List<TransferReceipt> receipts =
        page.entries().stream()
            .filter(receipt -> receipt.getBalanceChange(page.accountId()) != 0)
            .toList();
    List<BookedEntry> entries =
        BookedEntry.readReservations(
            receipts.stream().map(BookedEntry::create).toList(), reservationReader);
    for (int index = 0; index < entries.size(); index++) {
      document.writeElement(
          "Ntry",
          ReportEntry10.class,
          createEntry(entries.get(index), receipts.get(index).getBalanceChange(page.accountId()))
              .setValDt(new DateAndDateTime2Choice().setDt(page.day().date())));
    }
  }

  public void endReport() throws IOException {
    document.endDocument();
  }

  /**
   * Writes a whole camt.054 of at least one credit, with the feed position and the recovery count
   * from which the next one starts. Each commit needs its {@link BookedEntry#reservation}.
   */
  public static void writeNotification(
      Writer output, List<BookedEntry> credits, long nextPosition, int recoveryCount)
      throws IOException {
    AccountReportWriter writer =
        new AccountReportWriter(
            output,
            "camt.054.001.08",
            "BkToCstmrDbtCdtNtfctn",
            "next_position=" + nextPosition + " recovery_count=" + recoveryCount);
    Map<Long, List<BookedEntry>> creditsByAccount =
        credits.stream()
            .collect(
                Collectors.groupingBy(
                    credit -> credit.transfer().payeeAccount(), TreeMap::new, Collectors.toList()));
    for (List<BookedEntry> accountCredits : creditsByAccount.values()) {
      BookedEntry first = accountCredits.getFirst();
      writer.document.startElement("Ntfctn");
      writer.document.writeElement(
          "Id", String.class, first.position() + "-" + accountCredits.size());
      writer.writeAccount(first.transfer().payeeAccount(), first.transfer().currency());
      for (BookedEntry credit : accountCredits) {
        writer.document.writeElement(
            "Ntry", ReportEntry10.class, createEntry(credit, credit.transfer().amount()));
      }
      writer.document.endElement();
    }
    writer.endReport();
  }

  private void writeAccount(long accountId, String currency) throws IOException {
    document.writeElement(
        "Acct",
        CashAccount39.class,
        new CashAccount39().setId(createAccountId(accountId)).setCcy(currency));
  }

  private static AccountIdentification4Choice createAccountId(long accountId) {
    return new AccountIdentification4Choice()
        .setOthr(new GenericAccountIdentification1().setId(Long.toString(accountId)));
  }

  private static CashBalance8 createBalance(String code, long balance, DayStatement statement) {
    return new CashBalance8()
        .setTp(new BalanceType13().setCdOrPrtry(new BalanceType10Choice().setCd(code)))
        .setAmt(createAmount(balance, statement.currency()))
        .setCdtDbtInd(selectDirection(balance))
        .setDt(new DateAndDateTime2Choice().setDt(statement.day().date()));
  }

  private static ReportEntry10 createEntry(BookedEntry entry, long change) {
    Transfer transfer = entry.transfer();
    ActiveOrHistoricCurrencyAndAmount amount = createAmount(change, transfer.currency());
    EntryTransaction10 details =
        new EntryTransaction10()
            .setRefs(createReferences(entry))
            .setAmt(amount)
            .setCdtDbtInd(selectDirection(change))
            .setRltdPties(
                new TransactionParties6()
                    .setDbtrAcct(
                        new CashAccount38().setId(createAccountId(transfer.payerAccount())))
                    .setCdtrAcct(
                        new CashAccount38().setId(createAccountId(transfer.payeeAccount()))));
    boolean isReturn = transfer.getKind() == TransferKind.RETURN;
    String reference = TransferView.formatReference(transfer.reference());
    if (isReturn && REASON_CODE.matcher(reference).matches()) {
      details.setRtrInf(
          new PaymentReturnReason5().setRsn(new ReturnReason5Choice().setCd(reference)));
    } else if (!reference.isEmpty()) {
      details.setAddtlTxInf(reference);
    }
    // A return belongs to the family of its original: issued or received credit transfers.
    BankTransactionCodeStructure6 family =
        new BankTransactionCodeStructure6()
            .setCd((change > 0) == isReturn ? "ICDT" : "RCDT")
            .setSubFmlyCd(isReturn ? "RRTN" : "OTHR");
    String position = Long.toString(entry.position());
    return new ReportEntry10()
        .setNtryRef(position)
        .setAmt(amount)
        .setCdtDbtInd(selectDirection(change))
        .setSts(new EntryStatus1Choice().setCd("BOOK"))
        .setBookgDt(
            new DateAndDateTime2Choice()
                .setDtTm(DocumentWriter.convertTime(entry.timestampMillis())))
        .setAcctSvcrRef(position)
        .setBkTxCd(
            new BankTransactionCodeStructure4()
                .setDomn(new BankTransactionCodeStructure5().setCd("PMNT").setFmly(family))
                .setPrtry(
                    new ProprietaryBankTransactionCodeStructure1()
                        .setCd(transfer.getKind().getName())))
        .addNtryDtls(new EntryDetails9().addTxDtls(details));
  }

  /** A commit shows its reservation's keys, since those are the ones in the payer's message. */
  private static TransactionReferences6 createReferences(BookedEntry entry) {
    Transfer transfer =
        entry.transfer().findReservation() == null
            ? entry.transfer()
            : requireNonNull(entry.reservation());
    UUID id = transfer.id();
    TransactionReferences6 references =
        new TransactionReferences6().setClrSysRef(Long.toString(entry.position()));
    if (transfer.action() instanceof Action.Leg leg) {
      return references.addPrtry(
          createReference("GROUP_ID", DocumentWriter.formatIdentifier(leg.groupId())));
    }
    references
        .addPrtry(createReference("PAYER_BANK_ID", Integer.toString(entry.payerBankId())))
        .addPrtry(createReference("TRANSFER_ID", DocumentWriter.formatIdentifier(id)));
    if (transfer.alternateId() != null) {
      references.addPrtry(
          createReference("ALTERNATE_ID", DocumentWriter.formatIdentifier(transfer.alternateId())));
    }
    if (transfer.action() instanceof Action.Return action) {
      references.addPrtry(
          createReference("ORIGINAL_POSITION", Long.toString(action.originalPosition())));
    } else if (id.version() == 4
        && id.variant() == 2
        && (!transfer.hasDerivedId() || PaymentKeys.hasUuidAsTransactionId(transfer))) {
      references.setUETR(id.toString());
    }
    return references;
  }

  private static ProprietaryReference1 createReference(String type, String value) {
    return new ProprietaryReference1().setTp(type).setRef(value);
  }

  private static CreditDebitCode selectDirection(long minorUnits) {
    return minorUnits < 0 ? CreditDebitCode.DBIT : CreditDebitCode.CRDT;
  }

  private static ActiveOrHistoricCurrencyAndAmount createAmount(long minorUnits, String currency) {
    BigDecimal value = BigDecimal.valueOf(minorUnits, Amounts.getDecimalCount(currency)).abs();
    if (value.precision() > MAX_AMOUNT_DIGIT_COUNT) {
      throw new InputException(
          "amount=%s %s, expected at most %d digits for ISO 20022; read it as JSON"
              .formatted(value.toPlainString(), currency, MAX_AMOUNT_DIGIT_COUNT));
    }
    return new ActiveOrHistoricCurrencyAndAmount().setValue(value).setCcy(currency);
  }
}
