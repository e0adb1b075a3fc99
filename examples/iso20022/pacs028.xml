<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.028.001.03">
  <FIToFIPmtStsReq>
    <GrpHdr>
      <MsgId>MSG-0103</MsgId>
      <CreDtTm>2025-01-07T09:30:00Z</CreDtTm>
    </GrpHdr>
    <TxInf>
      <OrgnlUETR>7a1c5e0d-2b4f-4c8a-9d36-51e8f0b7c924</OrgnlUETR>
    </TxInf>
  </FIToFIPmtStsReq>
</Document>
