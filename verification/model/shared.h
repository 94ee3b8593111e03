/* check.py defines WITHOUT, BALLOTS and RESTARTS. RESTARTS is 0 for no limit. */

#define NEXT(n) ((n + 1) % 3)
#define PREV(n) ((n + 2) % 3)
#define BIT(n) (1 << (n))
#define PEERS(n) (7 - BIT(n))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

byte restarts;
#define MAY_RESTART (RESTARTS == 0 || restarts < RESTARTS)
#define COUNT_RESTART restarts = restarts + (RESTARTS > 0)
