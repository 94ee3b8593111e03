# A one-node site's history could not be handed over

- **Found by:** A model, reading the design of 0.2.0.
- **How it showed:** After the site had grown, its first node could never be switched off, and that history had one copy
  for ever.
- **Cause:** An heir catches up from its peers, and that cell had none.
- **Fix:** The first `--hand-over` adds two replicas to the cell. They vote and serve only once they have caught up from
  the first node, which answers only after it has fetched that edit. The second is an ordinary handover.
- **Test:** `tests/node/test_lone.py::test_the_history_that_it_published_alone_is_handed_over_in_two_steps`.
