# Containers

**Problem.** There was no image or manifest. A repeated `init` failed, so no start script could call it, and a key from a mounted secret was refused for its mode.

| question | choice | rejected |
| --- | --- | --- |
| Where does a first voter's identity come from? | `init` generates it on the volume, and the operator copies it into the secret afterwards. `--identity-key-file` excludes `--first-voter`. | Keys in the secret first, and `--first-voter` while no genesis is mounted. A lost volume and a missing config map would then format an old identity to vote without a restart nonce. |
| When does a repeated `init` succeed? | If every file that it would create exists, for the same name, addresses and identity. | Completing a partial directory: it cannot be told from one that lost its data. |
| Which modes may a key have? | Also 0440, if root owns it. A secret with an `fsGroup` is mounted so. | Any group's access: a user's own key would then be accepted with a shared group. |
| How do pods roll? | `OnDelete`, and evictions under a budget. | `RollingUpdate` ignores the budget, and with `Parallel` it does not wait for pods of lower ordinals. `OrderedReady` cannot start a region, since no pod is ready without a quorum. Both by argument. |

## What ran

- `bin/check-container`, in CI: four replicas, each as process 1 of a namespace, with user 54321 and a read-only root. One restarts on its volume, and one on an empty volume with its key from a file of mode 0440. The quorum then needs that voter, and commits.
- The manifest, once, against kube-apiserver and kube-controller-manager 1.34.3, with strict validation and the `restricted` pod security level. It created four pods. With their readiness set by hand,
  one eviction succeeded, a second was refused, all were refused while every pod was unready, and the next succeeded once all were ready.

**Not run:** `docker build`, a kubelet, the probes, the volumes' ownership, and routes between clusters. No container engine was available.
