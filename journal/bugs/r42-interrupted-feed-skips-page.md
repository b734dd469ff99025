# R42. Python's feed skipped a page after an interrupted wait

- **Found by** an independent test of the clients, by a model. 0.2.0 has the same code.
- **How it showed.** A signal's handler raised in `next(feed)`, and the program asked the same feed again. In 12 and 15 of 20 tries the feed went on after a hole of a page. In the others it ended, with no error.
- **Cause.** The feed was a generator, which moved its cursor in the client's thread, before the caller had the page. A cancellation ended it for good, also under `asyncio.wait_for`.
- **Fix.** The feed is an object. Reading a page changes no cursor, and the caller's thread or task then takes the page.
- **A regression, mended.** Two threads that shared a blocking feed then both got each page, as an independent test found (`py_shared_feed_repeats_pages`). They now take turns.
- **Elsewhere.** Go and Rust move the cursor as they return. In TypeScript nothing cancels a `next()`, and its promise keeps the page.
- **Test.** `py_interrupted_feed_skips_page`.
- **What Python keeps.** A handler can raise after `next` has returned and before the program has stored the result, as with any iterator. The stored cursor is right even then.
- **Cost.** None.
