# Bounds missed when the town stepped and a silent area stayed

- **Found by:** A model tester, in [an earlier check](../checks/room-for-unseen-events.md).
- **How it showed:** Noise that stepped by 14 dB held 11%. In the new story `stay`, 9 of 40 runs missed, and the worst held 5% at 0.95.
- **Cause:** A step had to be eight times the range of the clusters' usual changes. Bounds then reached the last level, with next to nothing for the sensor's own noise.
- **Fix:** `intervals.steps` goes by the median move of the clusters around, which shows a step of about twice a typical move. A bound reaches back by the step and by its usual error.
- **Cost:** [Little](../bounds-where-little-is-known.md#what-each-fix-costs), and nothing in the likely range.
- **Test:** The story `stay` in `tests/estimator/test_stories.py`.
- **Left:** A step as small as the weather cannot be told from it, and 1% to 2% of these stories miss. One of 0.4 °C (18053) holds 87% at 0.95, and is an expected failure.
  4dece0a's fault model already left out steps of up to eight times the usual range. Windows of over two minutes keep that rule.
- **Attempt:** These trials are on 86 stories: 69 with small steps, and 17 that had missed before. The last column is of three runs of `synth`'s heat wave, of 253 minutes truly over.

  | Room | Stories that hold | Minutes with no alert open |
  |---|---|---|
  | Only for a step that stands out, with a little less slack than today | 70 | 107, with today's slack |
  | Also for any move that the clusters made together, up to four typical ones | 81 | Not run |
  | And 2.5 typical moves more, since weather that goes the other way hides a step | The other five too | 133 |

  The last two widen bounds on any day when the town moves together, and so hold back real alerts. They were not kept.
