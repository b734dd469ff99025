# R69. An import paid a sent call twice, if the file had its line twice

**Found by** an independent test of operators' commands, by a model.

**How it showed.** An export was appended to itself. 2,000 sent calls paid up to 2,368 coins.

**Cause.** Timers are held until the import's end, and only the later of two lines releases one. Parcels were simply put, so the first copy ran and was deleted before the second came.

**Fix.** The first pass over the file notes each parcel's last line, and only that line loads it. A timer's line for a call that such a parcel has does nothing either. The other lines still count as steps, so an import that 0.3.0 has begun can be resumed.

Loading a parcel's calls as held timers would also work, but changes the count of steps.

**Cost.** About 100 bytes of memory for each parcel in the file.

**Test.** `import_pays_repeated_line.py`.
