# Leads on recovery, backups and monitoring

Independent, model-run tests suspected these. Those that were bugs have a file in [bugs/](bugs). The others follow.

## Refuted, or fixed by another change

| lead | finding |
| --- | --- |
| One damaged block in the longest disk's last segment hides its logged entries. | Each entry now comes from any log or block. `DamagedSourceRecoveryTest` damages every file of a lone disk, and loses none. |
| `recover` rejects a disk whose only snapshot has a flipped bit. | The same test covers it. |
| In a second recovery, a receipt of the first network lowers the proved size, or is named as a fork. | Such a receipt adds no claim, and the first recovery's prefix counts as proved. |
| A second recovery needs all entries of the first. | That loses nothing: [it stops](bugs/second-recovery-ignores-later-entries.md), and names the directory that has them. |
| `status --wait` succeeds while a recovery has every bank suspended. | It judges the replicas, which accept the commands that must precede `recover resume`. |
| `prepare` ignores the profile's state file and pins. | [It asks their voters](bugs/sign-misses-live-network.md). |
| A topology entry of the old network passes as one of the new. | `Issuer` and `TopologyChange` accept only positions from the recovery on. |
| A recovered network is admitted to its former store. | [`owner` names the network](bugs/two-networks-share-a-store.md). |
| `recover adopt` names the successor of the profile's region, not of a moved bank's home. | That is right for a kept move: `region` is only where a client connects first, and it finds the bank's home from there. After a void first move it gets `WRONG_REGION`, since `adopt` is offline and has no state. The manual has operators repeat the move. |
| The page does not say to run `bank migrate` again. | It does, and so does `adopt`. |
| Two extracted archives that fill each other's gaps need `--accept-loss`. | They should: [every archive](bugs/extract-stops-at-damage.md) shows that later entries existed. |
| For 30 s after a change of store, a disk's snapshot can name only the former one. | An offline command then fails, and names that store. The next snapshot ends that. After a disaster in that time, `recover extract` reads the new store without any snapshot. |
| The unit in `deploy/` makes a directory archive read-only. | The archive's page has the `ReadWritePaths` step. |
| `receipt verify` says that a region's addition is signed by that region. | `Issuer` names its endorsers. |
| The gateway's `/readyz` ignores the state file. | [It tests it](bugs/ready-without-payments.md). |
| Replicas that wait for admission raise `KestrelRegionRefusesWrites`. | [An empty ledger is incomplete](bugs/empty-voter-listed-complete.md), so they do not count. |

## Any one damaged file

`DamagedSourceRecoveryTest` deletes, truncates and changes each file of four sets of sources, with 12 seeds. The recovery kept every entry that another file had, and otherwise named the gap or the evidence. It found no further bug.

## Where no safe default exists

| risk | reason |
| --- | --- |
| A recovery forks a network that commits but is unreachable. | From the operators' machine, that network is indistinguishable from a destroyed one. Refusing on silence would forbid every real recovery. Every signature [asks all known voters](bugs/sign-misses-live-network.md), and the new network pays nothing until [a further command](bugs/recovery-revives-revoked-key.md). |
| Operators sign two recoveries. | They sign offline, with keys that may be in several places, and no ledger is left to record the first. A client that has adopted one refuses the other's genesis with its state file. |
| `receipt verify` with only the genesis accepts a forgery by over f keys of a lost region. | Its input is the genesis and the file, and the forger chooses the file. A true receipt from before the loss has the same form. Only later knowledge separates them, so with a profile a live region must confirm the receipt. |
| Backups are not encrypted. | Encryption needs a key that outlives every machine. One beside the backup protects nothing, and a lost one destroys the last copy of the ledger. So a backup's files are readable by their owner alone, and it holds no private key. |
| A snapshot of the volume keeps epoch keys. | A replica must read them after a power loss, so they are on its disk, and it cannot see a copy of that. |

## Reproducers that follow the steps of 0.4.0

Three reproducers pay after a recovery, and so need the new step `kestrel recover resume`. With only that step added, and the operator's profile for it, each passed once on real processes:
`days-before-recovery-empty`, `group-file-unusable-after-recovery` and `recovered-prefix-paid-twice`. The other reproducers of recoveries and backups were not run again.
