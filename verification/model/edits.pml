/* One sensor, two gateways and two cells in one window, under any run of EDITS edits.

   An edit may add or retire the sensor, or give it to either gateway. It is due in this window, or only in a
   later one. Each cell may build under any list that is due, however old: no replica refuses a block for its
   list, so a stale pair can always publish.

   Each gateway may send one report, under any roster that it was ever given, at any time, to a node that
   knows any run of the lists. Both may have heard the same readings. A window has two readings. */

#include "shared.h"
#define EDITS 4
#define ABSENT 0
#define X 1
#define Y 2

/* By list */
byte cell[EDITS + 1], gateway[EDITS + 1];
byte last, due;         /* the newest list, and the newest that is due in this window */
byte home;              /* the cell that has had the sensor since the recut */

/* By cell */
byte block[3];          /* 0, or 1 + the list that the block names */
byte count[3];          /* the readings in the sensor's row */
byte pending[3];        /* stored reports that no block has absorbed, as bits */

/* By gateway */
byte readings[2];       /* 0 until it is sent */
byte roster[2];         /* the list that its roster comes from */
byte known[2];          /* the newest list on the node that took it */
byte owes[2];           /* the cells that have yet to store it, as bits */

hidden byte l, r, c, had_row, most;

#define DUE(k) ((k) < due -> (k) : due)
#define LIST(n) (block[n] - 1)
#define HAS_ROW(n) (block[n] && cell[LIST(n)] == n)
#define GIVEN(g, k) (cell[k] && gateway[k] == g)
/* A report that no cell stores is refused, and that too is final. */
#define SETTLED(g) (readings[g] && !owes[g])

inline check() {
    assert(!(HAS_ROW(X) && HAS_ROW(Y)));
    most = MAX((SETTLED(0) -> readings[0] : 0), (SETTLED(1) -> readings[1] : 0));
    for (c : X .. Y) {
        assert(!HAS_ROW(c) || pending[c] || count[c] >= most);
        assert(count[c] <= MAX(readings[0], readings[1]))
    }
    skip                /* a d_step cannot end with a loop */
}

#define MAY_EDIT(to, g, now) (last < EDITS && (due == last || !now) && (to != ABSENT || g == 0) && \
    (to != cell[last] || g != gateway[last]) && (!to || !home || to == home || WITHOUT == 121))
inline edit(to, g, now) {
    last++; cell[last] = to; gateway[last] = g;
    if :: now -> due = last :: else fi;
    if :: to -> home = to :: !to && WITHOUT == 122 -> home = 0 :: else fi
}
#define EDIT(to, g) \
    :: d_step { MAY_EDIT(to, g, true) -> edit(to, g, true) } \
    :: d_step { MAY_EDIT(to, g, false) -> edit(to, g, false) }

/* To the cell that has had the sensor by this window. The roster is of list `from`, and the node knows 0 to k. */
inline send(g, n, from, k) {
    readings[g] = n; roster[g] = from; known[g] = (WITHOUT == 124 -> k : 0);
    for (l : 0 .. DUE(k)) {
        if :: WITHOUT != 128 || l == DUE(k) -> owes[g] = owes[g] | cell[l] :: else fi
    }
    check()
}
#define SEND_UNDER(g, from, k) \
    :: d_step { from <= k && k <= last && !readings[g] && GIVEN(g, from) -> send(g, 1, from, k) } \
    :: d_step { from <= k && k <= last && !readings[g] && GIVEN(g, from) -> send(g, 2, from, k) }
#define SEND(g, k) SEND_UNDER(g, 0, k) SEND_UNDER(g, 1, k) SEND_UNDER(g, 2, k) SEND_UNDER(g, 3, k) SEND_UNDER(g, 4, k)

#define STORE(g, n) \
    :: d_step { owes[g] & n -> pending[n] = pending[n] | BIT(g); owes[g] = owes[g] & ~n; check() }

/* The proposer knows lists 0 to k. */
inline build(n, k) {
    had_row = (block[n] -> 1 + HAS_ROW(n) : 0);
    if :: !block[n] || WITHOUT == 123 -> block[n] = 1 + DUE(k) :: else fi;
    assert(!had_row || had_row == 1 + HAS_ROW(n));
    for (r : 0 .. 1) {
        if
        :: (pending[n] & BIT(r)) && (roster[r] <= k || WITHOUT == 125) ->
            pending[n] = pending[n] & ~BIT(r);
            if
            :: !HAS_ROW(n) || roster[r] > k -> skip
            :: else ->
                if
                :: WITHOUT == 124 && !GIVEN(r, DUE(known[r])) -> skip
                :: WITHOUT == 126 && !GIVEN(r, LIST(n)) -> skip
                :: WITHOUT == 127 -> count[n] = count[n] + readings[r]
                :: else -> count[n] = MAX(count[n], readings[r])
                fi
            fi
        :: else
        fi
    }
    check()
}
#define BUILD(n, k) :: d_step { k <= last && (!block[n] || (pending[n] && k >= LIST(n))) -> build(n, k) }
#define FOR_LIST(k) SEND(0, k) SEND(1, k) BUILD(X, k) BUILD(Y, k)

active proctype city() {
    if
    :: d_step { cell[0] = X; home = X }
    :: skip                                                 /* not yet added */
    fi;
end:
    do
    EDIT(ABSENT, 0) EDIT(X, 0) EDIT(X, 1) EDIT(Y, 0) EDIT(Y, 1)
    FOR_LIST(0) FOR_LIST(1) FOR_LIST(2) FOR_LIST(3) FOR_LIST(4)
    STORE(0, X) STORE(0, Y) STORE(1, X) STORE(1, Y)
    od
}
