# P41. Clients refused a sound `ca.pem`

**Found by** an independent test of the clients, by a model. TypeScript could not connect with only an intermediate CA in the file, and only Rust read one in UTF-16.

**Cause.** Node demands a chain up to a root by default. Three clients stripped only UTF-8's byte order mark.

**Fix.** TypeScript allows a partial chain, which Node honours from 20.18. Older ones need the root. All three drop whatever is not printable ASCII, in place of the mark.

**Test.** `clients_refuse_sound_ca.py`, and its case `utf16`. Both show without the fix.
