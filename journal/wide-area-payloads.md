# How batches cross between regions

**Problem.** Every replica needs every batch. Wide-area bandwidth is the scarce resource, and any sender or receiver may withhold. The goal is at
most 1.3 copies per region pair.

**Options.** All three are behind `PayloadRouting`, share one repair protocol, and are drawn by the campaign's seeds, also mixed in one network.
3,000 seeds pass. n and f are the receiving cluster's.

| `wide_area_payloads` | model | copies, by arithmetic | local messages per batch at n = 13 |
| --- | --- | --- | --- |
| `one_copy` | | 1 | 12 |
| `redundant_copies` | GeoBFT, Hamava | f + 1: 2 to 5 | 60 |
| `erasure_coded` | MassBFT | n / (n − f): 1.33 to 1.44, and proofs | 156 |

The chunks use Hadoop's Reed–Solomon coder, which needs none of Hadoop's dependencies; the distribution holds only the coder (62 KB of a 4.9 MB jar). Any n − f chunks suffice. That is the cheapest useful code:
parity for f liars on both sides would cost 2 to 2.6 copies here. Repair covers what it does not.

## Measurements

`kestrel bench` with 7, 4 and 4 voters in Frankfurt, Singapore and Sydney, at 4,000 transfers/s and 1.4 per signature, for 30 s after a warm-up of 25 s.
Each table is from one virtual machine with 8 cores of an AMD EPYC and a virtual disk, with the variants in rotation. The replicas use about 6 of
the cores. Copies are the sum of `wan_bytes_sent` over the sum of each region's `imported_bytes`, so they include statuses and the start-up. No run had a violation.

**Healthy**, on `cb631ae` before a rebase:

| variant | copies | worst-region p50, ms | p99, ms | replicas' CPU, s |
| --- | --- | --- | --- | --- |
| `one_copy` | 1.24, 1.02, 1.10 | 318, 320, 314 | 364, 383, 371 | 429, 387, 391 |
| `redundant_copies` | 2.27, 2.29, 2.29 | 315, 314, 318 | 366, 367, 376 | 387, 389, 391 |
| `erasure_coded` | 1.63, 1.58, 1.58 | 339, 331, 337 | 442, 438, 419 | 403, 402, 409 |

CPU time says little, because the batch interval grows when cores are short: a variant that costs more per batch makes fewer batches and has a
higher p50. A repetition on `8ab7240` met a contended host. Its p99 was 574, 583 and 472 ms for `one_copy`; 652, 556 and 541 ms for `redundant_copies`; and 572, 546 and 576 ms for
`erasure_coded`. `one_copy` then sent 1.24 to 1.27 copies.

**Withholding**, on `8ab7240` before a rebase. f followers of every cluster give half of their peers no batch or chunk, and choose other peers every 4 s.

| variant | copies | worst-region p99, ms | simulated: one sender stops, highest latency |
| --- | --- | --- | --- |
| `one_copy` | 1.31, 1.73, 1.65 | 787, 440, 574 | 472 ms instead of 230 ms, once |
| `redundant_copies` | 2.49, 2.35, 2.37 | 590, 364, 429 | unchanged |
| `erasure_coded` | 1.79, 2.06, 1.63 | 515, 483, 487 | unchanged |

For these runs `WithholdingNetwork` was cut down to batches and chunks. The whole `withhold` behavior also keeps back votes and checkpoint signatures, and that hid the difference:
852, 437 and 798 ms; 814, 820 and 830 ms; and 615, 895 and 817 ms, in the table's order. The checkpoint signatures cost the difference, as a [later review](review.md#a-withholding-voter) found.

**Thin link**, on the same commit. Each replica in Sydney is capped. Frankfurt's chain needs about 2 Mbit/s and Singapore's 1.6.

| variant | Sydney's p99 at 3 Mbit/s, ms | then at 1.9 Mbit/s | the others' worst p99 at 1.9 Mbit/s |
| --- | --- | --- | --- |
| `one_copy` | 415, 396, 385 | refuses writes | 421, 491, 376 |
| `redundant_copies` | 445, 391, 5,891 | refuses writes | 302, 312, 308 |
| `erasure_coded` | 573, 383, 433 | 399, 406, 375 | 309, 306, 268 |

The cap is per replica, which favours chunks. On a link that a region shares, they would need 1.6 times the bandwidth of one copy; that was not run.

## Choice

`one_copy`. It is the only one within 1.3 copies, and none is faster while relays are correct. A relay's failure costs it one or two round trips, once per relay. `redundant_copies` removes most of that,
for 2.3 copies here and about 3 on the default topology, by arithmetic. `erasure_coded` alone survives a cap below one chain's rate, and costs 20 ms at the median and 60 ms at p99.

[exchange-repair.md](exchange-repair.md) has the faults that these runs exposed in the repair.
