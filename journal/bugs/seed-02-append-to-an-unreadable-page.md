# seed-02: an append to an unreadable page halted a server

- **Found by:** the simulator, at seed 112007121.
- **How it showed:** "server 1 halted: storage failure: page 3 is unreadable".
- **Cause:** a full disk had ended the payload store inside a page, which then became unreadable. The next append wrote a part of that page, which needs a read. Only `write_at` cleared such a page and repeated the write; `write_uncached` and `set_length` did not.
- **Fix:** all three share that retry. The write-ahead log writes whole pages, and needs none.
- **Tests:** `seeds::an_unreadable_page_at_a_torn_end_of_the_payload_store_halts_no_server`, `read_errors::payload_store_appends_to_a_torn_and_unreadable_page` and `unreadable_pages::tests::a_resize_inside_an_unreadable_page_succeeds`, which fails without the retry in `set_length`. No real device was tested.
- **Cost:** one `fstat` for each resize.
