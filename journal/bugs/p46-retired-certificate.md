# P46. Status did not warn of a retired registrar's certificate

- **Found by** an independent test of the operator's tools, by a model.
- **How it showed.** After a shrink, a retired registrar's certificate had two days left, and `status` said "every node is serving".
- **Cause.** The headline looked only at the active nodes.
- **Fix.** It includes retired registrars, for certificates and for disks that are nearly full.
- **Elsewhere.** The flags for a stalled or full store describe checkpoints, which a retired replica does not take.
- **Test.** `retired_certificate_unannounced`.
- **Cost.** None.
