# Certificates and ordinary files

**The issuer.** A renewal rebuilt the CA's name from the cluster's id, so a new id or an outside CA gave certificates that nothing trusted. It now finds the certificate in `ca.pem` that belongs to `ca.key`,
and takes the name, the chain and the latest end from there. Expiry was learnt by verifying at a far date and reading the error, which told only the first certificate's end. It is now the earliest end in the chain.
The root counts, because OpenSSL and Go check its dates though rustls does not.

**Changing the CA** meant a new folder, which forgot `hosts`, so clients refused every replaced machine. Options:

- Tell people to copy `hosts`. Forgetting it would still fail late.
- Ask the running cluster for its addresses. `certs` should work on a machine that reaches nothing.
- Carry the hosts in `root.hash`. That file would then change with every replacement.
- **Change the CA in place, with `--new-ca`.** The old way is refused, and a replaced node does not start with a certificate that lacks its host.

The new CA gets a name of its own, so that no client has to choose between two CAs of one name.

**Text.** One call of `encoding_rs` reads the cluster file, PEM files and tokens, which also covers the UTF-16 that PowerShell's `>` writes. Marks in the middle are dropped too:
after `cat`, one would hide the second CA without a word. JSON bodies stay UTF-8, as the standard demands, and the error now says so.

**`data` on another volume.** Setting a store aside renamed `data`, which moves a link and fails on a mount point. Refusing such folders would have stopped deployments that work.
The files now move into `data/doubted.partial`, which gets its number once all are there. A start finishes an interrupted move before it opens anything, so no half store is ever used.
A store counts as absent if `data` holds only such folders and `lost+found`. Otherwise a replica on a fresh volume would not know that it has lost its store.
