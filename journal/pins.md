# Starting after a year of epochs

**Problem.** A year has 175,000 changes. A new replica needed 30 s on 8 cores to verify them, and a new client 14 s on 16. Pins existed, but a replica's was an optional flag, and commands and the gateway had none.

| option | verdict |
| --- | --- |
| Voters sign links that skip many epochs | Their keys would have to outlive their epoch, and [erasing them](erasing-epoch-keys.md) is what makes a removed voter harmless. |
| Pins in `bootstrap.txt` | That file is documented as needing no trust, so existing channels for it may be unauthenticated. |
| Operators sign the pins | The genesis has only the first operators, whose keys are rotated too. |
| **`pins.txt` beside the genesis** | It travels with the genesis, and every Java program finds it without an option. |

A line of another network is ignored, so that a file from before a recovery cannot keep a replica from starting. Added regions are not covered.

**Result.** [A client](../docs/sdk-settings.md#speed) with a day-old file had a receipt within 3 s, against 57 s to connect without it. A replica's start from a pin was not timed again.
At first a pin did not help to verify a receipt file, which followed every epoch from the genesis. `MembershipArchive` now starts a segment at the pin: 0.25 s instead of 88 s, in one run on 3 quiet cores.
A receipt from before the pin, or of an added region, still takes the long path. The command at first did not pass its pins to that class; the benchmark calls the class directly, so a model-run test found it.

**Restarts.** A replica read every proof before it was complete: 413 MB a year. It now reads at most 8,192, and a truncated file shows without a read. The slow cycle starts where the clock says, and covers a year's proofs in 46 minutes.
Until then a damaged old proof can go unnoticed during a handover, as a damaged old entry can.

**Completion.** The backfill of proofs took 228 s on one thread. It now follows all regions' chains at once, which was not timed. One region's chain is still sequential.
