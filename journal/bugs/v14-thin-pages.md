# V14. A tag whose rows came and went took up to 44 times the memory that was counted

**How it showed.** In a unit test with numbered listings, of which one in 500 stayed.

**Cause.** The cache counts rows' bytes. A large tag's pages and chapters split as it grew, but were dropped only when empty, and a chapter's list never shrank.

**Fix.** Neighbouring pages, and chapters, are joined when they are at most half full together, and the lists shrink (`executor/state/rows.rs`).

**Test.** `a_tag_whose_rows_come_and_go_takes_about_the_memory_that_it_counts`.

**Cost.** A deletion from a large tag sometimes copies 256 bytes more.
