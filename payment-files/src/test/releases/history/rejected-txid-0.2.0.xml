<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
<GrpHdr><MsgId>M1</MsgId><CreDtTm>2025-01-07T09:30:00Z</CreDtTm><NbOfTxs>1</NbOfTxs>
<IntrBkSttlmDt>2025-01-07</IntrBkSttlmDt><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
<CdtTrfTxInf><PmtId><EndToEndId>NOTPROVIDED</EndToEndId><TxId>TX-221</TxId></PmtId>
<IntrBkSttlmAmt Ccy="EUR">4.04</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr><Dbtr><Nm>Anna</Nm></Dbtr>
<DbtrAgt><FinInstnId><BICFI>AAAADEF0</BICFI></FinInstnId></DbtrAgt><DbtrAgtAcct><Id><Othr><Id>1</Id></Othr></Id></DbtrAgtAcct>
<CdtrAgt><FinInstnId><BICFI>BBBBDEF0</BICFI></FinInstnId></CdtrAgt><CdtrAgtAcct><Id><Othr><Id>3</Id></Othr></Id></CdtrAgtAcct>
<Cdtr><Nm>Chidi</Nm></Cdtr><RmtInf><Ustrd>tax</Ustrd></RmtInf></CdtTrfTxInf>
</FIToFICstmrCdtTrf></Document>
