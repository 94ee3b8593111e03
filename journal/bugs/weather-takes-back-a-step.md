# Weather seemed to take back a step

- **Found by:** A model tester, in 2 of 100 fresh towns of the story `nudge`.
- **How it showed:** One held 67% at 0.95, from 13 minutes into its outage (27100035). The other held 91% (27100030).
- **Cause:** In the first, the whole town's weather fell quickly, which passed for the step's reversal. But the silent sensors followed that fall. In the second, every sensor held and the district did not, since on the `root` scale its lower end had no usual error beside the step.
- **Wrong guess:** That a step in real units grows on the `root` scale as the level falls. Allowing for that did not mend the second, and the first does not need it.
- **Fix:** A reversal takes nothing back until it is 2.5 times a step that cannot be found. A district's lower end has the usual error, up to the size of the weather before the outage.
- **Regression of the fix:** With that error in full, the demo's alert came a window late, which `test_demo.py` showed. The step's own slack now counts toward it, so a large step has none.
- **Cost:** None that the scoreboard shows. 120 fresh towns held, from seed 27200000.
- **A third case:** Of 50 fresh towns of `stay`, 27400000 held 91% at 0.95, before these fixes too. Its step seemed about a tenth smaller than it was. Sensors now have a typical move more beside a step that was found. 60 more fresh towns then held. The scoreboard was not run after that.
- **Test:** All three seeds, in `tests/estimator/test_stories.py`.
