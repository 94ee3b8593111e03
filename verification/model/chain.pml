/* Which edit gets the next number. Two operators offer edits 1 and 2, and the three registrars choose by
   Paxos, with no fences.

   Messages are sets, so each may be lost, repeated or delayed without limit, which also covers pauses.
   Any node may restart, and one at a time may lose its disk or get an old one. The nodes are alike, so
   ballot b is left to nodes 0 to b - 1.

   In every state, `probe` asks of each pair whether anything would stop it from publishing if the third
   node died for good. A pair can finish a turn only if both have heard the third since they started. */

#include "shared.h"

byte promised[3], accepted[3], value[3], installed[3], fenced;      /* on disk */
byte unheard[3], ballot[3], own_accepted[3];                        /* in memory */
bool lost[3];
byte proposer[BALLOTS + 1], prepare_sent, proposed[BALLOTS + 1], reply[9];
byte used;              /* the edits that some cell may have built under, as bits */
#define ACCEPTED 255
hidden byte best, p, q, ended;

#define MAY_VOTE(n) (!installed[n] && (unheard[n] == 0 || WITHOUT == 112))
#define MAY_LOSE(n) (MAY_RESTART && !lost[NEXT(n)] && !lost[PREV(n)])

inline abandon(n) { ballot[n] = 0; own_accepted[n] = 0; reply[3 * n + NEXT(n)] = 0; reply[3 * n + PREV(n)] = 0 }
inline restart(n) { COUNT_RESTART; abandon(n); unheard[n] = PEERS(n) }

inline install(n, v) {
    installed[n] = v; used = used | v;
    assert(used != 3);
    promised[n] = 0; accepted[n] = 0; value[n] = 0; fenced = fenced & ~BIT(n); abandon(n)
}

/* Gateways learn of an edit from any node that has it, and tell every node. */
inline probe(down) {
    p = NEXT(down); q = PREV(down);
    ended = installed[p] || installed[q] || !((unheard[p] | unheard[q]) & BIT(down));
    assert(ended || !((fenced & PEERS(down)) || (WITHOUT == 114 && used)))
}

#define FOR_BALLOT(b) \
    :: d_step { b <= BALLOTS && n < b && MAY_VOTE(n) && !ballot[n] && !(prepare_sent & BIT(b)) && b > promised[n] -> \
            promised[n] = b; ballot[n] = b; proposer[b] = n; own_accepted[n] = accepted[n]; \
            prepare_sent = prepare_sent | BIT(b) } \
    :: d_step { b <= BALLOTS && MAY_VOTE(n) && (prepare_sent & BIT(b)) && proposer[b] != n && b >= promised[n] -> \
            promised[n] = b; \
            if :: ballot[proposer[b]] == b && !proposed[b] -> reply[3 * proposer[b] + n] = 1 + accepted[n] :: else fi } \
    :: d_step { b <= BALLOTS && MAY_VOTE(n) && proposed[b] && proposer[b] != n && b >= promised[n] -> \
            promised[n] = b; accepted[n] = b; value[n] = proposed[b]; \
            if :: ballot[proposer[b]] == b -> reply[3 * proposer[b] + n] = ACCEPTED :: else fi }

#define PROPOSE(peer, wish) \
    :: d_step { ballot[n] && !proposed[ballot[n]] && ballot[n] >= promised[n] && reply[3 * n + peer] -> \
            best = MAX(reply[3 * n + peer] - 1, own_accepted[n]); \
            proposed[ballot[n]] = (best -> proposed[best] : wish); \
            reply[3 * n + NEXT(n)] = 0; reply[3 * n + PREV(n)] = 0; own_accepted[n] = 0; \
            promised[n] = ballot[n]; accepted[n] = ballot[n]; value[n] = proposed[ballot[n]] }

#define FOR_PEER(peer) \
    PROPOSE(peer, 1) \
    PROPOSE(peer, 2) \
    :: d_step { reply[3 * n + peer] == ACCEPTED -> best = proposed[ballot[n]]; install(n, best) } \
    :: d_step { installed[peer] && !installed[n] -> best = installed[peer]; install(n, best) } \
    :: d_step { (unheard[n] & BIT(peer)) && (installed[n] || !installed[peer]) -> \
            if :: !installed[n] -> \
                promised[n] = MAX(promised[n], promised[peer]); \
                if :: accepted[peer] > accepted[n] -> accepted[n] = accepted[peer]; value[n] = value[peer] :: else fi \
            :: else fi; \
            unheard[n] = unheard[n] & ~BIT(peer) } \
    :: d_step { WITHOUT == 111 && !installed[n] && !installed[peer] -> install(n, 1); install(peer, 1) } \
    :: d_step { WITHOUT == 111 && !installed[n] && !installed[peer] -> install(n, 2); install(peer, 2) }

active [3] proctype registrar() {
    byte n = _pid;
end:
    do
    FOR_BALLOT(1)
    FOR_BALLOT(2)
    FOR_BALLOT(3)
    FOR_PEER(NEXT(n))
    FOR_PEER(PREV(n))
    :: d_step { probe(n) }
    :: d_step { WITHOUT == 113 && prepare_sent && !installed[n] -> fenced = fenced | BIT(n) }
    :: d_step { lost[n] && unheard[n] == 0 -> lost[n] = false }
    :: d_step { ballot[n] -> abandon(n) }
    :: d_step { MAY_RESTART -> restart(n) }
    :: d_step { MAY_LOSE(n) -> restart(n); lost[n] = true;
            promised[n] = 0; accepted[n] = 0; value[n] = 0; installed[n] = 0 }
    :: d_step { MAY_LOSE(n) -> restart(n); lost[n] = true; promised[n] = accepted[n]; installed[n] = 0 }
    od
}
