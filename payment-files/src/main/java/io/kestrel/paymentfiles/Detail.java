package io.kestrel.paymentfiles;

/** A value that stays off the ledger, with the name of its column or element. */
record Detail(String name, String value) {}
