package io.kestrel.paymentfiles;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kestrel.client.PaymentKeys;
import io.kestrel.protocol.transfer.Transfer;
import io.kestrel.support.InputException;
import io.kestrel.testkit.fixture.ByteMutator;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class CsvReaderTest {
  private static final String HEADER = "id,from,to,amount,currency\n";
  private static final String CLEAN = HEADER + "PAY-1,1,3,1250.50,EUR\n0042,1,5,7,JPY\n";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\uFEFFid,from,to,amount,currency\r\nPAY-1,1,3,1250.5,EUR\r\n42,1,5,7.00,JPY",
        """
        sep=;
        id;from;to;amount;currency
        PAY-1;1;3;1.250,50;EUR
        ;;;;

        42;1;5;7;JPY
        ;;;;
        """,
        """
        Payments, January

         ID \tFrom\tTO\tAmount\tCurrency
        pay-1\t1\t3\t1'250.50\teur
        42\t1\t5\t7\tjpy
        """,
        "Currency|Name|Amount|Payee account|payer_account|Transfer ID\r"
            + "EUR|\"A|\n"
            + "B\"|1 250,5|3|001|PAY-1\r"
            + "JPY||7|5|1|42\r",
        """
        id,from,to,amount,currency,note
        "PAY-1", 1, 3, "1,250.50", EUR\u00a0,=1+1
        42,1,5,7,JPY
        """
      })
  void readsResavedFileAsTheCleanOne(String text) throws IOException {
    assertThat(readTransfers(text, null)).isEqualTo(readTransfers(CLEAN, null));
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-16", "x-UTF-16LE-BOM", "windows-1252"})
  void readsOtherEncodings(String charset) throws IOException {
    byte[] bytes =
        CLEAN
            .replace("currency", "currency,name")
            .replace("EUR", "EUR,Müller")
            .getBytes(Charset.forName(charset));

    assertThat(readTransfers(bytes, null)).isEqualTo(readTransfers(CLEAN, null));
  }

  /**
   * The expected IDs come from another SHA-256 implementation. A change would make old files pay
   * again.
   */
  @Test
  void derivesTheDocumentedIds() throws IOException {
    assertThat(readTransfers(CLEAN, null).getFirst())
        .isEqualTo(
            new Transfer(
                UUID.fromString("a8d18949-a773-8008-1524-90321306d6c8"),
                1,
                3,
                1250_50,
                "EUR",
                new byte[0]));
    assertThat(readTransfers("from,to,amount,currency\n1,3,5,EUR\n", "Rent").getFirst().id())
        .hasToString("6a866d1f-2354-452d-13fd-f7af79960d6c");
  }

  @Test
  void keepsIdsOfBatchWhenRowsAreSortedOrAdded() throws IOException {
    String header = "from,to,amount,currency\n";
    List<Transfer> first = readTransfers(header + "1,3,5,EUR\n1,4,6,EUR\n1,3,5,EUR\n", "rent");
    List<Transfer> second =
        readTransfers(header + "1,4,6.00,EUR\n1,3,5,EUR\n1,9,1,EUR\n1,3,5,EUR\n", "RENT");

    assertThat(first).doesNotHaveDuplicates();
    assertThat(second).hasSize(4).containsAll(first);
    assertThat(readTransfers(header + "1,3,5,EUR\n", "other")).doesNotContainAnyElementsOf(first);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "1.23457E+17",
        "1234567890123456",
        "00000000000000000000000000004711",
        "1-Mar",
        "MAR1",
        "Sept-27",
        "MARS-1",
        "JANVIER-2027",
        "janv.-27",
        "juin-27",
        "Enero2027",
        "mrt-27",
        "Kas.12",
        "gen-27",
        "mei-2027",
        "2027-01-07",
        "=A1",
        "A 1"
      })
  void rejectsIdThatSpreadsheetsRewrite(String id) {
    assertError(HEADER + id + ",1,3,5,EUR\n", null, "line 2: id");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SUB-2001", "sub-12", "KAS-12", "kas-1", "GEN-2027", "LIS-01", "PAZ-10"})
  void acceptsIdWhosePrefixAbbreviatesAMonth(String id) {
    assertThat(TransferIds.deriveFromColumn(id))
        .isEqualTo(PaymentKeys.deriveKey("id", id.toUpperCase(Locale.ROOT)));
  }

  @Test
  void requiresExactlyOneSourceOfIds() {
    assertError("from,to,amount,currency\n1,3,5,EUR\n", null, "no id column", "--batch");
    assertError(CLEAN, "rent", "omit --batch");
    assertError("from,to,amount,currency\n1,1234567890123456,5,EUR\n", "rent", "over 15 digits");
  }

  @Test
  void reportsEveryInvalidRowWithItsLine() {
    assertError(
        """
        Title

        id,from,to,amount,currency,note
        A1,1,3,5,EUR,"two
        lines"
        a1,1,3,5,EUR,
        A2,1,3,"1,000",EUR,
        A3,1,3,1,000.00,EUR,
        A4,1.2E+11,3,5,EUR,
        A5,3,3,5,EUR,
        A6,1,3,5,€,\
        """,
        null,
        "line 6: the ID is that of line 4",
        "line 7: amount=\"1,000\" is ambiguous: pass --decimal-separator",
        "line 8: the row has 7 cells",
        "line 9: from=\"1.2E+11\"",
        "line 10: payer and payee",
        "line 11: currency");
  }

  @Test
  void rejectsBrokenStructure() {
    assertError("", null, "no header row");
    assertError("id,from,to,sum,currency\n", null, "the columns [amount]");
    assertError("id,from,to,amount,Amount,currency\n", null, "amount twice");
    assertError(HEADER, null, "no transfers");
    assertError(
        "id,from,to,amount,currency,note\nA1,1,3,5,EUR,re" + "\0".repeat(99),
        null,
        "line 2: a cell has NUL");
    assertError(CLEAN + "\"" + "x".repeat(1 << 20), null, "line 4", "has over 262144 bytes");
    assertError(HEADER + "x\n".repeat(1000), null, "line 22: more errors follow");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          A1,1,3,5,EUR/A2,1,3,5,EUR/id,from,to,amount,currency/Z1,1,3,5,EUR/ | line 2: a payment is above
          A1,1,3,n.a.,EUR/id,from,to,amount,currency/Z1,1,3,5,EUR/ | line 1: a payment is above
          id,from,to,amount,currency,"/A1,1,3,5,EUR,"/A2,1,3,5,EUR,/ | line 1: a payment is above
          from,to,amount,currency,id,note/1,3,700.00,EUR,PAY-1/ | line 2: the last row has 5 cells
          id,from,to,amount,currency,note/A1,1,3,700.00,EUR | line 2: the last row has 5 cells
          id,from,to,currency,amount/A1,1,3,EUR,12 | --control-total
          id,from,currency,amount,to/A1,1,EUR,12.00,3 | line 2: the file ends in to="3"
          from,to,amount,currency,id/1,3,5,EUR,A1 | line 2: the file ends in id="A1"
          id,from,to,currency,amount,note/U-1,1,3,EUR,1,250.00/U-2,1,3,EUR,80.00/ | line 2: amount="1" and
          id,from,to,currency,amount,note/U-1,1,3,EUR,12,50/ | line 2: amount="12" and
          id,currency,amount,from,to,note/U-1,EUR,1,250,1,3/ | line 2: amount="1" and
          id,from,to,currency,amount,name,note/U-1,1,3,EUR,1,250.00 net/ | line 2: amount="1" and
          id,from,to,currency,amount,note/U-1,1,3,EUR,1,250.00 EUR/ | line 2: amount="1" and
          id,from,to,currency,amount,note/U-1,1,3,EUR,1,250.-/ | line 2: amount="1" and
          id,from,to,currency,amount,note/U-1,1,3,EUR,12,50 €/ | line 2: amount="12" and
          id,from,to,currency,amount,note/U-1,1,3,SEK,12,50 kr/ | line 2: amount="12" and
          id,from,to,currency,amount,note/U-1,1,3,USD,1,250 dollars/ | line 2: amount="1" and
          id,from,to,currency,gross,amount,name,note/U-1,1,3,EUR,1,250.00,900.00/ | line 2: the row lacks cells
          id,from,to,amount,currency,ledger_reference/A1,1,3,5,EUR,INV-1002 | line 2: the file ends in ledger_reference
          id,from,to,amount,currency,note/A1,1,3,5,EUR,"/A2,1,3,6,EUR,"/A3,1,3,7,EUR,/ | line 2: a quote
          id;note;from;to;amount;currency/A1;";1;3;5;EUR/A2;";1;3;6;EUR/ | line 2: a quote
          name,id,from,to,amount,currency/"Doe, J,A1,1,3,5,EUR/Tan",A2,1,3,6,EUR/ | line 2: a quote
          id,from,name,to,amount,currency/A1,1,"Doe, J,3,5,EUR/A2,1,Tan",3,6,EUR/ | line 2: a quote
          id,from,to,amount,currency/A1,1,3,5,EUR/Total,,,11.00,/ | line 3: amount="11.00", expected the sum
          id,from,to,amount,currency/A1,1,3,5,EUR/Total,,,5,USD/ | line 3: amount="5", expected the sum
          id,from,to,amount,currency/A1,1,3,5,EUR/A2,,,5,EUR/ | line 3: from is missing
          id,from,to,amount,currency,name/A1,1,3,5,EUR,/A2,1,,5,EUR,Total/ | line 3: to is missing
          id,from,to,amount,currency,name/A1,1,3,5,EUR,/A2,1,3,5,,Total/ | line 3: currency is missing
          id,from,to,amount,currency/A1,1,2.000,5,EUR/ | line 2: to="2.000"
          id,from,to,amount,currency/A1,1,9007199254740992.0,5,EUR/ | line 2: to="9007199254740992.0"
          id,from,to,amount,currency/A1,1,3,5,EUR/A2,1,3,6,EUR/Total,1,3,11.00,EUR/ | line 4: the row with amount="11.00" may be a row of totals
          id,from,to,amount,currency/A1,1,3,5,EUR/Subtotal,1,3,4.00,EUR/ | line 3: the row with amount="4.00" may be a row of totals
          id,from,to,amount,currency,name/A1,1,3,5,EUR,/A2,1,3,6,USD,/A3,1,3,11,EUR,Total of January/ | line 4: the row with amount="11" may be a row of totals
          id,from,to,amount,currency/A1,1,3,5,EUR/,,,5,EUR/A3,1,3,6,EUR/ | line 4: this payment follows line 3
          A1,1.0,3.0,5,EUR/id,from,to,amount,currency/Z1,1.0,3.0,5,EUR/ | line 1: a payment is above
          A1,1,3,1.25050E+03,/id,from,to,amount,currency/Z1,1,3,5,EUR/ | line 1: a payment is above
          id,from,to,amount,currency,note/A1,1.0,3.0,5,EUR,"/A2,1.0,3.0,6,EUR,"/A3,1,3,7,EUR,/ | line 2: a quote
          id,from,to,currency,amount,note/U-1,1.0,3,EUR,1,250.00/ | line 2: amount="1" and
          1,3,5.00,EUR/id,from,to,amount,currency/Z1,1,3,5,EUR/ | line 1: a payment is above
          A1,Doe, J,1,3,5,EUR/id,name,from,to,amount,currency/Z1,,1,3,5,EUR/ | line 1: a payment is above
          """)
  void rejectsRowThatMayBeDroppedOrMisread(String lines, String expectedText) {
    assertError(lines.replace('/', '\n'), null, expectedText);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,from,to,amount,currency/A1,1,3,5,EUR",
        "id,from,to,currency,amount/A1,1,3,EUR,\"5\"",
        "id,from,to,currency,amount,note/A1,1,3,EUR,5,rent",
        "id,from,to,currency,amount,invoice/A1,1,3,EUR,5,4711/",
        "id,from,to,currency,amount,unit/A1,1,3,EUR,5.00,250/",
        "id,from,to,currency,amount,address/A1,1,3,EUR,5,12 High Street/",
        "id,from,to,currency,amount,date,note/A1,1,3,EUR,5,07.01.2027/",
        "id,from,to,currency,count,amount,invoice/A1,1,3,EUR,3,5,4711/",
        "id,from,to,amount,currency/A1,1.0,3.00,5,EUR",
        "id,from,to,amount,currency/A1,1,3,5,EUR/Total,,,5.00,/",
        "id,from,to,amount,currency/A1,1,3,5,EUR/Total,1,3,5,/",
        "from,to,amount,currency,id/1,3,5,EUR,A1/Total,,5,EUR,/",
        "id;from;to;amount;currency/A1;1;3;5;EUR//;;;5,00;eur/",
        "id,from,to,amount,currency/A1,1,3,5,EUR/Total,,,5.00E+00,/",
        "id,from,to,amount,currency,name/A1,1,3,5,EUR,Total/",
        "id,from,to,amount,currency/GEN-0001,1,3,5,EUR",
        "id,currency,amount,from,to,note/A1,EUR,5,100,300,rent/",
        "from,to,currency,amount,id/1,3,EUR,5,250/",
        "from,to,amount,currency,id/1,3,5,EUR,7c9e6679-7425-40de-944b-e07fc1f90ae7",
        "Total,,,5.00,EUR/id,from,to,amount,currency,address/A1,1,3,5,EUR,\"Flat 1, 2, High"
            + " St/Leeds, LS1, West, North, GBR\"/"
      })
  void acceptsRowWithOnlyOneReading(String lines) throws IOException {
    assertThat(readTransfers(lines.replace('/', '\n'), null))
        .extracting(Transfer::amount)
        .containsExactly(500L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Total", "Total:", "Summe EUR", ""})
  void rejectsTotalsWithAccountsInABatch(String label) {
    assertError(
        "name,from,to,amount,currency\nAnna,1,3,5,EUR\nBob,1,3,6,EUR\n" + label + ",1,3,11,EUR\n",
        "payroll",
        "line 4",
        "may be a row of totals");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,from,to,amount,currency/A1,1,3,10,EUR/A2,1,3,20,EUR/Gesamtbetrag,1,3,30,EUR/",
        "id,from,to,amount,currency/A1,1,3,10,EUR/A2,1,3,20,EUR/Razem,1,3,34,EUR/",
        "id,from,to,amount,currency/A1,1,3,10,EUR/Yhteensa,1,3,10,EUR/",
        "name,from,to,amount,currency/Al,1,3,5,EUR/Bo,2,4,6,USD/Total EUR,1,3,5,EUR/",
        "id,from,to,amount,currency,name/A1,1,3,1250,EUR,Al/A2,1,3,12.5,EUR,Bo/A3,1,3,1262.5,EUR,Итого/",
        "name,from,to,amount,currency/Al,1,3,5,EUR/Bo,1,4,6,EUR/合計,1,4,11,EUR/",
        "name,from,to,amount,currency/Al,1,3,5,EUR/Bo,1,4,6,EUR/Übertrag,1,4,11,EUR/Cy,1,3,2,EUR/",
        "name,from,to,amount,currency/Al,1,3,5,EUR/Bo,1,4,6,USD/Toplam,1,4,11,USD/",
        "name,from,to,amount,currency/Al,1,3,5,EUR/Bo,1,4,6,EUR/Total,1,4,12,EUR/",
        "name,from,to,amount,currency,note/Al,1,3,10,EUR,a/Bo,1,4,20,EUR,b/Razem,1,4,30,EUR,/",
        "name,from,to,amount,currency,note/Al,1,3,10,EUR,a/Bo,1,4,20,EUR,b/Razem,1,4,31,EUR,/",
        "name,from,to,amount,currency/Al,1,3,51,EUR/Bo,1,3,62,EUR/Cy,1,3,73,EUR/Razem,1,3,185,EUR/",
        "id,from,to,amount,currency/A1,1,3,1250,EUR/A2,1,3,12.5,EUR/A3,1,3,1262.5,EUR/",
        "id,from,to,amount,currency,name/A1,1,3,5,EUR,Al/A2,1,3,6,EUR,Bo/A3,1,3,11,EUR,Razem/",
        "name,from,to,amount,currency/Al,1,3,500,EUR/Bo,1,3,1500,EUR/Razem,1,3,2000,EUR/",
        "name,from,to,amount,currency/Razem,1,3,2000,EUR/Al,1,3,1000,EUR/Bo,1,3,1000,EUR/",
        "name,from,to,amount,currency/Al,1,3,5,EUR/Razem,1,3,10,EUR/Zoe,1,3,5,EUR/Yan,2,4,70,USD/",
        "name,from,to,amount,currency/Razem,1,3,10,EUR/Al,1,3,5,EUR/Bo,2,4,5,USD/",
        "name,from,to,amount,currency/Al,1,3,5,EUR/Total EUR,1,3,5,EUR/",
        "name,from,to,amount,currency/Total,1,3,5,EUR/Al,1,3,5,EUR/",
        "name,from,to,amount,currency/Total,1,3,30,EUR/Al,1,3,10,EUR/Bo,1,3,20,EUR/",
        "name,from,to,amount,currency/Total,1,3,11,EUR/Al,1,3,5,EUR/Bo,1,3,6,EUR/Total,1,3,11,EUR/",
        "name,from,to,amount,currency/Subtotal,1,3,11,EUR/Al,1,3,5,EUR/Bo,1,3,6,EUR/Subtotal,1,3,3,EUR/Cy,1,3,3,EUR/",
        "name,from,to,amount,currency/Total amount,1,3,11,EUR/Al,1,3,5,EUR/Bo,1,3,6,EUR/Total"
            + " amount,1,3,11,EUR/",
        "name,from,to,amount,currency/Total Sales,1,3,11,EUR/Al,1,3,5,EUR/Bo,1,3,6,EUR/Total"
            + " IT,1,3,7,EUR/Cy,1,3,3,EUR/Di,1,3,4,EUR/",
        "name,from,to,amount,currency/Al,1,3,50,EUR/Al"
            + " Total,1,3,50,EUR/Bo,1,3,6,EUR/Bo,1,3,7,EUR/Bo Total,1,3,13,EUR/",
        "name,from,to,amount,currency/Al,1,3,50,EUR/Al Total,1,3,50,EUR/Bo,1,3,7,EUR/Bo"
            + " Total,1,3,7,EUR/",
        "name,from,to,amount,currency/Total Al,1,3,50,EUR/Al,1,3,50,EUR/Total"
            + " Bo,1,3,7,EUR/Bo,1,3,7,EUR/",
        "name,from,to,amount,currency/Al,1,3,50,EUR/Total IT,1,3,50,EUR/Bo,1,3,7,EUR/Total"
            + " HR,1,3,7,EUR/Grand Total,1,3,57,EUR/",
        "name,from,to,amount,currency/Al,1,3,50,EUR/Bo,1,3,7,EUR/Total for Al,1,3,50,EUR/Total for"
            + " Bo,1,3,7,EUR/",
        "name,from,to,amount,currency/Soma Das,1,3,50,EUR/Total (Soma"
            + " Das),1,3,50,EUR/Bo,1,3,7,EUR/Total (Bo),1,3,7,EUR/",
        "name,from,to,amount,currency/Al,1,3,125,EUR/Total IT,1,3,125,EUR/Bo,1,3,73,EUR/Total"
            + " HR,1,3,73,EUR/Cy,1,3,9,EUR/Grand Total,1,3,207,EUR/",
        "from,to,amount,currency/1,3,10,EUR/1,3,10,EUR/1,3,10,EUR/1,3,30,EUR/",
        "name,from,to,amount,currency/Al,1,3,5,EUR/Bo,1,3,5,EUR/Cy,1,3,5,EUR/Razem,1,3,15,EUR/Di,1,3,5,EUR/",
        "name,from,to,amount,currency/Al,1,3,51,EUR/Bo,1,3,62,EUR/Cy,1,3,73,EUR/Razem,1,3,135,EUR/",
        "name,from,to,amount,currency/Al,1,3,51,EUR/Bo,1,3,62,EUR/Cy,1,3,73,EUR/Razem,1,3,113,EUR/"
      })
  void rejectsAPossibleTotalWithAccountsUnderAnyLabel(String lines) throws IOException {
    String text = lines.replace('/', '\n');
    String batchName = lines.startsWith("id") ? null : "payroll";

    assertError(text, batchName, "may be a row of totals", "--control-total");
    assertThat(readTransfers(text.getBytes(UTF_8), batchName, /* hasControlTotal= */ true))
        .hasSize((int) text.lines().count() - 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,from,to,amount,currency/A1,1,3,5,EUR/A2,1,3,5,EUR/RENT,1,3,5,EUR/",
        "name,from,to,amount,currency/Al,1,3,10,EUR/Bo,1,3,20,EUR/Cy,1,3,30,EUR/",
        "name,from,to,amount,currency/Soma Das,1,3,5,EUR/Al,1,3,5,EUR/Bo,2,4,7,USD/",
        "name,type,memo,from,to,amount,currency/Al,Pay,Pay total,1,3,25,EUR/Bo,Pay,Pay"
            + " total,1,3,25,EUR/Cy,Pay,Pay total,1,3,31,EUR/",
        "name,from,to,amount,currency/Al,1,3,120,EUR/Bo,1,3,310,EUR/Total,1,3,900,EUR/",
        "id,from,to,amount,currency/A1,1,3,120,EUR/A2,1,3,310,EUR/RENT,1,3,900,EUR/",
        "name,from,to,amount,currency,note/Al,1,3,5,EUR,a/Bo,1,3,6,EUR,b/Cy,1,3,7,EUR,/"
      })
  void acceptsAPaymentThatResemblesTheRowsAbove(String lines) throws IOException {
    assertThat(readTransfers(lines.replace('/', '\n'), lines.startsWith("id") ? null : "payroll"))
        .hasSize(3);
  }

  @Test
  void rejectsAWrongTotalOfManyRows() {
    assertError(
        "name,from,to,amount,currency\n" + "Al,1,3,100,EUR\n".repeat(20) + "Razem,1,3,1850,EUR\n",
        "payroll",
        "line 22",
        "may be a row of totals");
  }

  @Test
  @ExpectedToFail(
      value = "The file equals an ordinary one of three payments.",
      withExceptions = AssertionError.class)
  void rejectsATotalThatContinuesAProgression() {
    assertError(
        "name,from,to,amount,currency\nAl,1,3,100,EUR\nBo,1,3,200,EUR\nRazem,1,3,300,EUR\n",
        "payroll",
        "may be a row of totals");
  }

  @Test
  @ExpectedToFail(
      value = "The file equals an ordinary one of three payments.",
      withExceptions = AssertionError.class)
  void rejectsAWrongTotalUnderAnUnknownLabel() {
    assertError(
        "name,from,to,amount,currency\nAl,1,3,51,EUR\nBo,1,3,62,EUR\nRazem,1,3,131,EUR\n",
        "payroll",
        "may be a row of totals");
  }

  @Test
  void acceptsAscendingAmounts() throws IOException {
    String rows =
        IntStream.rangeClosed(1, 30)
            .mapToObj(amount -> "Payee,1,3," + amount + ",EUR\n")
            .collect(Collectors.joining());

    assertThat(readTransfers("name,from,to,amount,currency\n" + rows, "payroll")).hasSize(30);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1,3,5,EUR/,,5,EUR/",
        "1,3,5,EUR/,,5,EUR/,,5,EUR/",
        "1,3,5,EUR/1,3,6,EUR/,,11,EUR/1,4,7,EUR/",
        "1,3,5,EUR/1,3,6,EUR/,,11,EUR/,,11,EUR/"
      })
  void rejectsARowWhoseEmptyAccountsMayRepeatThoseAbove(String lines) {
    assertError(
        "from,to,amount,currency\n" + lines.replace('/', '\n'), "payroll", "has only an amount");
  }

  @Test
  void acceptsAPayeeNamedLikeALabelAndATotalAfterEachCurrency() throws IOException {
    String text =
        "name,from,to,amount,currency/Anna,1,3,5,EUR/Suma,1,3,6,EUR/,,,11,EUR/Total,2,4,7,USD/";

    assertThat(readTransfers(text.replace('/', '\n'), "payroll")).hasSize(3);
  }

  @Test
  void rejectsUnquotedAmountWithSeveralCommas() throws IOException {
    String text = "id,from,to,currency,amount,name,note\nA1,1,3,INR,1,25,000.00\n";
    try (InstructionSpool spool = new InstructionSpool()) {
      new CsvReader(null, SpreadsheetAmounts.Separator.POINT, false)
          .readInstructions(
              new RecordLimitInputStream(new ByteArrayInputStream(text.getBytes(UTF_8))), spool);

      assertThatThrownBy(spool::requireNoErrors).hasMessageContaining("\"1,25,000.00\" in quotes");
    }
  }

  @Test
  void rejectsBothSpellingsOfOneUuid() {
    String row = "ac9e6679-7425-40de-944b-e07fc1f90ae7,1,3,5,EUR\n";
    assertError(HEADER + row + row.replace("-", ""), null, "line 3: the ID is that of line 2");
    assertError(HEADER + row.replace("-", "") + row, null, "line 3: the ID is that of line 2");
  }

  @Test
  void findsRepeatedIdAmongMany() {
    String rows =
        IntStream.range(0, 5000)
            .mapToObj(index -> new UUID(0, index) + ",1,3,5,EUR\n")
            .collect(Collectors.joining());

    assertThatThrownBy(() -> readTransfers(HEADER + rows + new UUID(0, 7) + ",1,3,6,EUR\n", null))
        .hasMessageStartingWith("line 5002: the ID is that of line 9;");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "12,5|EUR||1250",
        "12.5000|EUR||1250",
        ".5|EUR||50",
        "1,234,567|JPY||1234567",
        "12,34,567.8|INR||123456780",
        "0,125|BHD||125",
        "1000,125|BHD||1000125",
        "1000,000|JPY|COMMA|1000",
        "1,000|EUR|POINT|100000",
        "1,000|EUR|COMMA|100",
        "9.995E+01|EUR||9995",
        "9,99500e1|EUR||9995",
        "1.005|BHD|POINT|1005"
      })
  void parsesUnambiguousAmount(
      String text, String currency, SpreadsheetAmounts.Separator separator, long expected) {
    assertThat(SpreadsheetAmounts.parseAmount(text, currency, separator)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1.000|EUR|",
        "1.005|BHD|",
        "1,500|JPY|",
        "1000,000|JPY|",
        "1000.000|JPY|",
        "10,0000|JPY|",
        "10,0000|CNY|",
        "1000,500|EUR|",
        "12.5|JPY|",
        "1.005|EUR|POINT",
        "12,50|EUR|POINT",
        "0|EUR|",
        "-5|EUR|",
        "(5)|EUR|",
        "€5|EUR|",
        "1E3|EUR|",
        "1.25E+03|EUR|",
        "1.23457E+11|JPY|",
        "9.9951E+01|EUR|",
        "1,23,4|EUR|",
        "99999999999999999|EUR|"
      })
  void rejectsAmbiguousOrInvalidAmount(
      String text, String currency, SpreadsheetAmounts.Separator separator) {
    assertThatThrownBy(() -> SpreadsheetAmounts.parseAmount(text, currency, separator))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("amount=", text);
  }

  @Test
  void refusesMutatedInputOnlyWithInputException() throws IOException {
    String sample = Files.readString(Path.of("../examples/payments.csv"));
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < 2_000; count++) {
      String text = ByteMutator.mutateText(sample, random);
      Throwable failure = catchThrowable(() -> readTransfers(text, "batch"));
      if (failure != null) {
        assertThat(failure).as(text).isInstanceOf(InputException.class);
      }
    }
  }

  private static void assertError(String text, String batchName, String... expectedTexts) {
    assertThatThrownBy(() -> readTransfers(text, batchName))
        .isInstanceOf(InputException.class)
        .hasMessageContainingAll(expectedTexts);
  }

  private static List<Transfer> readTransfers(String text, String batchName) throws IOException {
    return readTransfers(text.getBytes(UTF_8), batchName);
  }

  private static List<Transfer> readTransfers(byte[] bytes, String batchName) throws IOException {
    return readTransfers(bytes, batchName, /* hasControlTotal= */ false);
  }

  private static List<Transfer> readTransfers(
      byte[] bytes, String batchName, boolean hasControlTotal) throws IOException {
    try (InstructionSpool spool = new InstructionSpool()) {
      new CsvReader(batchName == null ? null : new NamedBatch(batchName), null, hasControlTotal)
          .readInstructions(new RecordLimitInputStream(new ByteArrayInputStream(bytes)), spool);
      List<Transfer> transfers = Spools.readTransfers(spool);
      // No row is recorded, so every deferred error applies.
      if (!spool.listDeferredErrors().isEmpty()) {
        throw new InputException(spool.listDeferredErrors().getFirst().formatText());
      }
      return transfers;
    }
  }
}
