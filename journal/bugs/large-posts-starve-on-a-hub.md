# Large posts starved each other on a hub, and kept live ones out

- **Found by:** A model tester, who checked the fix for posted backlogs. That fix had caused it.
- **How it showed:** Twelve senders posted slow messages of 100 KB. After the first five, none got 202 for 25 s. Of 60 small posts, 12 got 429, and the median took 5.7 s. 0.4.0.dev3 took all of both, as slowly.
- **Cause:** Each large post was nearly 6 s old when its turn came, and was refused while the thread parsed it. Refused ones also stayed in the thread's queue. Small posts waited behind them.
- **Fix:** Small posts pass large ones, a refused post's parse is cancelled, and the post that is being parsed has 20 s. Then 37 large posts got 202, and all small ones, in a median of 0.1 s.
- **Test:** `test_under_too_many_large_posts_the_worker_finishes_some_and_small_ones_wait_for_none`, which fails without any one of the three.
- **Cost:** One large post of each input may wait up to 20 s for its 429.
