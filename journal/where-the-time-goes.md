# Where the time goes

**The question.** In the national trial (250,000 gateways, fifteen 2-core nodes in three zones), what do machines do between a window's
close and its being read? One machine cannot say: it holds a fifth of the load, and loopback costs almost nothing for each packet.
The smallest cluster that answers it has the fifteen nodes, 32 machines of eight cores for the gateways (16 were too few in [the first runs](national.md)), and five observers.
