/* Which entry gets the next number, when there are more than three registrars. Two proposers run Paxos among them.

   One registrar at a time may lose its votes. It cannot wait for all the others, as one may be dead for good, so it
   merges the votes of N + 2 - Q, itself included. That finds a vote only if a whole majority held it at the time. So
   a proposer asks again once a majority has voted, and counts each only if it has not restarted. */

#include "sets.h"

#define N REGISTRARS
#define Q (N / 2 + 1)
#define LOSSES 2
#define NOBODY 7

byte promised[N], accepted[N];
byte value[3];               /* of each ballot, once its first phase has ended */
byte best[3], voted[3], same_boot[3], checked[3];
byte lost = NOBODY, heard, losses, chosen;

#define MAY_VOTE(b) (COUNT(voted[b]) < Q && !HAS(voted[b], n) && b >= promised[n] && (lost != n || WITHOUT == 191))

#define FOR_BALLOT(b) \
    :: d_step { MAY_VOTE(b) -> \
            promised[n] = b; SET(voted[b], n); SET(same_boot[b], n); \
            if :: value[b] -> accepted[n] = b :: else -> best[b] = MAX(best[b], accepted[n]) fi } \
    :: d_step { COUNT(voted[b]) == Q && HAS(voted[b] & ~checked[b], n) && (HAS(same_boot[b], n) || WITHOUT == 193) -> \
            SET(checked[b], n); CLEAR(same_boot[b], n); \
            if \
            :: checked[b] == voted[b] && !value[b] -> \
                value[b] = (best[b] -> value[best[b]] : b); best[b] = 0; voted[b] = 0; checked[b] = 0 \
            :: checked[b] == voted[b] && value[b] -> \
                assert(!chosen || chosen == value[b]); assert(WITHOUT != PROGRESS || !chosen); chosen = value[b] \
            :: else \
            fi }

active [N] proctype registrar() {
    byte n = _pid;
end:
    do
    FOR_BALLOT(1) FOR_BALLOT(2)
    :: d_step { lost == NOBODY && losses < LOSSES ->
            losses++; lost = n; heard = BIT(n); promised[n] = 0; accepted[n] = 0;
            CLEAR(same_boot[1], n); CLEAR(same_boot[2], n) }
    :: d_step { lost != NOBODY && !HAS(heard, n) ->
            SET(heard, n);
            promised[lost] = MAX(promised[lost], promised[n]); accepted[lost] = MAX(accepted[lost], accepted[n]);
            if :: COUNT(heard) >= N + 2 - Q - (WITHOUT == 192) -> lost = NOBODY; heard = 0 :: else fi }
    od
}
