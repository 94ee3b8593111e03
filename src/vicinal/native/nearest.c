/* The twin of `estimator.kriging.neighbourhoods.nearest`.

   A balanced k-d tree lists its points so that each half of any run is a subtree. So boxes around the chosen
   points of each run take one pass to make, where a tree of the chosen would take a sort. */
#include <math.h>
#include <stdlib.h>

#include "call.h"

#define LEAF 12

typedef struct {
    double x, y;
    int64_t index;
} Point;

typedef struct {
    double west, east, south, north;
    int64_t first, end; /* Among the chosen points. */
    bool is_leaf;
} Box;

typedef struct {
    const double *xy;
    const int64_t *order;
    const bool *chosen;
    Point *points;
    Box *boxes; /* The halves of box n are 2n and 2n + 1. */
    int64_t taken;
} Index;

typedef struct {
    double x, y, *squares; /* Rising, and infinite until found. */
    int64_t *indices, count;
} Query;

static double lesser(double a, double b) { return a < b ? a : b; }
static double greater(double a, double b) { return a > b ? a : b; }

static void enclose(Index *index, int64_t number, int64_t from, int64_t to) {
    Box box = {INFINITY, -INFINITY, INFINITY, -INFINITY, index->taken, 0, to - from <= LEAF};
    if (box.is_leaf) {
        for (int64_t at = from; at < to; at++) {
            int64_t point = index->order[at];
            if (!index->chosen[point]) continue;
            double x = index->xy[2 * point], y = index->xy[2 * point + 1];
            index->points[index->taken++] = (Point){x, y, point};
            box.west = lesser(box.west, x), box.east = greater(box.east, x);
            box.south = lesser(box.south, y), box.north = greater(box.north, y);
        }
    } else {
        enclose(index, 2 * number, from, (from + to) / 2);
        enclose(index, 2 * number + 1, (from + to) / 2, to);
        const Box *one = index->boxes + 2 * number, *other = one + 1;
        box.west = lesser(one->west, other->west), box.east = greater(one->east, other->east);
        box.south = lesser(one->south, other->south), box.north = greater(one->north, other->north);
    }
    box.end = index->taken;
    box.is_leaf |= box.end - box.first <= LEAF;
    index->boxes[number] = box;
}

/* Infinite for an empty box. */
static double square_to(const Box *box, const Query *query) {
    double x = greater(greater(box->west - query->x, query->x - box->east), 0);
    double y = greater(greater(box->south - query->y, query->y - box->north), 0);
    return x * x + y * y;
}

static void search(const Index *index, int64_t number, Query *query) {
    const Box *box = index->boxes + number;
    const int64_t last = query->count - 1;
    if (!box->is_leaf) {
        double squares[] = {square_to(index->boxes + 2 * number, query),
                            square_to(index->boxes + 2 * number + 1, query)};
        int nearer = squares[1] < squares[0];
        if (squares[nearer] < query->squares[last]) search(index, 2 * number + nearer, query);
        if (squares[!nearer] < query->squares[last]) search(index, 2 * number + !nearer, query);
        return;
    }
    for (const Point *point = index->points + box->first; point < index->points + box->end; point++) {
        double x = point->x - query->x, y = point->y - query->y, square = x * x + y * y;
        if (!(square < query->squares[last])) continue;
        int64_t at = last;
        for (; at && query->squares[at - 1] > square; at--)
            query->squares[at] = query->squares[at - 1], query->indices[at] = query->indices[at - 1];
        query->squares[at] = square, query->indices[at] = point->index;
    }
}

static void find(const Index *index, Query query) {
    for (int64_t at = 0; at < query.count; at++) query.squares[at] = INFINITY, query.indices[at] = -1;
    search(index, 1, &query);
    for (int64_t at = 0; at < query.count; at++) query.squares[at] = sqrt(query.squares[at]);
    require(query.indices[query.count - 1] >= 0, "too few points are chosen, or a place is not finite");
}

static PyObject *nearest(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    Call call = {.args = args, .count = count};
    Py_ssize_t points = ANY, coordinates = ANY;
    Index index = {.order = IN(&call, int64_t, &points)};
    index.xy = IN(&call, double, EXACTLY(2 * points));
    index.chosen = IN(&call, bool, &points);
    const double *places = IN(&call, double, &coordinates);
    const int64_t wanted = next_integer(&call);
    require(0 < wanted && wanted <= points, "the count must be from one to the number of points");
    double *distances = OUT(&call, double, EXACTLY(coordinates / 2 * wanted));
    int64_t *indices = OUT(&call, int64_t, EXACTLY(coordinates / 2 * wanted));
    if (refused(&call)) return finish(&call);
    bool in_range = true;
    for (Py_ssize_t at = 0; at < points; at++) in_range &= (uint64_t)index.order[at] < (uint64_t)points;
    if (!require(in_range, "the order names no point")) return finish(&call);

    size_t boxes = 2;
    for (Py_ssize_t run = points; run > LEAF; run -= run / 2) boxes *= 2;
    index.points = malloc(points * sizeof(Point)), index.boxes = malloc(boxes * sizeof(Box));
    if (index.points && index.boxes) {
        enclose(&index, 1, 0, points);
        for (Py_ssize_t at = 0; at < coordinates / 2; at++)
            find(&index, (Query){places[2 * at], places[2 * at + 1], distances + at * wanted,
                                 indices + at * wanted, wanted});
    } else {
        PyErr_NoMemory();
    }
    free(index.points), free(index.boxes);
    return finish(&call);
}

PyMethodDef nearest_functions[] = {
    FUNCTION(nearest, "nearest(order, xy, chosen, places, count, distances, indices)"), {0}};
