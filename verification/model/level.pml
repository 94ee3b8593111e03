/* Two nodes level their edits before they exchange anything of a cell, and an edit hands a seat over.

   Nodes 0, 1 and 2 are the replicas of an ended cell. The edit gives node 0's seat to node 3, whose disk is
   empty. It reaches each node at any time, or never. All the while, they decide one revision by Paxos.
   Each request is answered at once or lost. A node may restart, and may lose its disk and so the edit,
   unless another has yet to catch up after a loss. The heir counts as such a one. */

#include "shared.h"

#define HEIR 3
byte promised[4], accepted[4], value[4];        /* on disk */
bool holds[4];                                  /* the edit, also on disk */
byte owed[4];                                   /* the peers that it has yet to catch up from, as bits */
byte ballot[4], proposal[4];
byte lost;                                      /* as bits */
byte last_ballot, chosen;
bool decided;
hidden byte best;

#define SEATS(n) (holds[n] -> 14 : 7)
#define SEATED(n) (SEATS(n) & BIT(n))
#define OTHERS(n) (SEATS(n) & ~BIT(n))
/* The receiver first fetches the sender's edit, and answers only a sender that has its own. */
#define ANSWERS(m, n) (SEATED(m) && (OTHERS(n) & BIT(m)) && \
    (holds[m] || !holds[n] || WITHOUT == 131) && (holds[n] || !holds[m] || WITHOUT == 132))
#define MAY_VOTE(n) (SEATED(n) && !owed[n])

inline restart(n) { ballot[n] = 0; proposal[n] = 0; owed[n] = OTHERS(n) }

inline merge(n, m) {
    promised[n] = MAX(promised[n], promised[m]);
    if :: accepted[m] > accepted[n] -> accepted[n] = accepted[m]; value[n] = value[m] :: else fi
}

#define FOR_PEER(m) \
    :: d_step { ballot[n] && !proposal[n] && ballot[n] == promised[n] && ANSWERS(m, n) && MAY_VOTE(m) && \
                ballot[n] > promised[m] -> \
            promised[m] = ballot[n]; \
            best = (accepted[m] > accepted[n] -> value[m] : value[n]); \
            proposal[n] = (best -> best : ballot[n]); accepted[n] = ballot[n]; value[n] = proposal[n] } \
    :: d_step { proposal[n] && ANSWERS(m, n) && MAY_VOTE(m) && ballot[n] >= promised[m] -> \
            promised[m] = ballot[n]; accepted[m] = ballot[n]; value[m] = proposal[n]; \
            assert(!chosen || chosen == proposal[n]); chosen = proposal[n]; ballot[n] = 0; proposal[n] = 0 } \
    :: d_step { SEATED(n) && (owed[n] & BIT(m)) && ANSWERS(m, n) -> \
            merge(n, m); owed[n] = (WITHOUT == 133 && n == HEIR -> 0 : owed[n] & ~BIT(m)); \
            if :: !owed[n] -> lost = lost & ~BIT(n) :: else fi }

active [4] proctype node() {
    byte n = _pid;
end:
    do
    FOR_PEER(0) FOR_PEER(1) FOR_PEER(2) FOR_PEER(3)
    :: d_step { MAY_VOTE(n) && last_ballot < BALLOTS ->
            last_ballot++; ballot[n] = last_ballot; proposal[n] = 0; promised[n] = last_ballot }
    :: d_step { n == HEIR && !decided && (!lost || WITHOUT == 134) -> decided = true; lost = lost | BIT(HEIR) }
    :: d_step { decided && !holds[n] -> holds[n] = true; restart(n) }
    /* From release 0.4, a replica that stays and had caught up is still trusted. Any node may do either. */
    :: d_step { decided && !holds[n] && n != HEIR && !owed[n] -> holds[n] = true; ballot[n] = 0; proposal[n] = 0 }
    :: d_step { MAY_RESTART && SEATED(n) -> COUNT_RESTART; restart(n) }
    :: d_step { MAY_RESTART && SEATED(n) && !(lost & ~BIT(n)) -> COUNT_RESTART; lost = lost | BIT(n);
            promised[n] = 0; accepted[n] = 0; value[n] = 0; holds[n] = false; restart(n) }
    od
}
