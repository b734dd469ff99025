# P45. An upgrade never settled in a cluster that had shrunk

- **Found by** an independent test of upgrades, by a model.
- **How it showed.** After `upgrade finalise`, `status` said *settling* for good, and the guide bars the next upgrade until that ends. The folders of retired registrars stayed at `17-18`.
- **Cause.** A folder settles once its node has stored an epoch of the new format. A retired registrar gets no epochs.
- **Fix.** Once the format is in force, `finalise` tells the retired registrars to settle. They replay nothing, and a partition that joins again begins at a later epoch.
- **Rejected.** If `status` left them out, the next format's build would still refuse their folders. A replica cannot settle merely because it is empty, since it may then fetch a state with older tasks.
- **Test.** `retired_registrar_never_settles`, with the case `emptied`. After a retired registrar has lost its disk, `finalise` must be run again, as the guide says.
- **Cost.** A field in `FormatPromise`.
