/* Sets of up to six nodes, as bits. */

#define BIT(n) (1 << (n))
#define HAS(set, n) ((set) >> (n) & 1)
#define SET(set, n) set = (set) | BIT(n)
#define CLEAR(set, n) set = (set) & ~BIT(n)
#define PUT(set, n, on) set = ((on) -> (set) | BIT(n) : (set) & ~BIT(n))
#define COUNT(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4) + HAS(s, 5))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
