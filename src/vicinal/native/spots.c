/* The twins of `places.kriging.Neighbourhoods._solve` and `places.interpolator.rows_in`. Lengths are in spacings. */
#include "call.h"

#include <math.h>
#include <string.h>

enum { WIDTH = 28, KNOTS = 6, CURVE = 2 * KNOTS };
/* As in `core.bounds.estimates.Reason`. */
enum { KNOWN = 0, NO_NEIGHBOURS = 2, NEVER_SEEN = 4 };

/* The neighbours of one spot that have a value, nearest first. */
typedef struct {
    int count;
    int64_t sensor[WIDTH];
    double x[WIDTH], y[WIDTH], z[WIDTH]; /* From the spot. */
} Around;

static void add_neighbour(Around *around, int64_t sensor, const double *sensors, const double *spot) {
    const double *position = sensors + 3 * sensor;
    int at = around->count++;
    around->sensor[at] = sensor;
    around->x[at] = position[0] - spot[0];
    around->y[at] = position[1] - spot[1];
    around->z[at] = position[2] - spot[2];
}

static bool are_indexes(const int64_t *indexes, Py_ssize_t count, Py_ssize_t end) {
    bool inside = true;
    for (Py_ssize_t at = 0; at < count; at++) inside &= indexes[at] >= 0 && indexes[at] < end;
    return require(inside, "an index is out of range");
}

/* x^0.8, as x · x^-0.2, by Newton's steps from a guess on a float's bits. Unlike `pow`, it is vectorised. */
static inline double power_0_8(double x) {
    float guess = (float)(x += 1e-30);
    int32_t bits;
    memcpy(&bits, &guess, sizeof bits);
    bits = 0x4C2BAAAB - (int32_t)(bits * 0.2f);
    memcpy(&guess, &bits, sizeof bits);
    double root = guess;
    for (int step = 0; step < 4; step++) root *= 1.2 - 0.2 * (x * root) * (root * root) * (root * root);
    return x * root;
}

static void raise_distances(double *squares, int count, double power) {
    if (power == 1)
        for (int at = 0; at < count; at++) squares[at] = sqrt(squares[at]);
    else if (power == 1.6)
        for (int at = 0; at < count; at++) squares[at] = power_0_8(squares[at]);
    else
        for (int at = 0; at < count; at++) squares[at] = pow(squares[at], power / 2);
}

/* Ordinary kriging under γ(h) = nugget + h^power. Returns the kriging variance over γ(1).

   The neighbours' differences from the spot have the covariance C(i, j) = γ(i) + γ(j) − γ(i, j). The weights are
   C⁻¹1, scaled to a sum of one, so C = LDLᵀ is all that needs solving. */
static double solve(const Around *around, double nugget, double power, double *weights) {
    int count = around->count;
    const double *x = around->x, *y = around->y, *z = around->z;
    double lengths[WIDTH * (WIDTH + 1) / 2], *next = lengths + count;
    for (int i = 0; i < count; i++) {
        lengths[i] = x[i] * x[i] + y[i] * y[i] + z[i] * z[i];
        for (int j = i + 1; j < count; j++)
            *next++ = (x[i] - x[j]) * (x[i] - x[j]) + (y[i] - y[j]) * (y[i] - y[j]) + (z[i] - z[j]) * (z[i] - z[j]);
    }
    raise_distances(lengths, next - lengths, power);

    /* Row i has C's upper triangle, and then the right-hand side. */
    double rows[WIDTH][WIDTH] = {0}, inverse[WIDTH], total = 0;
    next = lengths + count;
    for (int i = 0; i < count; i++) {
        double row[WIDTH] = {0};
        row[i] = 2 * (nugget + lengths[i]);
        for (int j = i + 1; j < count; j++) row[j] = nugget + lengths[i] + lengths[j] - *next++;
        row[count] = 1;
        for (int block = i & ~3; block <= count; block += 4) {
            double a = row[block], b = row[block + 1], c = row[block + 2], d = row[block + 3];
            for (int above = 0; above < i; above++) {
                const double factor = rows[above][i] * inverse[above], *its = rows[above] + block;
                a -= factor * its[0], b -= factor * its[1], c -= factor * its[2], d -= factor * its[3];
            }
            rows[i][block] = a, rows[i][block + 1] = b, rows[i][block + 2] = c, rows[i][block + 3] = d;
        }
        inverse[i] = 1 / (rows[i][i] > nugget ? rows[i][i] : nugget); /* Only rounding takes a pivot lower. */
    }
    for (int i = count - 1; i >= 0; i--) {
        double rest = rows[i][count];
        for (int j = count - 1; j > i; j--) rest -= rows[i][j] * weights[j];
        total += weights[i] = rest * inverse[i];
    }
    for (int i = 0; i < count; i++) weights[i] /= total;
    return 1 / total / (nugget + 1);
}

