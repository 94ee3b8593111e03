/* The twin of `estimator.plume.tally.Tally.allow_for`. It visits only the targets that each source reaches. */
#include <math.h>
#include <stdlib.h>

#include "call.h"

#define LEVELS 8

/* They are sorted by their strip of the map, and then from west to east. */
typedef struct {
    Py_ssize_t count;
    const double *strip, *xy;
    double strip_m;
} Targets;

static Py_ssize_t first_from(const Targets *targets, double strip, double east) {
    Py_ssize_t low = 0, high = targets->count;
    while (low < high) {
        Py_ssize_t middle = (low + high) / 2;
        double its = targets->strip[middle];
        if (its < strip || (its == strip && targets->xy[2 * middle] < east)) low = middle + 1;
        else high = middle;
    }
    return low;
}

/* Lists those within `reach_m`, with their squared distances. Returns their number. */
static Py_ssize_t within(const Targets *targets, const double *xy, double reach_m, int64_t *near, float *squares) {
    Py_ssize_t found = 0;
    const double own = floor(xy[1] / targets->strip_m);
    Py_ssize_t at = 0;
    for (int step = -1; step <= 1; step++) {
        const Py_ssize_t first = first_from(targets, own + step, xy[0] - reach_m);
        const Py_ssize_t end = first_from(targets, own + step, xy[0] + reach_m);
        for (at = at > first ? at : first; at < end; at++) {
            double x = targets->xy[2 * at] - xy[0], y = targets->xy[2 * at + 1] - xy[1];
            near[found] = at, squares[found] = x * x + y * y;
            found += x * x + y * y < reach_m * reach_m;
        }
    }
    return found;
}

/* Hoare's selection: puts the greatest `rank` values first, and returns the next. */
static float select_falling(float *values, Py_ssize_t count, Py_ssize_t rank) {
    for (Py_ssize_t low = 0, high = count - 1; low < high;) {
        const float pivot = values[rank];
        Py_ssize_t left = low, right = high;
        while (left <= right) {
            while (values[left] > pivot) left++;
            while (values[right] < pivot) right--;
            if (left > right) break;
            const float moved = values[left];
            values[left++] = values[right], values[right--] = moved;
        }
        if (right < rank) low = left;
        if (rank < left) high = right;
    }
    return values[rank];
}

static float lesser(float a, float b) { return a < b ? a : b; }
static float greater(float a, float b) { return a > b ? a : b; }

/* `spared` falls. `ranked` is scratch space. */
static void raise_sensors(float *rooms, const int64_t *spared, const int64_t *near, const float *added,
                          Py_ssize_t reached, float *ranked) {
    if (reached <= spared[LEVELS - 1]) return;
    float levels[LEVELS] = {0};
    for (Py_ssize_t at = 0; at < reached; at++) ranked[at] = added[at];
    Py_ssize_t left = reached;
    for (int level = 0; level < LEVELS; level++) {
        if (spared[level] >= left) continue;
        levels[level] = select_falling(ranked, left, spared[level]);
        left = spared[level] + 1;
    }
    for (Py_ssize_t at = 0; at < reached; at++) {
        float *room = rooms + LEVELS * near[at];
        for (int level = 0; level < LEVELS; level++)
            room[level] = greater(room[level], lesser(added[at], levels[level]));
    }
}

static PyObject *allow_for(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    Call call = {.args = args, .count = count};
    Py_ssize_t sources = ANY, districts = ANY, energies = ANY;
    const double *width_m = IN(&call, double, &sources), *peak = IN(&call, double, &sources);
    const double *followed = IN(&call, double, &sources), *at_m = IN(&call, double, EXACTLY(2 * sources));
    const bool *for_sensors = IN(&call, bool, &sources);
    const double reach = next_double(&call);
    Targets targets = {.count = ANY, .strip_m = next_double(&call)};
    targets.strip = IN(&call, double, &targets.count);
    const Py_ssize_t size = targets.count;
    targets.xy = IN(&call, double, EXACTLY(2 * size));
    const float *most = IN(&call, float, EXACTLY(2 * size));
    const int64_t *district = IN(&call, int64_t, EXACTLY(size));
    const double *energy = IN(&call, double, &energies);
    const int64_t *spared = IN(&call, int64_t, EXACTLY(LEVELS));
    float *of_sensors = OUT(&call, float, EXACTLY(LEVELS * size));
    int64_t *worst = OUT(&call, int64_t, &districts);
    double *of_districts = OUT(&call, double, EXACTLY(2 * districts));
    if (refused(&call)) return finish(&call);
    bool sound = energies == 0 || energies == size;
    for (Py_ssize_t at = 0; at < size; at++) sound &= (uint64_t)district[at] < (uint64_t)districts;
    for (int level = 0; level < LEVELS; level++) sound &= spared[level] >= 0;
    if (!require(sound, "the targets' districts, energies or misses are wrong")) return finish(&call);

    int64_t *near = malloc((size + 1) * sizeof *near);
    float *added = malloc(2 * (size + 1) * sizeof *added);
    double *sums = calloc(2 * districts + 1, sizeof *sums);
    if (!(near && added && sums)) PyErr_NoMemory(), sources = 0;
    for (Py_ssize_t source = 0; source < sources; source++) {
        const float fading = -0.5 / (width_m[source] * width_m[source]), level = followed[source];
        const double reach_m = width_m[source] * fmin(reach, sqrt(-2 * log(followed[source])));
        const Py_ssize_t reached = within(&targets, at_m + 2 * source, reach_m, near, added);
        for (Py_ssize_t at = 0; at < reached; at++) {
            const int64_t target = near[at];
            const float trace = greater(expf(fading * added[at]) - level, 0);
            const float summed = trace * lesser(peak[source], most[size + target]);
            added[at] = trace * lesser(peak[source], most[target]);
            sums[district[target]] += summed;
            if (energies) sums[districts + district[target]] += energy[target] * (expf(M_LN10 / 10 * summed) - 1);
        }
        for (Py_ssize_t at = 0; at < reached; at++) {
            const int64_t own = district[near[at]], of_energy = districts + own;
            if (sums[own] > of_districts[own]) of_districts[own] = sums[own], worst[own] = source;
            if (sums[of_energy] > of_districts[of_energy]) of_districts[of_energy] = sums[of_energy];
            sums[own] = sums[of_energy] = 0;
        }
        if (for_sensors[source]) raise_sensors(of_sensors, spared, near, added, reached, added + size + 1);
    }
    free(near), free(added), free(sums);
    return finish(&call);
}

PyMethodDef tally_functions[] = {
    FUNCTION(allow_for, "allow_for(width_m, peak, followed, at_m, for_sensors, reach, strip_m, strip, xy_m, most, "
                        "district, energy, spared, of_sensors, worst, of_districts)"),
    {0}};
