# L32. `backup --to` on a moved cluster also let a drill's copy in

Found by an independent test of the operator's tools, by a model. A cluster was copied for a drill, and moved in the same downtime. After `--to` on the original alone, the copy uploaded first, and a restore gave its rows.

## The cause

The label said that a moved cluster was invited, but not which. A progress recorded only how often its cluster had moved, which is the same for both.

## The fix

Both name the site: that count, and the hashes of the new addresses.

## Where else

With the count alone, the copy could also have followed an original that was still uploading their shared past, and it would have disputed the target as a twin.

## Tests

`invitation_lets_drill_in.py`.

## Cost

`--to` asks every node for its site, and waits up to a second for one that hangs.
