package io.kestrel.paymentfiles.iso20022;

/** The identifiers of a payment in a message. A missing one is empty. */
public interface PaymentIds {
  String instructionId();

  String endToEndId();

  String transactionId();

  String uetr();
}
