# L8. `replace` removed the last replicas that could replay

**How it showed.** One replica's disk hung, so it served from memory while its siblings' checkpoints let the log be trimmed beyond its own. Both siblings then stopped and
were replaced, with no flag. When the survivor restarted, the partition was lost.

**Cause.** `replace` asked only whether a sibling was `serving`, which judges its memory.

**Fix.** A replica reports whether it is `restartable`: whether its stored checkpoint includes the partition's watermark, so that all that came after it is still kept.
`replace` waits for a sibling that both serves and is restartable. A replica that has not heard the watermark since it started does not count.

That left a race. While two replicas are silent, the checkpoints that they last reported can still move the watermark past the third, after the check. So a sibling that
serves alone must also store a checkpoint of the epoch at which the command found it alone.

**Tests.** `a_sibling_that_serves_alone_must_store_all_that_the_silent_ones_could_have`, the story `a_replica_whose_disk_hangs_serves_but_is_not_restartable`, `a_sibling_that_serves_only_from_memory_is_no_copy` in the command, and the script
`replace_beside_old_checkpoint`.

**Cost.** `replace` may wait for a sibling's next checkpoint, where it used to go on. Beside a lone sibling it always does.
