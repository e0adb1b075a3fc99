<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10">
  <FIToFIPmtStsRpt>
    <GrpHdr>
      <MsgId>MSG-0603</MsgId>
      <CreDtTm>2025-01-07T09:30:00Z</CreDtTm>
    </GrpHdr>
    <TxInfAndSts>
      <OrgnlUETR>7a1c5e0d-2b4f-4c8a-9d36-51e8f0b7c924</OrgnlUETR>
      <TxSts>ACCP</TxSts>
      <InstgAgt><FinInstnId><BICFI>FFFFAUS0</BICFI></FinInstnId></InstgAgt>
      <InstdAgt><FinInstnId><BICFI>AAAADEF0</BICFI></FinInstnId></InstdAgt>
    </TxInfAndSts>
  </FIToFIPmtStsRpt>
</Document>
