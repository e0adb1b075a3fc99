<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.056.001.08">
  <FIToFIPmtCxlReq>
    <Assgnmt>
      <Id>RECALL-1</Id>
      <Assgnr><Agt><FinInstnId><BICFI>AAAADEF0</BICFI></FinInstnId></Agt></Assgnr>
      <Assgne><Agt><FinInstnId><BICFI>FFFFAUS0</BICFI></FinInstnId></Agt></Assgne>
      <CreDtTm>2025-01-07T09:30:00Z</CreDtTm>
    </Assgnmt>
    <Undrlyg>
      <TxInf>
        <OrgnlUETR>7a1c5e0d-2b4f-4c8a-9d36-51e8f0b7c924</OrgnlUETR>
        <CxlRsnInf><Rsn><Cd>AM09</Cd></Rsn><AddtlInf>The invoice was for 4.00 EUR</AddtlInf></CxlRsnInf>
      </TxInf>
    </Undrlyg>
  </FIToFIPmtCxlReq>
</Document>
