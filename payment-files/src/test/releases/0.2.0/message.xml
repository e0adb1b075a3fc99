<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08">
  <FIToFICstmrCdtTrf>
    <GrpHdr>
      <MsgId>MSG-0001</MsgId>
      <CreDtTm>2025-01-07T09:30:00Z</CreDtTm>
      <NbOfTxs>3</NbOfTxs>
      <TtlIntrBkSttlmAmt Ccy="USD">282.50</TtlIntrBkSttlmAmt>
      <IntrBkSttlmDt>2025-01-07</IntrBkSttlmDt>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <CdtTrfTxInf>
      <PmtId>
        <EndToEndId>INVOICE-4711</EndToEndId>
        <UETR>3f2b8c1e-5d4a-4b6f-9a7c-0e1d2c3b4a59</UETR>
      </PmtId>
      <IntrBkSttlmAmt Ccy="USD">250.00</IntrBkSttlmAmt>
      <ChrgBr>SLEV</ChrgBr>
      <Dbtr><Nm>Anna Müller</Nm></Dbtr>
      <DbtrAgt><FinInstnId><BICFI>AAAADEF0</BICFI></FinInstnId></DbtrAgt>
      <DbtrAgtAcct><Id><Othr><Id>2</Id></Othr></Id></DbtrAgtAcct>
      <CdtrAgt><FinInstnId><BICFI>BBBBDEF0</BICFI></FinInstnId></CdtrAgt>
      <CdtrAgtAcct><Id><Othr><Id>4</Id></Othr></Id></CdtrAgtAcct>
      <Cdtr><Nm>Chidi Okafor</Nm></Cdtr>
      <RmtInf><Ustrd>Invoice 4711</Ustrd></RmtInf>
    </CdtTrfTxInf>
    <CdtTrfTxInf>
      <PmtId>
        <EndToEndId>NOTPROVIDED</EndToEndId>
        <TxId>TX-20250107-0002</TxId>
      </PmtId>
      <IntrBkSttlmAmt Ccy="USD">12.50</IntrBkSttlmAmt>
      <ChrgBr>SLEV</ChrgBr>
      <Dbtr><Nm>Anna Müller</Nm></Dbtr>
      <DbtrAgt><FinInstnId><BICFI>AAAADEF0</BICFI></FinInstnId></DbtrAgt>
      <DbtrAgtAcct><Id><Othr><Id>2</Id></Othr></Id></DbtrAgtAcct>
      <CdtrAgt><FinInstnId><BICFI>FFFFAUS0</BICFI></FinInstnId></CdtrAgt>
      <CdtrAgtAcct><Id><Othr><Id>4</Id></Othr></Id></CdtrAgtAcct>
      <Cdtr><Nm>João Araújo</Nm></Cdtr>
      <RmtInf><Ustrd>Rent for January</Ustrd></RmtInf>
    </CdtTrfTxInf>
    <CdtTrfTxInf>
      <PmtId>
        <EndToEndId>INVOICE-4712</EndToEndId>
        <TxId>TX-20250107-0003</TxId>
        <UETR>5a2b8c1e-5d4a-4b6f-9a7c-0e1d2c3b4a59</UETR>
      </PmtId>
      <IntrBkSttlmAmt Ccy="USD">20.00</IntrBkSttlmAmt>
      <InstdAmt Ccy="EUR">18.50</InstdAmt>
      <ChrgBr>SLEV</ChrgBr>
      <Dbtr><Nm>Anna Müller</Nm></Dbtr>
      <DbtrAgt><FinInstnId><BICFI>AAAADEF0</BICFI></FinInstnId></DbtrAgt>
      <DbtrAgtAcct><Id><Othr><Id>2</Id></Othr></Id></DbtrAgtAcct>
      <CdtrAgt><FinInstnId><BICFI>FFFFAUS0</BICFI></FinInstnId></CdtrAgt>
      <CdtrAgtAcct><Id><Othr><Id>4</Id></Othr></Id></CdtrAgtAcct>
      <Cdtr><Nm>João Araújo</Nm></Cdtr>
      <RmtInf><Ustrd>Invoice 4712</Ustrd></RmtInf>
    </CdtTrfTxInf>
  </FIToFICstmrCdtTrf>
</Document>
