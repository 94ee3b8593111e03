/* Three replicas all lose their disks, in any order, before any has caught up again, and know it. A disk comes back
   empty, or as it was at one backup. The chain outlasts them, as it does in the operator's folder.

   One window has closed, and gets DATA revisions, each with a value of its own. As in rebuild.pml, a trusted pair
   publishes one in a single step, and confirms a read. The nodes take up each floor at their own pace.

   A replica's claim is the time of its loss. No read may show a lower serial than an earlier one, or another value
   for the same. */

#include "sets.h"

#define GAP (DATA + 1)

byte serial[3], value[3], floors[3];   /* on disk; `floors` counts those that the node has taken up */
byte claim[3], owed[3], asked[3], over[3], trusted = 7;
byte raised, until[4], losses, made, saved_serial, saved_value, read, read_value;

#define FLOOR(n) (((1 << floors[n]) - 1) * GAP)
#define SHOWN(n) (serial[n] > FLOOR(n) -> serial[n] : FLOOR(n) + serial[n] % GAP)
#define BY_MOST MAX(MAX(LESSER(0, 1), LESSER(0, 2)), LESSER(1, 2))
#define LESSER(a, b) (claim[a] < claim[b] -> claim[a] : claim[b])
#define PAIR(m) (n != m && HAS(trusted, n) && HAS(trusted, m))
#define FETCH(n, m) if :: serial[m] > serial[n] -> serial[n] = serial[m]; value[n] = value[m] :: else fi

#define FOR_PEER(m) \
    :: d_step { PAIR(m) && made < DATA -> \
            FETCH(n, m); made++; serial[n] = SHOWN(n) + 1; value[n] = made; FETCH(m, n) } \
    :: d_step { PAIR(m) && serial[n] && serial[n] == serial[m] -> \
            assert(SHOWN(n) > read || (SHOWN(n) == read && value[n] == read_value)); \
            assert(WITHOUT != PROGRESS || !raised || serial[n] < GAP); \
            read = SHOWN(n); read_value = value[n] } \
    :: d_step { n != m -> FETCH(n, m); CLEAR(owed[n], m) } \
    :: d_step { n != m && losses == 3 && claim[n] && !owed[n] && !HAS(asked[n], m) && \
                floors[m] >= floors[n] -> \
            SET(asked[n], m); PUT(over[n], m, claim[m] > until[floors[n]]) }

#define UNMET(n) (COUNT(over[n]) + (claim[n] > until[floors[n]]) > 1 && WITHOUT != 251)

active [3] proctype node() {
    byte n = _pid;
end:
    do
    FOR_PEER(0) FOR_PEER(1) FOR_PEER(2)
    :: d_step { losses == 3 && claim[n] && !owed[n] && asked[n] == (7 & ~BIT(n)) ->
            if :: !UNMET(n) -> claim[n] = 0; SET(trusted, n) :: else fi; asked[n] = 0; over[n] = 0 }
    :: d_step { !losses && serial[n] -> saved_serial = serial[n]; saved_value = value[n] }
    :: d_step { losses < 3 && !claim[n] ->
            losses++; claim[n] = losses; serial[n] = saved_serial; value[n] = saved_value; floors[n] = raised;
            owed[n] = 7 & ~BIT(n); asked[n] = 0; over[n] = 0; CLEAR(trusted, n) }
    :: d_step { n == 0 && ((claim[0] && claim[1] && claim[2] && BY_MOST > until[raised]) || (WITHOUT == 254 && losses > until[raised])) ->
            raised++; until[raised] = (WITHOUT == 254 -> losses : BY_MOST) }
    :: d_step { floors[n] < raised -> floors[n] = raised; asked[n] = 0; over[n] = 0 }
    od
}
