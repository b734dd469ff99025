# H86. Python's blocking client hung if a signal's handler closed it

- **Found by** an independent test of the clients, by a model. 0.2.0 has the same code.
- **How it showed.** About one program in forty hung after SIGTERM, if its handler called `client.close()`.
- **Cause.** `close` waited for a lock that the interrupted call held, in the same thread.
- **Fix.** A `close` that has interrupted a call hands the work to a new thread, and returns. A reentrant lock would not do, since the call may also hold its future's lock, which the client's thread needs.
- **Test.** `py_close_in_signal_handler_hangs`.
- **Cost.** Such a `close` returns before the connections have closed.
