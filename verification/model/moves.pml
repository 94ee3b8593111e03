/* A replica of a live cell moves to another node, its heir, with no restart of the two survivors.

   The cell begins on nodes 0, 1 and 2. The first move is from node 2 to node 3. With MOVES=2, a second is from
   node 0 or node 3 to node 4. A replaced node was only thought dead, and runs on. One window closes at any time,
   so it may be older or newer than any start and any move. data.h says what is promised about it.

   Entries of the chain begin a move, give up its sources, or finish it, and reach each node at any time. A start
   finds those that were confirmed on the registrars, as boot.pml and joint.pml show. One that was abandoned
   before that may be found or missed.

   One node at a time may lose its disk, until it has caught up. An heir whose sources were given up counts as
   that one.

   With TOKENS=1, node 0 may stop cleanly, as in stop.pml, and come back on a copy of that disk any number of
   times. The window has closed at the start, and no other node restarts, unless TOKENS=2.

   With ANNOUNCED=1, the first move was announced, so its leaver can stand in for one survivor. */

#include "sets.h"

#define NODES (3 + MOVES)
#define LAST (MOVES + 2)
#define NOBODY 7
#ifndef TOKENS
#define TOKENS 0
#endif
#ifndef ANNOUNCED
#define ANNOUNCED 0
#endif

byte replicas[LAST + 1] = 7, sources[LAST + 1], heir[LAST + 1] = NOBODY, epoch[LAST + 1];
byte decided, confirmed;
byte at[NODES];              /* on disk: the newest entry that it has */
byte owed[NODES];            /* whom it has yet to catch up from */
byte unmet[NODES];           /* of an heir: the survivors that it has yet to find under its epoch */
byte trusted = 7, lost, restarts;
bool closed = TOKENS == 1;
byte holder = NOBODY, stopped_disk, stopped_at;
bool leaver_intact, heir_restarted;
bool stopped, held, token, regained;

#define PEERS(n) (replicas[at[n]] & ~BIT(n))
#define SOURCES(n) (WITHOUT == 186 && n < 3 -> 0 : sources[at[n]])
#define DONORS(n) (PEERS(n) | SOURCES(n))
#define UP(n) (HAS(replicas[at[n]], n) && !((n) == 0 && stopped))
#define OPEN(n) (UP(n) && !unmet[n])
#define SAME_EPOCH(n, m) (epoch[at[n]] == epoch[at[m]])
#define WITH(n, m) (HAS(PEERS(n), m) && OPEN(m) && (SAME_EPOCH(n, m) || WITHOUT == 183))
#define FROZEN(n, m) (HAS(sources[at[n]], m) && SAME_EPOCH(n, m))
#define HAS_SOURCES(n) (!(owed[n] & sources[at[n]]) || WITHOUT == 187)
#define CAUGHT_UP(n) (OPEN(n) && !owed[n])
#define MAY(n) (closed && OPEN(n) && HAS(trusted, n))
#define MAY_ACK(n) OPEN(n)
#define KEEPS(n) (HAS(replicas[decided] | sources[decided], n) && disk[(n) % NODES])
#define KEPT (KEEPS(0) + KEEPS(1) + KEEPS(2) + KEEPS(3) + KEEPS(4) >= (lost -> 1 : 2))
#define WITNESS(n, m) (WITHOUT == PROGRESS && (TOKENS -> n == 0 && regained && sources[at[0]] : n == NODES - 1))
#include "data.h"

inline open(n) {
    FORGET(n);
    held = held && n != holder; regained = regained && n != 0;
    owed[n] = (UP(n) -> DONORS(n) : 0);
    unmet[n] = (heir[at[n]] == n -> PEERS(n) : 0);
    PUT(trusted, n, !closed && OPEN(n))
}

inline start(n) {
    restarts++; stopped = stopped && n != 0;
    at[n] = (WITHOUT == 180 -> at[n] : MAX(at[n], confirmed));
#if ANNOUNCED
    /* The leaver hears two of the other three. */
    at[n] = (n == 2 && WITHOUT != 241 && (at[0] > 0) + (at[1] > 0) + (at[3] > 0) > 1 -> MAX(at[n], 1) : at[n]);
    leaver_intact = leaver_intact && (n != 2 || WITHOUT == 243);
    heir_restarted = heir_restarted || (n == 3 && WITHOUT != 244);
#endif
    open(n)
}

#define TOKEN(m) \
    :: d_step { TOKENS && n == 0 && holder == NOBODY && restarts < RESTARTS && MAY(n) && WITH(n, m) -> \
            FORGET(n); holder = m; held = true; token = true; stopped = true; \
            stopped_disk = disk[n]; stopped_at = at[n] } \
    :: d_step { n == 0 && token && held && holder == m && OPEN(n) && WITH(n, m) -> \
            token = false; held = false; regained = !HAS(trusted, n); SET(trusted, n) }

#define FOR_PEER(m) DATA_WITH(m) TOKEN(m) \
    :: d_step { OPEN(n) && HAS(owed[n], m) && (FROZEN(n, m) || (WITH(n, m) && HAS_SOURCES(n))) -> \
            if :: WITHOUT != 184 || n < 3 -> FETCH(n, m) :: else fi; \
            CLEAR(owed[n], m); held = held && !(n == 0 && m == holder); \
            if :: !owed[n] -> SET(trusted, n); CLEAR(lost, n); regained = regained && n != 0 :: else fi } \
    :: d_step { HAS(unmet[n], m) && SAME_EPOCH(n, m) && (confirmed >= epoch[at[n]] || WITHOUT == 181) -> \
            unmet[n] = (WITHOUT == 182 -> 0 : unmet[n] & ~BIT(m)); \
            PUT(trusted, n, !closed && !unmet[n]) }

