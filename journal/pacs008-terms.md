# Paying only what a pacs.008 orders

## Problem

Release 0.3.0 read the elements that it needed and skipped the rest. It paid a message before its `FrTm`, after its `RjctTm`, as an informational `COPY`, with the date `2026-02-30`
and with the amount `125E-2`. It refused valid files: over 100,000 escapes hit the JDK's entity limits, and any element named `Document` counted as a second message.
Earlier fixes had each added one element (`SttlmMtd`, the date, repeats). This time every element of the message and its header was decided.

## The rule

The ledger does one thing: it moves `IntrBkSttlmAmt` between the two agents' accounts, now, without a deadline. An element that orders something else refuses the file. `SettlementTerms` has the checks.

| element | decision | reason |
| --- | --- | --- |
| `AppHdr/CpyDplct` | refuse | `COPY`, `CODU` and `DUPL` all mark a message that is for information. |
| `PssblDplct` | honour | The IDs pay it at most once. |
| `BizPrcgDt` | refuse if in the future | |
| `MsgDefIdr` | refuse another message's name | |
| `Rltd` | ignore | It is another message's header, with its own `CpyDplct`. |
| `CharSet`, `Fr`, `To`, `BizMsgIdr`, `BizSvc`, `MktPrctc`, `CreDt`, `Prty`, `Sgntr` | ignore | They address and label the message. The bank's key authorizes the payment. |
| `GrpHdr/MsgId`, `CreDtTm` | no effect | `MsgId` returns in the report. |
| `BtchBookg` | no effect | It requests a form of booking, and changes no amount. |
| `NbOfTxs`, `CtrlSum`, `TtlIntrBkSttlmAmt` | check | |
| `IntrBkSttlmDt`, in either position | refuse if in the future | A past date must pass, or a file could not be repeated on the day after a crash. |
| `SttlmMtd` | refuse `COVE`, `INGA` | The money would move twice. |
| the three reimbursement agents and their accounts | refuse | They belong to `COVE`. |
| `SttlmAcct` | must be the debited account | Otherwise the message names two accounts to debit. |
| `ClrSys`, `PmtTpInf/ClrChanl`, `InstgAgt`, `InstdAgt`, `DbtrAgt`, `CdtrAgt` | no effect | The network has no clearing system code, and no directory of BICs, to compare them with. |
| `InstrPrty`, `SttlmPrty`, `SvcLvl`, `LclInstrm`, `CtgyPurp` | no effect | There is no queue, and only one service. |
| `PmtId` | honour | `UETR` and `TxId` identify the payment. |
| `SttlmTmIndctn` | refuse | It says that a system has already debited or credited the payment. |
| `SttlmTmReq/FrTm` | refuse until then | It needs `IntrBkSttlmDt`: with an offset, "today" has two readings. |
| `RjctTm`, `TillTm`, `CLSTm` | refuse always | See below. |
| `AccptncDtTm`, `PoolgAdjstmntDt`, `PrvsInstgAgt1` to `3` | no effect | They describe earlier steps. |
| `InstdAmt`, `XchgRate`, `ChrgBr`, `ChrgsInf` | no effect | `IntrBkSttlmAmt` is the amount after conversion and charges. |
| `IntrmyAgt1` to `3` and their accounts | refuse | The money should go to the intermediary, and `CdtrAgtAcct` is then a number in its books. |
| `DbtrAgtAcct`, `CdtrAgtAcct` | honour; refuse another `Ccy` | |
| parties, their accounts, `Purp`, `RltdRmtInf`, `RmtInf` | hash | They tell two payments apart. |
| `InstrForCdtrAgt`, `InstrForNxtAgt`, `RgltryRptg`, `Tax`, `SplmtryData` | no effect | They are for the payee's bank, which gets the message separately. |

**Deadlines.** The first plan was to accept a future deadline, and to stop sending one timeout before it. That bounds the chain time of the batch, but not its execution:
a certified batch waits while a majority of regions is down, and then settles. It would also refuse the repeat of a half-paid file after the deadline, which is how a bank gets its results.
Honouring a deadline needs an expiry that execution checks against the network time. Until a transfer has one, the file is refused.

## Schema validation

| option | result |
| --- | --- |
| Prowide's validation | Commercial. |
| A library that ships ISO's XSDs | The one candidate found on Maven Central is GPL-3.0. |
| Committing the XSDs | The project commits no third-party files. |
| `JAXBContext.generateSchema` on Prowide's model | 560 ms, and it drops every code list and choice. |
| Reflection on that model, plus a table of facets | Chosen. The JDK's `ValidatorHandler` then validates the SAX stream, so memory stays constant. |

`Iso20022VectorsTest` compares the generated schema with ISO's, path by path: order, occurrences, codes, lengths and patterns are equal. The header is not validated against its schema;
the three fields that can refuse a file are checked in any namespace, since envelopes rename it.

JAXB no longer reads messages. It accepted that date and that exponent, and kept the last of repeated elements.

Validation cost nothing overall. A dry run of 200,000 transactions (130 MB, heap of 96 MB, 4 cores, three alternating runs) took 9.3 to 10.5 s, against 9.9 to 10.6 s in 0.3.0.
Two transactions took 0.8 to 1.3 s, against 1.0 to 1.2 s.

Two traps:

- The JDK's validator counts UTF-16 units, so it refused a valid identifier of 35 supplementary characters. The parser withholds low surrogates from it.
- XML 1.1 admits `&#1;`, which the XML 1.0 report cannot repeat. ISO 20022 uses XML 1.0, so 1.1 is refused.

Decimals in details are hashed in one spelling. Earlier releases already normalized plain decimals in the details hash, so it stays equal for them.

## CSV

Scientific notation is accepted only if its digits reach the minor unit: `9.995E+01` is exact, but a spreadsheet also writes 1,254.30 as `1.25E+03`.
A row of totals is checked rather than skipped, so it also detects a lost row. A payee may be named Total, so the label must be the row's first text.
