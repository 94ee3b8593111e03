/* A recut from the registrars 0, 1 and 2 to 1, 2 and 3, and the edit that follows it.

   chain.pml checks Paxos itself, so here a pair chooses in one step, and each learns of that later. Nodes
   may restart twice as often as in the other models, and one at a time may lose its disk or get an old one.

   The promises: each attempt has one outcome, and the recut's first window is published under one plan. */

#include "shared.h"
#define ALL(k) (7 << (k))                   /* the registrars of attempt k, as bits */
#define RECUT 1                             /* also the attempt that follows it */
#define NO_CHANGE 2                         /* after which nothing more is proposed */

byte attempt[4], value[4];                  /* on disk */
bool fenced[4];
byte heard[4] = 15;                         /* in memory */
bool forgot_nothing[4], lost[4];
byte outcomes[2], published;                /* as bits */
hidden byte v;

#define HEARD_ALL(n) ((heard[n] & ALL(attempt[n])) == ALL(attempt[n]))
#define MAY_VOTE(n) (attempt[n] != NO_CHANGE && (ALL(attempt[n]) & BIT(n)) && (HEARD_ALL(n) || forgot_nothing[n]))
#define MAY_START_AGAIN (RESTARTS == 0 || restarts < 2 * RESTARTS)

inline clear(n, to) { attempt[n] = to; value[n] = 0; fenced[n] = false }
inline restart(n) { COUNT_RESTART; heard[n] = BIT(n); forgot_nothing[n] = false }

inline decide(n, choice) {
    outcomes[attempt[n]] = outcomes[attempt[n]] | choice;
    assert(outcomes[attempt[n]] != 3);
    if :: attempt[n] == 0 -> clear(n, choice) :: else fi
}

/* Two ways to let a pair go on after a power cut. In the second a recut needs all three to accept it. */
#define MAY_DROP(peer) (n < 3 && peer < 3 && !attempt[n] && !attempt[peer] && !value[n] && \
    ((WITHOUT == 161 && !value[peer]) || WITHOUT == 162))
#define ENOUGH (WITHOUT != 162 || attempt[n] || value[0] + value[1] + value[2] == 3 * RECUT)

/* A recut is first proposed only once all three are fenced, and have said that its window is untouched. */
#define CHOOSE(peer, wish) \
    :: d_step { MAY_VOTE(n) && MAY_VOTE(peer) && attempt[peer] == attempt[n] && \
                (attempt[n] || wish != RECUT || (fenced[0] && fenced[1] && fenced[2] && !published)) -> \
            v = (value[n] | value[peer] -> MAX(value[n], value[peer]) : wish); value[n] = v; value[peer] = v }

#define FOR_PEER(peer) \
    CHOOSE(peer, 1) \
    CHOOSE(peer, 2) \
    :: d_step { MAY_DROP(peer) -> decide(n, NO_CHANGE) } \
    :: d_step { !(heard[n] & BIT(peer)) || (attempt[peer] && !attempt[n]) -> \
            if :: attempt[peer] && !attempt[n] -> clear(n, attempt[peer]) :: else fi; \
            if :: !(heard[n] & BIT(peer)) && attempt[peer] == attempt[n] -> \
                fenced[n] = fenced[n] || fenced[peer]; value[n] = MAX(value[n], value[peer]) \
            :: else fi; \
            heard[n] = heard[n] | BIT(peer) } \
    :: d_step { (attempt[n] == RECUT) == (attempt[peer] == RECUT) && !fenced[n] && !fenced[peer] && \
                (ALL(attempt[n] == RECUT) & BIT(n)) && (ALL(attempt[n] == RECUT) & BIT(peer)) -> \
            published = published | BIT(attempt[n] == RECUT); assert(published != 3) }

active [4] proctype node() {
    byte n = _pid;
end:
    do
    FOR_PEER(((n + 1) % 4))
    FOR_PEER(((n + 2) % 4))
    FOR_PEER(((n + 3) % 4))
    :: d_step { value[n] && ENOUGH -> v = value[n]; decide(n, v) }
    :: d_step { n < 3 && !attempt[n] && !published && heard[n] == 15 -> fenced[n] = true }
    :: d_step { heard[n] != 15 && attempt[n] != NO_CHANGE && (!value[n] || WITHOUT == 151) &&
                (HEARD_ALL(n) || (WITHOUT == 152 && heard[n] != BIT(n))) -> forgot_nothing[n] = true }
    :: d_step { lost[n] && heard[n] == 15 -> lost[n] = false }
    :: d_step { MAY_START_AGAIN -> restart(n) }
    :: d_step { MAY_START_AGAIN && !lost[(n + 1) % 4] && !lost[(n + 2) % 4] && !lost[(n + 3) % 4] ->
            lost[n] = true; clear(n, 0); restart(n) }
    od
}
