# Honour or refuse

**Problem.** Other databases' bug reports, tried on Lockstep, showed writes that committed with another meaning: gzip stored as the value, `If-None-Match: *` overwriting a row,
a `DELETE` ignoring the checks in its body, and `["coins"]` read as an id. Reading the code found more of the kind: `Idempotency-Key`, a form's wrapper stored as a value, unknown protobuf fields,
two members of a `oneof`, a second message in a unary call, an id on a roll-back that then ran twice, `--id ""`, and `https://` sent in the clear.

**Headers.** Honouring them would give conditions and ids a second spelling, and gzip a second size to budget. So they are refused, with what to send instead.
A list of allowed headers was rejected: proxies and tracing add their own, which change nothing. A `GET` keeps the headers that HTTP lets a server answer in full.

**Protobuf.** Skipping unknown fields is the format's rule, but in a request it lets an older node drop a newer client's condition. Options:

| Option | Cost |
|---|---|
| decode through reflection | allocations for every field of every trade |
| walk each request along the schema | a second pass over every trade |
| **compare `encoded_len` with the bytes received, and walk only if they differ** | a sum of lengths |

Refusing on the difference alone would be wrong, since some encoders write default values. The price: upgrade nodes before clients use a new field.

**An id on a change to a module** is refused only with `version` 0. With a version the repeat is harmless, which is what the id asked for.

**Secrets.** `certs` judged a folder by `ca.pem` and `root.hash` alone. It now refuses a folder that is half there. For `root.token`, refusing would have broken the documented way to replace a lost token,
and deriving the hash again would have left a leaked token in force. So the old one is copied to `old-N`.

**Lost output** has exit code 10, and not 1: after a committed call, a script that read 1 as "nothing happened" would pay again. A closed pipe stays harmless, except for a new token, which is then revoked.
