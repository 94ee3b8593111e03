/* A cell on nodes 0, 1 and 2 loses the last two, and is rebuilt from node 0 on nodes 3 and 4.

   One window closes at any time, and gets a revision for each of REPORTS reports. register.pml shows that two
   trusted replicas agree on each serial, so here a pair publishes one in a single step. The third may miss it.

   Node 1 is gone. Node 2 was given up too, but runs on with its disk. The survivor may restart, and may have been
   on an empty disk before the rebuild. Both lost nodes running on together is outside the model: nothing that they
   cannot hear of can stop them.

   No serial may get two values, each must be above all before it, and none may lack a report that the survivor's
   copy has. Two trusted replicas that agree confirm a read, which must show no lower a serial than an earlier one,
   and the same value for the same. */

#include "sets.h"

#define REPORTS 3
#define FLOOR (REPORTS + 1)

byte serial[5], absorbed[5], installed;   /* on disk */
byte owed[5], opened = 7, trusted = 7, highest, restarts, read, read_value;
bool closed, rebuilt, raised;

#define REPLICAS(n) (HAS(installed, n) -> 25 : 7)
#define PEERS(n) (REPLICAS(n) & ~BIT(n))
#define WITH(n, m) (HAS(opened, n) && HAS(opened & PEERS(n), m) && \
    (HAS(installed, n) == HAS(installed, m) || WITHOUT == 233))
#define MAY(n) (closed && (HAS(trusted, n) || (WITHOUT == 235 && n > 2)))
#define FETCH(n, m) if :: serial[m] > serial[n] -> serial[n] = serial[m]; absorbed[n] = absorbed[m] :: else fi

inline open(n) { SET(opened, n); owed[n] = PEERS(n); PUT(trusted, n, !closed) }

#define PUBLISH(m, report) \
    :: d_step { WITH(n, m) && MAY(n) && MAY(m) && !HAS(absorbed[n] | absorbed[m], report) -> \
            FETCH(n, m); SET(absorbed[n], report); \
            serial[n] = MAX(serial[n], (FLOORED(n) -> FLOOR : 0)) + 1; \
            assert(serial[n] > highest && !(absorbed[0] & ~absorbed[n])); \
            assert(WITHOUT != PROGRESS || n + m != 7 || !highest); \
            highest = serial[n]; FETCH(m, n) }

#define FLOORED(n) (raised && HAS(installed, n))
#define SHOWN(n) (serial[n] && FLOORED(n) && WITHOUT != 236 -> MAX(serial[n], FLOOR) : serial[n])

#define READ(m) \
    :: d_step { WITH(n, m) && MAY(n) && MAY(m) && serial[n] == serial[m] && \
                (serial[n] || !FLOORED(n) || WITHOUT == 237) -> \
            assert(SHOWN(n) > read || (SHOWN(n) == read && absorbed[n] == read_value)); \
            read = SHOWN(n); read_value = absorbed[n] }

#define FOR_PEER(m) PUBLISH(m, 0) PUBLISH(m, 1) PUBLISH(m, 2) READ(m) \
    :: d_step { WITH(n, m) -> FETCH(n, m); CLEAR(owed[n], m); if :: !owed[n] -> SET(trusted, n) :: else fi }

active [5] proctype node() {
    byte n = _pid;
end:
    do
    FOR_PEER(0) FOR_PEER(1) FOR_PEER(2) FOR_PEER(3) FOR_PEER(4)
    :: d_step { n == 0 && !closed -> closed = true }
    :: d_step { n == 0 && !rebuilt ->
            rebuilt = true; CLEAR(opened, 1); raised = (WITHOUT == 232 -> serial[0] > 0 : closed && WITHOUT != 231) }
    :: d_step { n == 0 && !rebuilt && restarts < RESTARTS -> restarts++; serial[0] = 0; absorbed[0] = 0; open(0) }
    :: d_step { n == 0 && rebuilt && !HAS(installed, 0) -> SET(installed, 0); owed[0] = (owed[0] -> PEERS(0) : 0) }
    :: d_step { n > 2 && rebuilt && !HAS(opened, n) && (HAS(installed, 0) || WITHOUT == 234) ->
            SET(installed, n); open(n) }
    :: d_step { HAS(opened, n) && restarts < RESTARTS -> restarts++; open(n) }
    od
}
