/* The twin of `estimator.history.History.before`. */
#include "call.h"

static bool all_below(const int64_t *indices, Py_ssize_t count, int64_t end) {
    bool found = true;
    for (Py_ssize_t at = 0; at < count; at++) found &= (uint64_t)indices[at] < (uint64_t)end;
    return found;
}

static PyObject *take_past(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    Call call = {.args = args, .count = count};
    Py_ssize_t size = ANY, blocks = ANY, wanted = ANY;
    const float *total = IN(&call, float, &size);
    const uint16_t *heard = IN(&call, uint16_t, &size);
    const int64_t width = next_integer(&call);
    const int64_t *rows = IN(&call, int64_t, &blocks), *columns = IN(&call, int64_t, &wanted);
    float *totals = OUT(&call, float, EXACTLY(blocks * wanted));
    float *counts = OUT(&call, float, EXACTLY(blocks * wanted));
    if (refused(&call) || !require(width > 0 && all_below(rows, blocks, size / width) &&
                                       all_below(columns, wanted, width), "no such row or column"))
        return finish(&call);
    for (Py_ssize_t block = 0; block < blocks; block++) {
        const int64_t first = rows[block] * width;
        for (Py_ssize_t at = 0; at < wanted; at++)
            *totals++ = total[first + columns[at]], *counts++ = heard[first + columns[at]];
    }
    return finish(&call);
}

PyMethodDef history_functions[] = {
    FUNCTION(take_past, "take_past(total, count, width, rows, columns, totals, counts)"), {0}};