static PyObject *kriging_weights(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    Call call = {.args = args, .count = count};
    Py_ssize_t coordinates = ANY, spot_coordinates = ANY, links = ANY, chosen = ANY;
    const double *sensors = IN(&call, double, &coordinates), *spots = IN(&call, double, &spot_coordinates);
    const int64_t *near = IN(&call, int64_t, &links);
    const bool *used = IN(&call, bool, &links);
    const int64_t *which = IN(&call, int64_t, &chosen);
    double nugget = next_double(&call), power = next_double(&call);
    Py_ssize_t all = spot_coordinates / 3, neighbours = all ? links / all : 0;
    float *solution = OUT(&call, float, EXACTLY((neighbours + 1) * all));
    if (refused(&call) || !require(neighbours < WIDTH, "too many neighbours") ||
        !are_indexes(near, links, coordinates / 3) || !are_indexes(which, chosen, all))
        return finish(&call);
    Py_BEGIN_ALLOW_THREADS
    for (const int64_t *spot = which; spot < which + chosen; spot++) {
        Around around = {0};
        double weights[WIDTH], *next = weights;
        for (Py_ssize_t at = *spot; at < neighbours * all; at += all)
            if (used[at]) add_neighbour(&around, near[at], sensors, spots + 3 * *spot);
        solution[neighbours * all + *spot] = solve(&around, nugget, power, weights);
        for (Py_ssize_t at = *spot; at < neighbours * all; at += all) solution[at] = used[at] ? *next++ : 0;
    }
    Py_END_ALLOW_THREADS
    return finish(&call);
}

/* The figures of `places.compiled_rows.Figures`, in its order. */
typedef struct {
    double pooled, unit, reach, room_max, own_width, source_reach, low, high, is_root;
    double half[2], unlike_room, stretch;
    double resolution, step, steps, negligible, mean_steps, knee, stretched;
} Figures;

/* One channel of one window. The arrays are those of `places.compiled_rows.CompiledField`. */
typedef struct {
    const Figures *figures;
    Py_ssize_t variograms;
    const double *blend, *sensors, *passing, *curve_widths, *quantiles, *rooms;
    const float *values, *curves, *likely_curves;
    const bool *known;
    const uint8_t *reason;
    const int32_t *shape;
} Field;

static float rounded_up(double spread) {
    float rounded = spread;
    int32_t bits;
    memcpy(&bits, &rounded, sizeof bits);
    if (bits > 0) bits = ((uint32_t)bits + 0xFFFF) & 0xFFFF0000;
    memcpy(&rounded, &bits, sizeof bits);
    return rounded;
}

static double clipped(double value, double low, double high) {
    return value < low ? low : value > high ? high : value;
}

/* The power of `step` that is next above. */
static double stepped(const Figures *figures, double value) {
    double unit = log(figures->step);
    return exp(unit * clipped(ceil(log(value > 1e-30 ? value : 1e-30) / unit), -figures->steps, figures->steps));
}

