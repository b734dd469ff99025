# T2. The model check ran out of memory

**How it showed.** `a_group_survives_all_of_an_operators_commands_in_any_order` was killed at 45 GB, so `make model-check` and `make chaos` could not pass.

**Cause.** Enrolments and resumptions had multiplied the states. The search went breadth first, and so held every state of one depth whole.

**Fix.** A search that expects no counterexample goes depth first, and keeps only a hash of each state. Its bounds are the same. One that expects a counterexample still finds the shortest.

**Test.** That search, which passes 317 million states twice in 6 GB.

**Cost.** It takes an hour of processor time. A failure's steps are no longer the fewest.
