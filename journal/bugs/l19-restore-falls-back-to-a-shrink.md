# L19. A restore went back to an old shrink

Found by an independent test of backups, by a model. A partition retired, joined again, and had not uploaded yet. The restore exited 0 with 1 of 51 confirmed rows, and after pruning it failed.

## The cause

The end of the backup was the least progress of the present partitions, and the progress from before the retirement counted.

## The fix

The end is no longer computed apart. The survey follows each partition's log through each stretch in which it was a host, so a partition that joins again can stop it only from its joining on.

## Where else

The last time had the same mistake: [R11](r11-time-never-reached.md). A partition that was removed before its last upload gets its gap from the same survey.

## Tests

`restore_falls_back_to_old_shrink.py`, and `a_partition_that_joins_again_and_cannot_upload_takes_no_claim_back` in the simulator.

## Cost

See [the redesign](../backup-promises.md#what-it-costs).