typedef struct {
    double mean, sd;  /* On the model's scale, as is the next. */
    double apart[2]; /* How far the lowest and the highest of the nearest neighbours are from the mean. */
    double passed;
    int32_t source;
} Kriged;

static Kriged krige(const Field *field, const Around *around) {
    float weights[WIDTH] = {0}, variance = 0, mean = 0, sizes = 0, scatter = 0;
    for (const double *each = field->blend; each < field->blend + 3 * field->variograms; each += 3) {
        double solved[WIDTH];
        variance += (float)each[2] * (float)solve(around, each[0], each[1], solved);
        for (int i = 0; i < around->count; i++) weights[i] += (float)each[2] * (float)solved[i];
    }
    for (int i = 0; i < around->count; i++) {
        mean += weights[i] * field->values[around->sensor[i]];
        sizes += fabsf(weights[i]);
    }
    Kriged kriged = {.mean = mean};
    double chief = 0, whole = field->passing[around->sensor[0]];
    for (int i = 0; i < around->count; i++) {
        float weight = fabsf(weights[i]) / sizes, apart = field->values[around->sensor[i]] - mean;
        double term = weight * field->passing[around->sensor[i]];
        scatter += apart * apart * weight;
        kriged.passed += term;
        if (i == 0) term = whole;
        if (i < field->figures->stretched) {
            double from_mean = field->values[around->sensor[i]] - kriged.mean;
            kriged.apart[from_mean > 0] = fmax(kriged.apart[from_mean > 0], fabs(from_mean));
        }
        if (term > chief) chief = term, kriged.source = field->shape[around->sensor[i]];
    }
    kriged.passed = fmax(kriged.passed, whole);
    const Figures *figures = field->figures;
    kriged.sd = fmaxf((float)figures->unit * sqrtf(variance * (scatter + (float)figures->pooled)), figures->resolution);
    return kriged;
}

/* `transforms.ROOT` is 0.4, so a power of 1 / ROOT is a square times a square root. */
static double unrooted(double base) { return base * base * sqrt(base); }

/* Widens `sd` as `unsampled.widened` does, and gives each side's share of it, in steps. */
static void widen(const Figures *figures, Kriged *kriged, double slope, double *shares) {
    double sides[2];
    for (int side = 0; side < 2; side++) {
        double own = hypot(kriged->sd * figures->half[side], figures->unlike_room / slope);
        sides[side] = fmax(own, figures->stretch * kriged->apart[side]) / figures->half[side];
    }
    kriged->sd = fmax(sides[0], sides[1]);
    double skew = clipped(trunc(log(sides[1] / sides[0]) / log(figures->step)), -figures->steps, figures->steps);
    shares[skew < 0] = pow(figures->step, -fabs(skew));
}

static void fill_row(const Field *field, Kriged kriged, double nearest, float *mean, float *sd, float *bound,
                     float *likely) {
    const Figures *figures = field->figures;
    double real = kriged.mean, base = 1, shares[] = {1, 1};
    bool rooted = figures->is_root && kriged.mean > 0;
    if (rooted) {
        base += kriged.mean * (0.4 / figures->knee);
        real = figures->knee * (unrooted(base) - 1);
    }
    double slope = base * sqrt(base);
    if (figures->stretch) widen(figures, &kriged, slope, shares);
    *sd = rounded_up(kriged.sd * slope);
    int exponent;
    frexp(*sd / figures->mean_steps, &exponent);
    double grid = ldexp(1, exponent - 1);
    *mean = clipped(rint(real / grid) * grid, figures->low, figures->high);

    double lean = stepped(figures, rooted ? kriged.sd * (0.4 / figures->knee) / base : 0);
    double least = figures->room_max ? stepped(figures, figures->room_max / kriged.sd) / figures->room_max : 0;
    double passed = kriged.passed / *sd;
    if (passed > figures->negligible * figures->own_width)
        passed = stepped(figures, passed) / fmax(field->curve_widths[kriged.source], 1e-9);
    else
        passed = 0;
    const float *outer = field->curves + CURVE * kriged.source, *inner = field->likely_curves + CURVE * kriged.source;
    for (int knot = 0; knot < CURVE; knot++) {
        double theirs[] = {nearest <= figures->source_reach ? outer[knot] : inner[knot], inner[knot]};
        double usual = field->quantiles[knot] * shares[knot / KNOTS];
        for (int range = 0; range < 2; range++) {
            double quantile = clipped(least * field->rooms[CURVE * range + knot], usual, INFINITY);
            double bent = clipped(1 + (knot < KNOTS ? -quantile : quantile) * lean, 0, INFINITY);
            double own = (unrooted(bent) - 1) * 0.4 / lean, other = passed * theirs[range];
            (range ? likely : bound)[knot] = rounded_up(sqrt(own * own + other * other));
        }
    }
}

