# P44. Hosts restored replicas with different records of ids

- **Found by** an independent test of the operator's tools, by a model. 0.2.0 has it too.
- **How it showed.** A cluster was migrated from format 13, and a point within `request_ttl_s` of that was restored onto four hosts. All replicas logged `state hashes differ`, and one of each partition repaired itself. No answer was wrong.
- **Cause.** Records of format 13 have no slot. A host gave each of its stores those of every base that it read, and hosts have different partitions.
- **Fix.** A store gets such records only from the bases that its own slots come from. To read every base on every host would also agree, but costs each host all partitions' records.
- **Elsewhere.** Rows, receipts and other records go by their slots.
- **Test.** `hosts_restore_other_records`.
- **Cost.** None.
