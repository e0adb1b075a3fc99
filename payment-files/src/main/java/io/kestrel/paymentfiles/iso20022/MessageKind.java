package io.kestrel.paymentfiles.iso20022;

/** The messages that a bank can submit. */
public enum MessageKind {
  CUSTOMER_TRANSFER(
      "pacs.008", 8, 13, "FIToFICstmrCdtTrf", "CdtTrfTxInf", "FIToFICustomerCreditTransfer"),
  BANK_TRANSFER("pacs.009", 8, 12, "FICdtTrf", "CdtTrfTxInf", "FinancialInstitutionCreditTransfer"),
  RETURN("pacs.004", 9, 14, "PmtRtr", "TxInf", "PaymentReturn"),
  STATUS_REQUEST("pacs.028", 3, 6, "FIToFIPmtStsReq", "TxInf", "FIToFIPaymentStatusRequest"),
  STATUS_REPORT("pacs.002", 10, 15, "FIToFIPmtStsRpt", "TxInfAndSts", "FIToFIPaymentStatusReport");

  final String baseName;
  final int minVersion;
  final int maxVersion;
  final String messageElement;
  final String transactionElement;

  /** The name of Prowide's class for {@link #messageElement}, without the version. */
  final String modelName;

  MessageKind(
      String baseName,
      int minVersion,
      int maxVersion,
      String messageElement,
      String transactionElement,
      String modelName) {
    this.baseName = baseName;
    this.minVersion = minVersion;
    this.maxVersion = maxVersion;
    this.messageElement = messageElement;
    this.transactionElement = transactionElement;
    this.modelName = modelName;
  }

  /** Returns false for the kinds that refer to an earlier payment. */
  public boolean isCreditTransfer() {
    return this == CUSTOMER_TRANSFER || this == BANK_TRANSFER;
  }
}
