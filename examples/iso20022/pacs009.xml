<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.009.001.08">
  <FICdtTrf>
    <GrpHdr>
      <MsgId>MSG-0102</MsgId>
      <CreDtTm>2025-01-07T09:30:00Z</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <CdtTrfTxInf>
      <PmtId>
        <EndToEndId>FUNDING-17</EndToEndId>
        <TxId>TX-0017</TxId>
      </PmtId>
      <IntrBkSttlmAmt Ccy="EUR">20.00</IntrBkSttlmAmt>
      <Dbtr><FinInstnId><BICFI>AAAADEF0</BICFI></FinInstnId></Dbtr>
      <Cdtr><FinInstnId><BICFI>FFFFAUS0</BICFI></FinInstnId></Cdtr>
    </CdtTrfTxInf>
  </FICdtTrf>
</Document>
