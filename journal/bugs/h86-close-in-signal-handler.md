# H86. Python's blocking client hung if a signal's handler closed it

- **Found by** an independent test of the clients, by a model. 0.2.0 has the same code.
- **How it showed.** About one program in forty hung after SIGTERM, if its handler called `client.close()`.
- **Cause.** `close` waited for a lock that the interrupted call held, in the same thread.
- **Tried.** Such a `close` handed its work to a new thread. An independent test then hung a last write in the handler in the same way. A reentrant lock would not do, since the call may also hold its future's lock, which the client's thread needs.
- **Fix.** A call takes no lock. It posts its work to the loop, and waits on a `SimpleQueue`, which is reentrant.
- **Tests.** `py_close_in_signal_handler_hangs` and `py_call_in_signal_handler_hangs`.
- **Cost.** None.
