/* A clean stop: a token lets a restarted replica trust its disk with one peer down. data.h has the promises.

   A start may be on the node's own disk, an empty one, or a copy made after one of its stops, any number of
   times, unless another node has lost data and has yet to catch up. By symmetry, the first stop is node 0's,
   with node 1. */

#include "sets.h"

#ifndef TOKENS
#define TOKENS 2
#endif
#define NODES 3
#define PEERS(n) (7 - BIT(n))
#define UP(n) (!HAS(stopped, n) || WITHOUT == 211)
#define MAY(n) (closed && UP(n) && HAS(trusted, n))
#define WITH(n, m) (n != m)
#define MAY_ACK(n) UP(n)
#define KEPT (disk[0] + disk[1] + disk[2] >= (lost -> 1 : 2))
#define WITNESS(n, m) (WITHOUT == PROGRESS && owed[n] && owed[m] && HAS(covered, n) && HAS(covered, m))
bool closed;
byte trusted = 7, stopped, lost, covered, restarts, tokens;
byte owed[3];
#include "data.h"

byte token[3];                       /* on disk: its number, and 4 if it covers the window */
byte copy_token[3], copy_disk[3];
byte held[9];                        /* [3 * holder + owner] */
byte once_held[9];                   /* only for 213 and 214: on the holder's old disk, or still in the network */
#define COVERS(n) ((closed || WITHOUT == 217) && (HAS(trusted, n) || WITHOUT == 218))

#define DROP_COPY(n) copy_token[n] = 0; copy_disk[n] = 0

inline start(n) {
    restarts++; FORGET(n); CLEAR(stopped, n); CLEAR(covered, n); owed[n] = PEERS(n);
    PUT(trusted, n, !closed);
    if :: WITHOUT != 213 -> held[3 * n] = 0; held[3 * n + 1] = 0; held[3 * n + 2] = 0 :: else fi;
    if :: restarts == RESTARTS -> DROP_COPY(0); DROP_COPY(1); DROP_COPY(2); tokens = 0 :: else fi
}

#define STOP(m, copied) \
    :: d_step { !HAS(stopped, n) && UP(m) && tokens < TOKENS && restarts < RESTARTS && (tokens || (n == 0 && m == 1)) -> \
            tokens++; token[n] = tokens | (COVERS(n) -> 4 : 0); SET(stopped, n); held[3 * m + n] = token[n]; \
            if :: WITHOUT == 212 -> held[3 * (3 - n - m) + n] = token[n] :: else fi; \
            if :: WITHOUT == 213 || WITHOUT == 214 -> once_held[3 * m + n] = token[n] :: else fi; \
            if :: copied -> copy_token[n] = token[n]; copy_disk[n] = disk[n] :: else fi }

#define FOR_PEER(m) DATA_WITH(m) STOP(m, true) STOP(m, !copy_token[n]) \
    :: d_step { !HAS(stopped, n) && UP(m) && token[n] && held[3 * m + n] == token[n] -> \
            if :: token[n] & 4 -> SET(trusted, n); PUT(covered, n, WITHOUT == PROGRESS) :: else fi; \
            if :: WITHOUT == 220 && HAS(trusted, n) -> CLEAR(lost, n) :: else fi; \
            if :: WITHOUT != 215 -> held[3 * m + n] = 0 :: else fi; token[n] = 0 } \
    :: d_step { !HAS(stopped, n) && UP(m) && HAS(owed[n], m) -> FETCH(n, m); CLEAR(owed[n], m); \
            if :: WITHOUT != 216 -> held[3 * m + n] = 0 :: else fi; \
            if :: !owed[n] -> SET(trusted, n); CLEAR(lost, n); token[n] = 0 :: else fi } \
    :: d_step { WITHOUT == 214 && once_held[3 * n + m] -> held[3 * n + m] = once_held[3 * n + m]; once_held[3 * n + m] = 0 }

#define MAY_LOSE(n) (restarts < RESTARTS && !(lost & ~BIT(n)))

active [3] proctype replica() {
    byte n = _pid;
end:
    do
    DATA_ALONE FOR_PEER(((n + 1) % 3)) FOR_PEER(((n + 2) % 3))
    :: d_step { !closed -> closed = true }
    :: d_step { restarts < RESTARTS -> start(n) }
    :: d_step { MAY_LOSE(n) -> SET(lost, n); disk[n] = 0; token[n] = 0; start(n);
            if :: WITHOUT == 213 -> held[3 * n] = once_held[3 * n]; held[3 * n + 1] = once_held[3 * n + 1];
                    held[3 * n + 2] = once_held[3 * n + 2] :: else fi }
    :: d_step { MAY_LOSE(n) && copy_token[n] -> SET(lost, n);
            disk[n] = (WITHOUT == 219 -> 0 : copy_disk[n]); token[n] = copy_token[n]; start(n) }
    od
}
