/* The newest row of one sensor, across an edit that adds it or retires it. Two windows, three replicas.

   Each block names list 0 or list 1, in either order: a stale pair can publish window 1 under list 0 after
   window 0 had list 1. Blocks reach the replicas in any order, each with its list. A read is confirmed by
   this replica and one peer. Any replica may restart, and one at a time may lose its disk. */

#include "shared.h"

byte has;               /* the list that has the sensor */
byte named[2];          /* 0, or 1 + the list that the window's block names */
bool begun;             /* window 1 */
byte held[3], knows[3], owed[3];
bool fresh[3], lost[3];
byte stage[3], first[3], claim[3], answer[3], floor[3];     /* answer: 0 for none, or 1 + the window */
byte newest;

#define FROM(w) (w -> 2 : 3)
#define VOUCHES(m, w) (owed[m] == 0 || (w == 1 && fresh[m]))
/* Without the rule, the list of a window comes from the lists' first windows. */
#define LIST_OF(n, w) (WITHOUT == 142 -> (w == 1 && knows[n]) : named[w] - 1)
#define HAS_ROW(n, w) ((held[n] & BIT(w)) && LIST_OF(n, w) == has)

/* Reads change no disk, so one at a time finds every pair that goes back. */
#define IDLE (stage[0] + stage[1] + stage[2] == 0)

inline drop_read(n) { stage[n] = 0; first[n] = 0; claim[n] = 0; answer[n] = 0; floor[n] = 0 }
inline restart(n) { drop_read(n); owed[n] = PEERS(n); fresh[n] = !begun }

#define FOR_WINDOW(w) \
    :: d_step { !named[w] && (w == 0 || begun) -> named[w] = 1 } \
    :: d_step { !named[w] && (w == 0 || begun) -> named[w] = 2 } \
    :: d_step { named[w] && !(held[n] & BIT(w)) -> held[n] = held[n] | BIT(w); knows[n] = MAX(knows[n], named[w] - 1) }
#define FOR_PEER(peer) \
    :: d_step { stage[n] == 2 && VOUCHES(peer, first[n]) && (held[peer] & FROM(first[n])) == claim[n] -> stage[n] = 3 }

proctype replica(byte n) {
end:
    do
    FOR_WINDOW(0)
    FOR_WINDOW(1)
    FOR_PEER(NEXT(n))
    FOR_PEER(PREV(n))
    :: d_step { owed[n] -> held[n] = held[0] | held[1] | held[2]; knows[n] = knows[0] | knows[1] | knows[2];
            owed[n] = 0; lost[n] = false; fresh[n] = false }
    :: d_step { !knows[n] -> knows[n] = 1 }
    :: d_step { IDLE -> floor[n] = newest;
            answer[n] = (HAS_ROW(n, 1) -> 2 : (HAS_ROW(n, 0) && (WITHOUT != 143 || held[n] < 2) -> 1 : 0));
            first[n] = (answer[n] == 2); claim[n] = held[n] & FROM(first[n]);
            stage[n] = (WITHOUT == 141 && knows[n] < has -> 3 : 1) }
    :: d_step { stage[n] == 1 && VOUCHES(n, first[n]) && (held[n] & FROM(first[n])) == claim[n] -> stage[n] = 2 }
    :: d_step { stage[n] == 3 ->
            if :: answer[n] -> assert(named[answer[n] - 1] - 1 == has) :: else fi;
            assert(answer[n] >= floor[n]);
            newest = MAX(newest, answer[n]); drop_read(n) }
    :: d_step { stage[n] -> drop_read(n) }
    :: d_step { restart(n) }
    :: d_step { !lost[NEXT(n)] && !lost[PREV(n)] -> restart(n); lost[n] = true; held[n] = 0; knows[n] = 0 }
    :: d_step { !lost[NEXT(n)] && !lost[PREV(n)] -> restart(n); lost[n] = true; held[n] = held[n] & 1;
            knows[n] = held[n] && named[0] == 2 }
    :: d_step { !begun -> begun = true }
    od
}

init { atomic { if :: has = 0 :: has = 1 fi; run replica(0); run replica(1); run replica(2) } }
