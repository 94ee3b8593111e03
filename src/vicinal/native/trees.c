/* A k-d tree in three dimensions, whose twin is SciPy's. Its points lie in their leaves' order, which spares the cache.

   Node n halves its points at `splits[n]` on `axes[n]`, between the nodes 2n and 2n + 1. The root is node 1. */
#include "call.h"

#include <math.h>

enum { NEAREST_MAX = 32 };

typedef struct {
    double xyz[3], number;
} Point;

typedef struct {
    Point *points;
    double *splits;
    uint8_t *axes;
    Py_ssize_t size, nodes;
} Tree;

static Tree next_tree(Call *call) {
    Py_ssize_t numbers = ANY;
    Tree tree = {.nodes = ANY};
    tree.points = (Point *)OUT(call, double, &numbers);
    tree.splits = OUT(call, double, &tree.nodes);
    tree.axes = OUT(call, uint8_t, &tree.nodes);
    tree.size = numbers / 4;
    return tree;
}

/* Hoare's selection: afterwards no point before `middle` lies higher on the axis, and none after it lower. */
static void select_middle(Point *points, Py_ssize_t low, Py_ssize_t high, Py_ssize_t middle, int axis) {
    for (uint64_t chance = middle; low < high;) {
        chance = chance * 6364136223846793005u + 1442695040888963407u;
        double pivot = points[low + (chance >> 33) % (high - low + 1)].xyz[axis];
        Py_ssize_t left = low, right = high;
        while (left <= right) {
            while (points[left].xyz[axis] < pivot) left++;
            while (points[right].xyz[axis] > pivot) right--;
            if (left > right) break;
            Point moved = points[left];
            points[left++] = points[right];
            points[right--] = moved;
        }
        if (middle <= right) high = right;
        else if (middle >= left) low = left;
        else return;
    }
}

static void arrange(const Tree *tree, Py_ssize_t node, Py_ssize_t first, Py_ssize_t end) {
    if (node >= tree->nodes || first == end) return;
    double widest = -1;
    for (int axis = 0; axis < 3; axis++) {
        double low = INFINITY, high = -INFINITY;
        for (const Point *each = tree->points + first; each < tree->points + end; each++) {
            low = each->xyz[axis] < low ? each->xyz[axis] : low;
            high = each->xyz[axis] > high ? each->xyz[axis] : high;
        }
        if (high - low > widest) widest = high - low, tree->axes[node] = axis;
    }
    Py_ssize_t middle = (first + end) / 2;
    int axis = tree->axes[node] % 3;
    select_middle(tree->points, first, end - 1, middle, axis);
    tree->splits[node] = tree->points[middle].xyz[axis];
    arrange(tree, 2 * node, first, middle);
    arrange(tree, 2 * node + 1, middle, end);
}

static PyObject *arrange_tree(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    Call call = {.args = args, .count = count};
    Tree tree = next_tree(&call);
    if (refused(&call)) return finish(&call);
    Py_BEGIN_ALLOW_THREADS
    arrange(&tree, 1, 0, tree.size);
    Py_END_ALLOW_THREADS
    return finish(&call);
}

typedef struct {
    const double *spot;
    double outside[3]; /* How far the spot is from the node's box. */
    int wanted;
    double *squares;
    int64_t *near;
} Search;

static void look_at(Search *search, const Point *point) {
    double x = point->xyz[0] - search->spot[0], y = point->xyz[1] - search->spot[1], z = point->xyz[2] - search->spot[2];
    double square = x * x + y * y + z * z;
    int at = search->wanted - 1;
    if (!(square < search->squares[at])) return;
    for (; at && search->squares[at - 1] > square; at--)
        search->squares[at] = search->squares[at - 1], search->near[at] = search->near[at - 1];
    search->squares[at] = square, search->near[at] = point->number;
}

static void descend(const Tree *tree, Search *search, Py_ssize_t node, Py_ssize_t first, Py_ssize_t end) {
    if (node >= tree->nodes) {
        for (Py_ssize_t at = first; at < end; at++) look_at(search, tree->points + at);
        return;
    }
    int axis = tree->axes[node] % 3;
    double *outside = search->outside, before = outside[axis], beyond = search->spot[axis] - tree->splits[node];
    Py_ssize_t edges[] = {first, (first + end) / 2, end};
    int own = beyond >= 0, other = !own;
    descend(tree, search, 2 * node + own, edges[own], edges[own + 1]);
    outside[axis] = beyond;
    if (outside[0] * outside[0] + outside[1] * outside[1] + outside[2] * outside[2] < search->squares[search->wanted - 1])
        descend(tree, search, 2 * node + other, edges[other], edges[other + 1]);
    outside[axis] = before;
}

static PyObject *find_nearest(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    Call call = {.args = args, .count = count};
    Tree tree = next_tree(&call);
    Py_ssize_t coordinates = ANY, links = ANY;
    const double *spots = IN(&call, double, &coordinates);
    double *away = OUT(&call, double, &links);
    int64_t *near = OUT(&call, int64_t, &links);
    if (refused(&call) || coordinates < 3) return finish(&call);
    Py_ssize_t wanted = links / (coordinates / 3);
    if (!require(wanted > 0 && wanted <= NEAREST_MAX && wanted <= tree.size, "too few or too many neighbours"))
        return finish(&call);
    for (Py_ssize_t spot = 0; spot < coordinates / 3; spot++, away += wanted, near += wanted) {
        for (int at = 0; at < wanted; at++) away[at] = INFINITY, near[at] = tree.size;
        descend(&tree, &(Search){.spot = spots + 3 * spot, .wanted = wanted, .squares = away, .near = near}, 1, 0, tree.size);
        for (int at = 0; at < wanted; at++) away[at] = sqrt(away[at]);
    }
    return finish(&call);
}

PyMethodDef trees_functions[] = {
    FUNCTION(arrange_tree, "arrange_tree(points, splits, axes)"),
    FUNCTION(find_nearest, "find_nearest(points, splits, axes, spots, away, near)"),
    {0},
};
