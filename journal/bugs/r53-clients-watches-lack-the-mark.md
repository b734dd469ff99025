# R53, P47 and P48 in the clients for Go, Python, TypeScript, Java and C#

**Found by** independent tests of watches and of the clients, by models.

| Bug | It showed | Cause | Fix | Test |
|---|---|---|---|---|
| R53 | A client that knew of lost epochs only through a watch went on writing after a restore | watches neither presented nor gave a history mark | they do both. A call whose mark is of another branch than the client's is opened again, and a lost mark ends the watch | `test_a_watch_gives_a_history_mark`, `test_a_request_gives_a_history_mark` |
| P47 | A deploy from Java or C# lay in a proxy, and then replaced a newer one | it named no version | it names one, as the other clients do, and so is also retried | `test_a_late_deploy_replaces_no_newer_one` |
| P48 | Before `upgrade finalise`, reads of bounded age from Java and C# were `invalid` | they never asked whether the cluster had them | they obey `bounded_reads` in the description | `test_format_18_…` in `test_thin_clients.py` |

The other tests are in `tests/end-to-end/test_doors.py`. That table found one more fault: HAProxy resets a refused call whose requests are still open, and grpcio then drops the reason, so Python's watch tried again for ever.
After a reset it now asks once more, with a call that it ends at once.

**Cost.** A deploy from Java or C# takes two or three requests. Their reads of bounded age are strict against nodes and proxies of 0.3.0, which do not say that they have them.
