<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.10">
  <PmtRtr>
    <GrpHdr>
      <MsgId>MSG-0605</MsgId>
      <CreDtTm>2025-01-07T09:30:00Z</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <TxInf>
      <RtrId>RETURN-1</RtrId>
      <OrgnlUETR>7a1c5e0d-2b4f-4c8a-9d36-51e8f0b7c924</OrgnlUETR>
      <RtrdIntrBkSttlmAmt Ccy="EUR">6.00</RtrdIntrBkSttlmAmt>
      <InstgAgt><FinInstnId><BICFI>FFFFAUS0</BICFI></FinInstnId></InstgAgt>
      <InstdAgt><FinInstnId><BICFI>AAAADEF0</BICFI></FinInstnId></InstdAgt>
      <RtrRsnInf><Rsn><Cd>FOCR</Cd></Rsn></RtrRsnInf>
    </TxInf>
  </PmtRtr>
</Document>
