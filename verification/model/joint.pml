/* The registrars change. Must a node that starts on any old bundle find the newest confirmed entry?

   They begin as nodes 0 to 3. Entries may then replace node 3 by node 4, node 2 by node 5, or all of them by nodes
   3 to 5, as a recut can. Any entry may be abandoned before it is confirmed. boot.pml shows that asking twice is as
   good as asking all at one moment, so here a confirmation is one step, and so is the read that is judged.

   One node at a time may lose entries, until it has read the chain again. That goes for former registrars too. */

#include "sets.h"

#define NOBODY 7
#define READ(set) (COUNT(set) / 2 + 1)
#define WRITE(set) (COUNT(set) + 2 - READ(set))

byte registrars[ENTRIES + 1] = 15;
byte outgoing_from[ENTRIES + 1];   /* an entry needs the registrars of every entry from this one on */
byte decided, confirmed, at[6], lost = NOBODY, heard;
hidden byte e, holders, enough;

#define HOLDS(n, entry) ((at[n] >= (entry)) << (n))
#define HOLDERS(entry) (HOLDS(0, entry) | HOLDS(1, entry) | HOLDS(2, entry) | HOLDS(3, entry) | HOLDS(4, entry) | \
    HOLDS(5, entry))

#define APPEND(when, set) \
    :: d_step { decided < ENTRIES && (when) -> \
            registrars[decided + 1] = set; \
            outgoing_from[decided + 1] = (WITHOUT == 201 -> decided + 1 : (WITHOUT == 202 -> decided : confirmed)); \
            decided++ }

active [6] proctype node() {
    byte n = _pid;
end:
    do
    :: d_step { at[n] < decided -> at[n]++ }
    :: d_step { (lost == NOBODY || lost == n) && at[n] -> lost = n; heard = BIT(n); at[n]-- }
    :: d_step { lost != NOBODY && !HAS(heard, n) ->
            SET(heard, n); at[lost] = MAX(at[lost], at[n]); holders = heard & registrars[at[lost]];
            if
            :: COUNT(holders) >= READ(registrars[at[lost]]) || (WITHOUT == 204 && COUNT(heard) == 3) ->
                lost = NOBODY; heard = 0
            :: else
            fi }
    od
}

active proctype chain() {
end:
    do
    APPEND(true, registrars[decided])
    APPEND(registrars[decided] == 15, 23)
    APPEND(registrars[decided] == 23, 51)
    APPEND(registrars[decided] != 56, 56)
    :: d_step { confirmed < decided ->
            enough = true;
            for (e : outgoing_from[decided] .. decided) {
                holders = HOLDERS(decided) & registrars[e];
                enough = enough && COUNT(holders) >= WRITE(registrars[e])
            };
            confirmed = (enough -> decided : confirmed);
            assert(WITHOUT != PROGRESS || registrars[confirmed] != 51) }
    /* A read could end at entry e if a read quorum of its registrars have no later one. */
    :: d_step { confirmed ->
            for (e : 0 .. confirmed - 1) {
                holders = registrars[e] & ~HOLDERS((WITHOUT == 203 -> confirmed : e + 1));
                assert(COUNT(holders) < READ(registrars[e]))
            };
            skip }
    od
}
