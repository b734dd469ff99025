# P14. A row with huge deposits stopped an export from being imported

**Found by** an independent test that went by other systems' bug reports, by a model.

**How it showed.** A value of 256 KiB with deposits of over 64 bits behind it was refused, and with it the whole file.

**Cause.** The import put the text and deposited the sum, but a deposit has 64 bits and a sum 128.

**Fix.** From format 18, an update may put whatever a row can hold. Several deposits would not do, since each counts as a write of the whole value. A sum that fits 64 bits still goes as a deposit, so that such files load before an upgrade is finalised.

**Elsewhere.** Every key that a cluster stores passes the import's check, and the longest escaped line is under half of its limit.

**Tests.** `an_export_loads_into_another_shape…` has such a row, and the script is `export_cannot_be_imported.py`. **Cost.** None.
