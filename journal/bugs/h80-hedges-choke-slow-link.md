# H80: hedges of a large write choked a slow link

- **Found by** an independent test of the clients, by a model.
- **How it showed.** 1 MB needs 5 s at 1.6 Mbit/s, yet timed out after 10 s in Go, Python and TypeScript.
- **Cause.** A sequencer that was still receiving counted as quiet after 20 ms, so three copies shared the link.
- **Fix.** While a copy is out, the next waits 8 ms for each kB, but for no more than half of the time left.
- **Test.** `hedges_choke_slow_link`.
- **Cost.** A large request leaves a hung sequencer that much later: 0.8 s for 100 kB.
- **What remains.** The wait goes by the size of one request, so many small ones that fill a link are still hedged.
