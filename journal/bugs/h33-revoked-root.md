# H33. Without the root token, `resize --dir` failed and `up` never got ready

**Found by** an independent test of access control, by a model.

**How it showed.** The operator revoked the root token, as the guide advises. `resize --dir` was then refused, and after an earlier shrink `up` waited for the retired replicas.

**Cause.** Both always sent `certs/root.token`, and `up` hid the refusal.

**Fix.** `resize --dir` tries the caller's token first. It falls back on the root token, so that a shell with another cluster's token works as in 0.2.0.
`up` needs no token: a serving node's answer to `/readyz` says how many partitions and lanes are active.

**Where else.** `up` also uses the root token to found a new cluster, in which it cannot have been revoked.

**Test.** `revoked_root.py`.

**Cost.** A caller without a token can learn those two numbers.
