<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08">
  <FIToFICstmrCdtTrf>
    <GrpHdr>
      <MsgId>MSG-0101</MsgId>
      <CreDtTm>2025-01-07T09:30:00Z</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <CdtTrfTxInf>
      <PmtId>
        <EndToEndId>INVOICE-4712</EndToEndId>
        <UETR>7a1c5e0d-2b4f-4c8a-9d36-51e8f0b7c924</UETR>
      </PmtId>
      <IntrBkSttlmAmt Ccy="EUR">10.00</IntrBkSttlmAmt>
      <ChrgBr>SLEV</ChrgBr>
      <Dbtr><Nm>Anna Müller</Nm></Dbtr>
      <DbtrAgt><FinInstnId><BICFI>AAAADEF0</BICFI></FinInstnId></DbtrAgt>
      <CdtrAgt><FinInstnId><BICFI>FFFFAUS0</BICFI></FinInstnId></CdtrAgt>
      <Cdtr><Nm>Chidi Okafor</Nm></Cdtr>
      <RmtInf><Ustrd>Invoice 4712</Ustrd></RmtInf>
    </CdtTrfTxInf>
  </FIToFICstmrCdtTrf>
</Document>
