# H85. A change of tokens failed in an election

- **Found by** `make test`, where `token create` once ended with "this sequencer cannot reach a majority" on a busy machine. 0.2.0 has it too.
- **Cause.** Clients repeat a request that is refused for a passing reason. They send a change of tokens only once, since a repeat could not give the secret again. The sequencer gave up on the first refusal of its own read or write.
- **Fix.** The sequencer repeats those within the change's 10 s. The time that the call lay unread still counts.
- **Tried.** To repeat only after `no_leader` failed two runs of three: just after the pause, the partition counts as unavailable.
- **Test.** `token_change_in_election`.
- **Cost.** With every partition down, a change fails after 10 s and not at once.