static PyObject *spot_rows(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    Call call = {.args = args, .count = count};
    Py_ssize_t blended = ANY, size = ANY, shapes = ANY, spots = ANY, links = ANY;
    Field field;
    field.figures = (const Figures *)IN(&call, double, EXACTLY(sizeof(Figures) / sizeof(double)));
    field.blend = IN(&call, double, &blended);
    field.variograms = blended / 3;
    field.quantiles = IN(&call, double, EXACTLY(CURVE));
    field.rooms = IN(&call, double, EXACTLY(2 * CURVE));
    field.values = IN(&call, float, &size);
    field.known = IN(&call, bool, &size);
    field.reason = IN(&call, uint8_t, &size);
    field.shape = IN(&call, int32_t, &size);
    field.passing = IN(&call, double, &size);
    field.sensors = IN(&call, double, EXACTLY(3 * size));
    field.curve_widths = IN(&call, double, &shapes);
    field.curves = IN(&call, float, EXACTLY(CURVE * shapes));
    field.likely_curves = IN(&call, float, EXACTLY(CURVE * shapes));
    float *mean = OUT(&call, float, &spots), *sd = OUT(&call, float, &spots);
    uint8_t *reason = OUT(&call, uint8_t, &spots);
    float *bound = OUT(&call, float, EXACTLY(CURVE * spots)), *likely = OUT(&call, float, EXACTLY(CURVE * spots));
    const double *positions = IN(&call, double, EXACTLY(3 * spots)), *away = IN(&call, double, &links);
    const int64_t *near = IN(&call, int64_t, &links);
    if (refused(&call) || !spots) return finish(&call);
    Py_ssize_t neighbours = links / spots;
    if (!require(neighbours > 0 && neighbours < WIDTH, "too few or too many neighbours") ||
        !are_indexes(near, links, size))
        return finish(&call);

    for (Py_ssize_t spot = 0; spot < spots; spot++, near += neighbours, away += neighbours) {
        Around around = {0};
        float nearest = INFINITY;
        for (int i = 0; i < neighbours; i++) {
            if (!field.known[near[i]]) continue;
            if (!around.count) nearest = away[i];
            add_neighbour(&around, near[i], field.sensors, positions + 3 * spot);
        }
        if (!around.count || !(nearest <= (float)field.figures->reach)) {
            uint8_t why = field.reason[near[0]];
            reason[spot] = why == KNOWN || why == NEVER_SEEN ? NO_NEIGHBOURS : why;
            mean[spot] = NAN;
            continue;
        }
        Kriged kriged = krige(&field, &around);
        if (!require(kriged.source >= 0 && kriged.source < shapes, "a shape is out of range")) break;
        reason[spot] = KNOWN;
        fill_row(&field, kriged, nearest, mean + spot, sd + spot, bound + CURVE * spot, likely + CURVE * spot);
    }
    return finish(&call);
}

PyMethodDef spots_functions[] = {
    FUNCTION(kriging_weights, "kriging_weights(sensors, spots, near, used, which, nugget, power, solution)"),
    FUNCTION(spot_rows, "spot_rows(*field, mean, sd, reason, bound, likely, positions, away, near)"),
    {0},
};
