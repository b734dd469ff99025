# An independent test of the chart

A model that had not written [the Helm chart](../ops/helm) tried to break it, and then followed the manual as a new user. The chart ran on the tests' control plane: Kubernetes 1.34, Helm 4.2, and a stand-in for the kubelet.
No fault lost a volume or founded a cluster twice. Several left a cluster that would fail at each pod's next start, long after the command that caused it.

## What broke

| Tried | What happened | Now |
|---|---|---|
| `helm rollback` to the first revision | It succeeded, and took `founding` out of the cluster file. The only check read that file, so the next upgrade could change `partitions` | refused |
| `helm uninstall` | It took that file too, and left the volumes unguarded | the ConfigMap `RELEASE-founding` stays, and an install must match it |
| another `settings.request_ttl_s` | accepted, though a node refuses its folder then | refused |
| another `partitions` before the founding | accepted, and the new pods exited. A node writes its shape in its volume when it first starts | refused |
| `settings.memory_bm`, `home_zone: 3`, `rebalance: 0` | written to the live cluster file, which the program refuses | the schema has the program's names and ranges, and a test compares them |
| an empty `partitions:`, `id:`, `zones:` or `clusterDomain:` | installed, with `partitions = 0`, a broken file or no StatefulSet. Helm deletes a null value before it checks the schema | they are required |
| the release names `shop.v2`, `1shop` and `on` | half installed, or read as a boolean | the first two are refused, and the third works |
| `roll` after a mistyped image | it could never go on, since it waits for pods that keep the mistake until they are deleted | it first deletes the pods in which no node runs |
| a `roll` that stops | it hid the status that said why | it prints that |
| `kubectl delete pods`, as `roll` ran it | it hung in 3 of 12 tries, with pods that the StatefulSet replaces at once | `roll` waits by itself. No test shows this race reliably |
| a larger `storage` | Kubernetes refuses the StatefulSets, after the rest has been applied | [the guide](../docs/kubernetes.md#when-something-happens) has the steps |

## Stopping a rollback

A rollback applies stored manifests, so no check in a template runs.

| Option | Verdict |
|---|---|
| make the cluster file immutable | the settings could never change |
| a founded file that overrides the first, in a projected volume | it rests on the kubelet's order of sources, which the stand-in cannot test |
| a `pre-rollback` hook that is invalid | it would break `helm template` into `kubectl apply`, and rollbacks before the founding |
| **a `pre-rollback` hook with the name of the immutable ConfigMap** | chosen. It clashes exactly when the cluster is founded |

Its cost is that Helm leaves the release as `pending-rollback`, and takes no upgrade until a rollback to the deployed revision.

**A wrong guess.** A mistyped `founding` looked like a matter of correcting the value. But once the nodes have seen a wrong pin they count as empty, and `init` refuses them. They hold no data yet, so the guide says to begin anew.

## What held

- With every volume emptied, `init` refused to found the cluster again, with or without a cluster file of its own.
- A zone's sequencer and replica caught up on new volumes. Renewed certificates were loaded with no restart.
- Deleting the StatefulSets with `--cascade=orphan` let `storage` change, and restarted no pod.
- With 1,024 partitions and the longest release name, the cluster file has 1,037,515 bytes in a namespace of 16 letters. That is just under a ConfigMap's limit, so a longer namespace would exceed it.

## The manual

The first trade, the tutorial, and the pages on deploying, the proxy, reads, watches and upgrading were run as written. Each of the three machines was a network namespace with its own overlay of `/etc`, `/usr` and `/var`.
`apt` installed the package there, the nodes ran as its user, and a real Prometheus scraped all 15. An upgrade from 0.2.1, with one host going back midway, lost none of 97 payments, of which the slowest waited 3.1 s.

| Found | Kind |
|---|---|
| A read with a `min_epoch` that the cluster had not reached was answered from an earlier epoch | the program |
| `lockstep watch` waited in silence on a cluster of format 18 | the program |
| `status` said `slow disk` of syncs of 6.4 ms, against a sibling's 6.0 | the program |
| The guide's machines had exactly the memory of the nodes' budgets | the manual |
| The guide puts the root token in a folder of the checkout that git did not ignore | the repository |
| A proxy exits if it finds no cluster, and a command reaches it only without `LOCKSTEP_CA` | the manual |
| Over HTTP one bad prefix refuses all of a call's watches, and `forbidden` was not listed | the manual |

## Not run

A real kubelet, scheduler, storage driver or DNS, and so the growth of a real volume. Helm 3, Argo CD, `envFrom` and the sidecar. SSH and systemd, for which scripts stood in, though `systemd-analyze verify` accepts the units.
The image was built and its files traded in a `chroot` as its user, but no container engine ran it. The packages held the program of `make build`, and not that of `make fast`.