#define MAY_START(n) (restarts < RESTARTS && (n < 3 || at[n]) && (TOKENS != 1 || n == 0))

proctype node(byte n) {
end:
    do
    DATA_ALONE FOR_PEER(0) FOR_PEER(1) FOR_PEER(2) FOR_PEER(3)
#if MOVES == 2
    FOR_PEER(4)
#endif
    :: d_step { ANNOUNCED && n == 3 && unmet[n] && epoch[at[n]] == 1 && (SAME_EPOCH(n, 2) || WITHOUT == 242) &&
                (SAME_EPOCH(n, 0) || SAME_EPOCH(n, 1)) ->
            unmet[n] = 0; PUT(trusted, n, !closed) }
    :: d_step { n == 3 && OPEN(n) && leaver_intact && !heir_restarted && sources[at[n]] == BIT(2) &&
                (owed[n] == BIT(0) || owed[n] == BIT(1)) ->
            owed[n] = 0; SET(trusted, n) }
    /* A survivor keeps its ballots and its trust. A catch-up that is under way begins again. */
    :: d_step { at[n] < decided && !(n == 0 && stopped) && (n < 3 || HAS(replicas[decided] | sources[decided], n) || UP(n)) ->
            leaver_intact = leaver_intact || (ANNOUNCED && n == 2 && CAUGHT_UP(n));
            at[n]++;
            if
            :: n == 0 && regained && !HAS(PEERS(n), holder) && WITHOUT != 189 -> regained = false; CLEAR(trusted, n)
            :: else
            fi;
            if
            :: UP(n) && HAS(replicas[at[n] - 1], n) && !unmet[n] ->
                owed[n] = (owed[n] -> DONORS(n) : 0)
            :: else -> open(n)
            fi }
    :: d_step { MAY_START(n) -> start(n) }
    :: d_step { MAY_START(n) && !(lost & ~BIT(n)) -> SET(lost, n); disk[n] = 0; at[n] = 0; token = token && n != 0;
            start(n) }
    :: d_step { n == 0 && holder != NOBODY && MAY_START(n) && !(lost & ~BIT(n)) ->
            SET(lost, n); disk[n] = stopped_disk; at[n] = stopped_at; token = true; start(n) }
    /* It may use its token at the holder before its start read has told it of a move. */
    :: d_step { n == 0 && token && held && OPEN(n) && epoch[at[holder % NODES]] == epoch[stopped_at] &&
                (HAS(PEERS(n), holder) || WITHOUT == 189) ->
            token = false; held = false; regained = !HAS(trusted, n); SET(trusted, n) }
    od
}

/* The controller cannot see `lost`. It sees only what the survivors say. */
#define SOUND(set, n) (!HAS(set, n) || CAUGHT_UP((n) % NODES))
#define MAY_GIVE_UP(set) ((SOUND(set, 0) && SOUND(set, 1) && SOUND(set, 3)) || WITHOUT == 185)
#define NEXT_HEIR (epoch[decided] -> 4 : 3)
#define MAY_MOVE(old) (decided < LAST && NEXT_HEIR < NODES && !HAS(replicas[decided], 4) && \
    HAS(replicas[decided], old) && (old == 2) == !decided && \
    (heir[decided] == NOBODY || heir[decided] == old || WITHOUT == 188))

inline append(to, from, whose) {
    replicas[decided + 1] = to; sources[decided + 1] = from; heir[decided + 1] = whose;
    epoch[decided + 1] = (replicas[decided + 1] == replicas[decided] -> epoch[decided] : decided + 1);
    decided++;
    lost = lost & (replicas[decided] | sources[decided])
}

#define MOVE(old) \
    :: d_step { MAY_MOVE(old) -> \
            append(replicas[decided] & ~BIT(old) | BIT(NEXT_HEIR), sources[decided] | BIT(old), NEXT_HEIR) } \
    :: d_step { MAY_MOVE(old) && MAY_GIVE_UP(replicas[decided] & ~BIT(old)) -> \
            append(replicas[decided] & ~BIT(old) | BIT(NEXT_HEIR), 0, NEXT_HEIR); SET(lost, heir[decided]) }

/* A write quorum must have an entry to endorse the next. */
#define UNFINISHED (decided < LAST && heir[decided] != NOBODY && (!ANNOUNCED || confirmed >= epoch[decided]))
#define HEIR_CAUGHT_UP (CAUGHT_UP(heir[decided] % NODES) && epoch[at[heir[decided] % NODES]] == epoch[decided])

init {
    atomic { run node(0); run node(1); run node(2); run node(3); if :: MOVES == 2 -> run node(4) :: else fi }
end:
    do
    MOVE(2) MOVE(0) MOVE(3)
    :: d_step { !closed -> closed = true }
    :: d_step { confirmed < epoch[decided] -> confirmed = decided }
    :: d_step { UNFINISHED && HEIR_CAUGHT_UP -> append(replicas[decided], 0, NOBODY) }
    :: d_step { UNFINISHED && sources[decided] && !HEIR_CAUGHT_UP &&
                MAY_GIVE_UP(replicas[decided] & ~BIT(heir[decided])) ->
            append(replicas[decided], 0, heir[decided]); SET(lost, heir[decided]) }
    od
}
