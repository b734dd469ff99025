# V2. A read-only token took a node past its memory

**How it showed.** Eight connections that did not read their errors took a replica to 5,190 MiB of 4,096 (`tests/bugs/echoed_method.py`). Pipelines that were opened
as `%50ipeline` reserved a fortieth of what they held (`escaped_pipeline.py`).

**Cause.** A gRPC error quoted the method's name, in headers that HTTP/2 queues after the call's reservation has ended. And the router percent-decoded the method's
name, while the call was charged by its path as it was sent.

**Fix.** Every error is cut short where it leaves, in headers, in trailers and in answers, so it does not matter who wrote it (`frontend/codec/quoting.rs`). That also covers
the reflection library, which quotes the name that it was asked for. A method's name is never decoded. A pipeline runs only with a proof that the call has
reserved for a stream.

**Test.** `no_error_quotes_a_long_path_or_message` and `a_method_that_is_spelt_with_escapes_is_no_method`, in `frontend/tests/abuse.rs`.

**Cost.** The message of a refusal has at most 1 KiB, and that of a gRPC error at most 768 bytes.

**Found later.** A pipeline's large answer was charged to nobody while it was being encoded, so other answers could take its room, and the account ended up overdrawn. That is the likely reason why
`pipelines_that_read_nothing_spend_the_same_budget` failed once in 150 runs on a busy machine. The answer now stays charged until its frame is, and that test passed 500 times in a row.
`a_pipelines_large_answer_stays_charged_while_it_is_encoded` pins it.
