<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
<GrpHdr><MsgId>M1</MsgId><CreDtTm>2025-01-07T09:30:00Z</CreDtTm><NbOfTxs>4</NbOfTxs>
<IntrBkSttlmDt>2025-01-07</IntrBkSttlmDt><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
<CdtTrfTxInf><PmtId><EndToEndId>NOTPROVIDED</EndToEndId><TxId>TX-121</TxId><UETR>3f2b8c1e-5d4a-4b6f-9a7c-000000000121</UETR></PmtId>
<IntrBkSttlmAmt Ccy="EUR">1.21</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr><Dbtr><Nm>Anna</Nm></Dbtr>
<DbtrAgt><FinInstnId><BICFI>AAAADEF0</BICFI></FinInstnId></DbtrAgt><DbtrAgtAcct><Id><Othr><Id>1</Id></Othr></Id></DbtrAgtAcct>
<CdtrAgt><FinInstnId><BICFI>BBBBDEF0</BICFI></FinInstnId></CdtrAgt><CdtrAgtAcct><Id><Othr><Id>3</Id></Othr></Id></CdtrAgtAcct>
<Cdtr><Nm>Chidi</Nm></Cdtr><RmtInf><Ustrd>rent</Ustrd></RmtInf></CdtTrfTxInf>
<CdtTrfTxInf><PmtId><EndToEndId>NOTPROVIDED</EndToEndId><TxId>TX-122</TxId></PmtId>
<IntrBkSttlmAmt Ccy="EUR">1.22</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr><Dbtr><Nm>Anna</Nm></Dbtr>
<DbtrAgt><FinInstnId><BICFI>AAAADEF0</BICFI></FinInstnId></DbtrAgt><DbtrAgtAcct><Id><Othr><Id>1</Id></Othr></Id></DbtrAgtAcct>
<CdtrAgt><FinInstnId><BICFI>BBBBDEF0</BICFI></FinInstnId></CdtrAgt><CdtrAgtAcct><Id><Othr><Id>3</Id></Othr></Id></CdtrAgtAcct>
<Cdtr><Nm>Chidi</Nm></Cdtr><RmtInf><Ustrd>rent</Ustrd></RmtInf></CdtTrfTxInf>
<CdtTrfTxInf><PmtId><EndToEndId>NOTPROVIDED</EndToEndId><UETR>3f2b8c1e-5d4a-4b6f-9a7c-000000000123</UETR></PmtId>
<IntrBkSttlmAmt Ccy="EUR">1.23</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr><Dbtr><Nm>Anna</Nm></Dbtr>
<DbtrAgt><FinInstnId><BICFI>AAAADEF0</BICFI></FinInstnId></DbtrAgt><DbtrAgtAcct><Id><Othr><Id>1</Id></Othr></Id></DbtrAgtAcct>
<CdtrAgt><FinInstnId><BICFI>BBBBDEF0</BICFI></FinInstnId></CdtrAgt><CdtrAgtAcct><Id><Othr><Id>3</Id></Othr></Id></CdtrAgtAcct>
<Cdtr><Nm>Chidi</Nm></Cdtr><RmtInf><Ustrd>rent</Ustrd></RmtInf></CdtTrfTxInf>
<CdtTrfTxInf><PmtId><EndToEndId>NOTPROVIDED</EndToEndId><TxId>TX-124</TxId><UETR>3f2b8c1e-5d4a-4b6f-9a7c-000000000124</UETR></PmtId>
<IntrBkSttlmAmt Ccy="EUR">1.24</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr><Dbtr><Nm>Anna</Nm></Dbtr>
<DbtrAgt><FinInstnId><BICFI>AAAADEF0</BICFI></FinInstnId></DbtrAgt><DbtrAgtAcct><Id><Othr><Id>1</Id></Othr></Id></DbtrAgtAcct>
<CdtrAgt><FinInstnId><BICFI>BBBBDEF0</BICFI></FinInstnId></CdtrAgt><CdtrAgtAcct><Id><Othr><Id>3</Id></Othr></Id></CdtrAgtAcct>
<Cdtr><Nm>Chidi</Nm></Cdtr><RmtInf><Ustrd>2027.10</Ustrd></RmtInf></CdtTrfTxInf>
</FIToFICstmrCdtTrf></Document>
