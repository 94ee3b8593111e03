/* The module, and the checks of `call.h`. The build defines SOURCES, and TABLES as TABLE(NAME) for each other file. */
#include "call.h"

#include <string.h>

bool require(bool condition, const char *message) {
    if (!condition && !PyErr_Occurred()) PyErr_SetString(PyExc_ValueError, message);
    return !PyErr_Occurred();
}

static PyObject *next(Call *call) {
    return require(call->taken < call->count, "too few arguments") ? call->args[call->taken++] : NULL;
}

void *next_array(Call *call, const char *formats, Py_ssize_t itemsize, Py_ssize_t *size, int flags) {
    PyObject *given = next(call);
    if (!require(call->held < ARRAYS_MAX, "too many arrays")) return NULL;
    Py_buffer *array = &call->arrays[call->held];
    if (PyObject_GetBuffer(given, array, flags | PyBUF_C_CONTIGUOUS | PyBUF_FORMAT) < 0) return NULL;
    call->held++;
    const char *format = array->format + (array->format[0] == (PY_LITTLE_ENDIAN ? '<' : '>'));
    if (array->itemsize != itemsize || strlen(format) != 1 || !strchr(formats, *format))
        return PyErr_Format(PyExc_TypeError, "argument %zd has format %s, not %s", call->taken, format, formats);
    Py_ssize_t found = array->len / itemsize;
    if (*size != ANY && *size != found)
        return PyErr_Format(PyExc_ValueError, "argument %zd has %zd entries, not %zd", call->taken, found, *size);
    *size = found;
    return array->buf;
}

double next_double(Call *call) {
    PyObject *given = next(call);
    return given ? PyFloat_AsDouble(given) : 0;
}

int64_t next_integer(Call *call) {
    PyObject *given = next(call);
    return given ? PyLong_AsLongLong(given) : 0;
}

bool refused(Call *call) { return !require(call->taken == call->count, "too many arguments"); }

PyObject *finish(Call *call) {
    while (call->held) PyBuffer_Release(&call->arrays[--call->held]);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

#define TABLE(name) extern PyMethodDef name##_functions[];
TABLES
#undef TABLE

static int fill(PyObject *module) {
#define TABLE(name) if (PyModule_AddFunctions(module, name##_functions) < 0) return -1;
    TABLES
    return PyModule_AddStringConstant(module, "SOURCES", SOURCES);
}

PyMODINIT_FUNC PyInit__compiled(void) {
    static PyModuleDef_Slot slots[] = {{Py_mod_exec, fill}, {0}};
    static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_compiled", .m_slots = slots};
    return PyModuleDef_Init(&definition);
}
