# Pages of the manual contradicted each other

**Found by** an independent, model-run reading of the manual of 0.4.0, and a test of settlement for the receipt's size.

In each case one page was mistaken or lacked a condition that another had, so the page was corrected and the code stays.

| subject | what holds |
| --- | --- |
| a receipt of under 8 KB | A group's entry holds its legs and co-signatures, so its receipt had 172 KB. A request's first entry lists its duplicates. |
| a resent message's exit code | It is 1 if another file paid a row, although the gateway answers 200. |
| whose clock ends a reservation | A majority's for the expiry; also the own region's for a commit. |
| credit limits and the zero sum | They hold after every batch, and not between a group's legs or before a credit copy. |
| 200 for a saved outcome | Also for a reservation's successful step. |
| repeating a cancellation | 409 is final too. |
| changing a resend's other ID | Only the `TxId` may change. |
| 20,000 sessions and 96 MiB of buffers | Fewer under 4 GiB. |
| who approves | A region's operators approve all commands of its scope. |
| disk per entry | An alternate ID adds 27 bytes. |
| a joiner's bandwidth | It needs about 2 Gbit/s; `backfill_bytes_per_s` is the cap. |
| a replica without a live region of the genesis | It needs a seed or a bootstrap address in an added region. |
| the audit's temporary space | It is 8 bytes per entry and 55 per key; the changelog's figure was for one key. |
| the assumptions of safety | They include nothing about clocks. That word had been dropped. |
