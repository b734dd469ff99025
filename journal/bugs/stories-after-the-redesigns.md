# Stories that failed once the redesigns were merged

Each was traced, since a story that passes by its draw hides its cause. None gave a wrong answer.

| Story | Cause | Change |
|---|---|---|
| the leader of the drop's lane is paused: 33 ms against 32 | a new leader sent its first entry only to the followers that had subscribed to it. The other leaders pulled it 4 ms later | it goes to every sequencer that does not trail |
| a backlog of deposits: a resize never ended | both trailing replicas kept a backlog, and so sent no wishes. The move lapsed six times | a backlog no longer holds wishes back |
| a refusal is prompt: trades' p75 was 50 ms | a gateway that refuses a hot key has few of its writers waiting, so the key stopped being hot there, and its claims joined the trades' line | a key stays hot while its line is full. The p75 was 25 to 50 ms in five draws, and is 21 to 28 ms in eight |
| nine hops: one part was pulled | a follower that had just got a caller asked for parts that its source was already sending | it waits a round trip from that moment |
| large configurations | the check looked in the middle of a turn, at an epoch that its bound did not count yet | it looks at the turn's end |
| a stand-in that had no room | lane 1 copied its own small backlog once or twice, and the stand-in's last copy then found the log full (H3) | the story begins with a backlog too large for that |
| a long lock, and a lapsing move | loads and moves had become quicker, so neither story reached its situation | a slower disk, and more rows |

**Wrong guesses.** The stand-in seemed to try again too late, and a shorter wait changed nothing: it had room, and its log had none. More patience for a trailing follower's parts changed nothing either, since that follower no longer trailed.

**Still open.** A lane copies a small backlog forward even while another lane's large one keeps the logs from being trimmed. That takes room which a stand-in may need.
