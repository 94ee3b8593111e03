# A national network on fifteen machines

**The question.** One machine has cores for three nodes and the load of 50,000 gateways, and that passes with a node killed. It cannot show
whether anything still grows with the whole site when each node has the same share: five groups of replicas, gateways on the borders between
them, reads of the whole country, and five nodes lost at once. Nor can it hold ten million sensors.

The smallest cluster that answers this has the target's fifteen 2-core nodes. The load needs a core for each 2,000 gateways, and the
observers four for each million sensors.
