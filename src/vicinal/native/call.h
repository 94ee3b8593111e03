/* Takes a function's arguments in order, and checks each array's type and length.

   To add a function, write NAME.c in this folder. It must define the table `NAME_functions`:

       static PyObject *doubled(PyObject *module, PyObject *const *args, Py_ssize_t count) {
           Call call = {.args = args, .count = count};
           Py_ssize_t size = ANY;
           const float *given = IN(&call, float, &size);
           float *twice = OUT(&call, float, &size);
           if (!refused(&call))
               for (Py_ssize_t at = 0; at < size; at++) twice[at] = 2 * given[at];
           return finish(&call);
       }

       PyMethodDef NAME_functions[] = {FUNCTION(doubled, "doubled(given, twice)"), {0}};

   An index that comes from an array must pass `require` before it is used. */
#pragma once
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <stdbool.h>
#include <stdint.h>

#define ANY (-1)
#define ARRAYS_MAX 32

typedef struct {
    PyObject *const *args;
    Py_ssize_t count, taken;
    int held;
    Py_buffer arrays[ARRAYS_MAX];
} Call;

/* The next argument, which must be C-contiguous. `*size` is its number of entries, or is set to that if ANY. */
#define IN(call, type, size) ((const type *)next_array(call, FORMATS_OF(type), sizeof(type), size, 0))
#define OUT(call, type, size) ((type *)next_array(call, FORMATS_OF(type), sizeof(type), size, PyBUF_WRITABLE))
#define EXACTLY(size) (&(Py_ssize_t){size})
#define FUNCTION(name, doc) {#name, (PyCFunction)(void (*)(void))name, METH_FASTCALL, doc}
#define FORMATS_OF(type)                                                                                      \
    _Generic((type)0, float: "f", double: "d", bool: "?", int8_t: "b", int16_t: "h", int32_t: "il",           \
             int64_t: "lq", uint8_t: "B", uint16_t: "H", uint32_t: "IL", uint64_t: "LQ")

void *next_array(Call *call, const char *formats, Py_ssize_t itemsize, Py_ssize_t *size, int flags);
double next_double(Call *call);
int64_t next_integer(Call *call);
/* Raises ValueError unless the condition holds. Returns whether nothing has been raised so far. */
bool require(bool condition, const char *message);
/* Whether an argument was wrong, missing or left over. No array may then be touched. */
bool refused(Call *call);
/* Lets go of the arrays. Returns None, or NULL if something was raised. */
PyObject *finish(Call *call);
