# Labels on data directories

Replicas that were started with a staging genesis appended batches of that network to their real chain. No test had ever given a replica
the wrong file: every test built the genesis, the keys and the data together.

| question | choice |
| --- | --- |
| A label, or a check of the content at each start? | A label. A new directory has no content to check, and reading the whole log twice would slow each start. The content is checked once, where the label is absent or damaged. |
| `init` runs before the genesis exists. | It labels a first voter with its identity alone. The first start must then find that identity in the genesis; otherwise a wrong genesis would claim the only copy of the first epoch keys. |
| Whose are unlabelled data? | The headers in the snapshot and the log give the network, the stored proposals give the cluster, and the member that registered the epoch keys gives the identity. Without keys and a log, as in a backup, they are anybody's. |

`ledger export` shared its scanner with the audit, but ignored unreadable bytes, because a running replica may be writing them. The scanner now reads such
a block a second time, and the export fails if it is still unreadable. A checksum cannot show that a whole file is missing, so the export and the audit also
compare the entries with the newest snapshot's size and root.
