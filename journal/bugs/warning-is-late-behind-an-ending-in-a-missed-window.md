# A warning was late while its receiver held an earlier alert (open)

- **Found by:** `vicinal chaos --gateways 800 --minutes 20 --seed 13003 --cells 3 --mixed`, at 8f1306f0.
- **How it showed:** A warning came 32 s after its close. An alert of that rule and district had ended two windows before, in a block that could be read only once the third node was back.
  Until then the nodes went on with that alert, and the webhook held it as open.
- **Cause:** The check allows for that, but learned of the ending only from its message. This one was never sent, since the district was over again, and an all-clear waits until it is true.
- **Attempt:** With the first window that was surely under standing in for an ending that was never told, the record has only its other two violations.
  That was not kept, since it widens an excuse in answer to a failing run. The run stays a failure.
- **Why the nodes cannot tell it sooner:** The ending is in a window that no two running nodes may vote on. Until then they cannot know that the alert has a successor.
