package io.kestrel.paymentfiles.iso20022;

import jakarta.xml.bind.annotation.XmlEnumValue;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The lengths, patterns and repetition limits of the pacs messages, which Prowide's model omits.
 */
final class MessageFacets {
  /** A restriction of the built-in type {@code base}. Error messages show its {@code name}. */
  record SimpleType(String name, String base, String facets) {}

  static final SimpleType AMOUNT =
      new SimpleType(
          "Amount", "xs:decimal", createDecimal(18, 5).facets() + formatFacet("minInclusive", 0));

  private MessageFacets() {}

  /** Returns the type of a text or decimal element of the complex type {@code parentType}. */
  static SimpleType getType(String parentType, String elementName) {
    return switch (parentType + "/" + elementName) {
      case "ClearingSystemIdentification3Choice/Cd" -> createText(3);
      case "ClearingSystemIdentification2Choice/Cd" -> createText(5);
      case "StructuredRegulatoryReporting3/Cd" -> createText(10);
      case "LocalInstrument2Choice/Cd" -> createText(35);
      case "GenericAccountIdentification1/Id" -> createText(34);
      case "OtherContact1/Id" -> createText(128);
      case "ProxyAccountIdentification1/Id" -> createText(2048);
      case "GenericIdentification30/Id" -> createPattern("Exact4Text", "[a-zA-Z0-9]{4}");
      case "CashAccount38/Nm", "CashAccount40/Nm", "MandateSetupReason1Choice/Prtry" ->
          createText(70);
      case "Authorisation1Choice/Prtry" -> createText(128);
      case "PaymentReturnReason6/AddtlInf",
          "PaymentReturnReason7/AddtlInf",
          "StatusReasonInformation12/AddtlInf",
          "StatusReasonInformation14/AddtlInf" ->
          createText(105);
      case "PostalAddress27/BldgNm",
          "PostalAddress27/DstrctNm",
          "PostalAddress27/StrtNm",
          "PostalAddress27/TwnLctnNm",
          "PostalAddress27/TwnNm" ->
          createText(140);
      case "Contact13/EmailAdr",
          "GenericOrganisationIdentification3/Id",
          "GenericPersonIdentification2/Id" ->
          createText(256);
      case "CreditTransferMandateData1/ElctrncSgntr" ->
          new SimpleType("Max10KBinary", "xs:base64Binary", createText(10_240).facets());
      default -> getDefaultType(elementName);
    };
  }

  private static SimpleType getDefaultType(String elementName) {
    return switch (elementName) {
      case "Cd", "ChanlTp", "DtldSts", "GrpSts", "Rsn", "TxSts" -> createText(4);
      case "BldgNb", "PstBx", "PstCd", "UnitNb" -> createText(16);
      case "TradId" -> createText(52);
      case "AdrLine", "Dept", "Flr", "Room", "StrtNm", "SubDept" -> createText(70);
      case "AddtlInf", "AddtlRmtInf", "CareOf", "InstrInf", "Nm", "RefNb", "Ustrd" ->
          createText(140);
      case "PlcAndNm" -> createText(350);
      case "Desc", "ElctrncAdr", "EmailAdr", "URLAdr" -> createText(2048);
      case "ElctrncSgntr" -> createText(1025);
      case "OrgnlTrckgDays", "PtInTm", "TrckgDays" -> createPattern("TwoDigits", "[0-9]{2}");
      case "ILPV4" -> createPattern("HexText", "[0-9a-fA-F]+");
      case "Sgntr" -> createPattern("SHA256Text", "([0-9A-F][0-9A-F]){32}");
      case "AnyBIC", "BICFI" ->
          createPattern("BIC", "[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}([A-Z0-9]{3}){0,1}");
      case "Ccy", "CcyOfTrf", "QtdCcy", "UnitCcy" -> createPattern("CurrencyCode", "[A-Z]{3}");
      case "Ctry", "CtryOfBirth", "CtryOfRes" -> createPattern("CountryCode", "[A-Z]{2}");
      case "FaxNb", "MobNb", "PhneNb" ->
          createPattern("PhoneNumber", "\\+[0-9]{1,3}-[0-9()+\\-]{1,30}");
      case "IBAN" -> createPattern("IBAN", "[A-Z]{2}[0-9]{2}[a-zA-Z0-9]{1,30}");
      case "LEI" -> createPattern("LEI", "[A-Z0-9]{18}[0-9]{2}");
      case "DtldNbOfTxs", "NbOfTxs", "OrgnlNbOfTxs" -> createPattern("Count", "[0-9]{1,15}");
      case "OrgnlUETR", "QtId", "UETR" ->
          createPattern(
              "LowerCaseUUIDv4",
              "[a-f0-9]{8}-[a-f0-9]{4}-4[a-f0-9]{3}-[89ab][a-f0-9]{3}-[a-f0-9]{12}");
      case "CntPerPrd", "CtrlSum", "DtldCtrlSum", "OrgnlCtrlSum" -> createDecimal(18, 17);
      case "PreAgrdXchgRate", "Rate", "XchgRate" -> createDecimal(11, 10);
      case "SeqNb" -> createDecimal(18, 0);
      default -> createText(35);
    };
  }

  /** Returns whether a choice with this alternative may be empty. */
  static boolean isOptionalAlternative(String elementName) {
    return Set.of("CdtTrfMndt", "CtrPtyMktInfrstrctrTxId", "DrctDbtMndt").contains(elementName);
  }

  static String getMaxOccurs(String repeatedElementName) {
    return switch (repeatedElementName) {
      case "Authstn" -> "2";
      case "AddtlRmtInf" -> "3";
      case "AdrLine" -> "7";
      case "RgltryRptg", "RltdRmtInf" -> "10";
      default -> "unbounded";
    };
  }

  static SimpleType createEnumeration(Class<?> enumClass) {
    return new SimpleType(
        enumClass.getSimpleName(),
        "xs:string",
        Arrays.stream(enumClass.getFields())
            .map(constant -> formatFacet("enumeration", getCode(constant)))
            .collect(Collectors.joining()));
  }

  private static String getCode(Field enumConstant) {
    XmlEnumValue code = enumConstant.getAnnotation(XmlEnumValue.class);
    return code == null ? enumConstant.getName() : code.value();
  }

  private static SimpleType createText(int maxLength) {
    return new SimpleType(
        "Max" + maxLength + "Text",
        "xs:string",
        formatFacet("minLength", 1) + formatFacet("maxLength", maxLength));
  }

  private static SimpleType createPattern(String name, String pattern) {
    return new SimpleType(name, "xs:string", formatFacet("pattern", pattern));
  }

  private static SimpleType createDecimal(int totalDigits, int fractionDigits) {
    return new SimpleType(
        "Decimal" + totalDigits + "." + fractionDigits,
        "xs:decimal",
        formatFacet("fractionDigits", fractionDigits) + formatFacet("totalDigits", totalDigits));
  }

  private static String formatFacet(String name, Object value) {
    return "<xs:" + name + " value='" + value + "'/>";
  }
}
