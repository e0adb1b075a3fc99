<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10">
  <FIToFIPmtStsRpt>
    <GrpHdr>
      <MsgId>MSG-0604</MsgId>
      <CreDtTm>2025-01-07T09:30:00Z</CreDtTm>
    </GrpHdr>
    <TxInfAndSts>
      <OrgnlTxId>TX-0017</OrgnlTxId>
      <TxSts>RJCT</TxSts>
      <StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf>
      <InstgAgt><FinInstnId><BICFI>FFFFAUS0</BICFI></FinInstnId></InstgAgt>
      <InstdAgt><FinInstnId><BICFI>AAAADEF0</BICFI></FinInstnId></InstdAgt>
    </TxInfAndSts>
  </FIToFIPmtStsRpt>
</Document>
