# H87. A reader without a cursor kept a resize from moving

- **Found by** an independent test of the feed, by a model.
- **How it showed.** One reader forgot to pass its cursor, and so asked 150 times a second. `resize` moved no slot in 60 s, and gave no reason. It takes 6 s otherwise.
- **Cause.** Each such call took a lease on recording, and so made a version of the configuration. A resize must name the version that it has read.
- **Fix.** A lease lasts a second longer than was asked. While it is long enough, or recording is on for good, the caller gets the epoch of an ordered read, and nothing changes. If that read fails, as in an outage, it takes a lease as before.
- **Rejected.** A resize cannot ignore leases, since they decide when it may remove a partition. A pause between leases at each sequencer does not bound them in a cluster of many.
- **Elsewhere.** `LeaseRecording`, which an export calls, has the same code. All other changes need an admin.
- **Test.** `cursorless_reader_starves_resize`.
- **Cost.** Recording ends a second later.
