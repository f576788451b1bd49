/* entlink._native: the code that runs for every datagram. entlink/_native.pyi is its interface. */

#include "module.h"

#include <time.h>

#include "session.h"

PyTypeObject *bounds_type, *budget_type, *channel_type, *channel_set_type, *port_type;

bool expect(Py_ssize_t count, Py_ssize_t wanted) {
    if (count != wanted) PyErr_Format(PyExc_TypeError, "expected %zd arguments", wanted);
    return count == wanted;
}

/* One that is too far off for 64 bits saturates. */
bool read_time(PyObject *number, Ns *time) {
    int overflow;
    *time = PyLong_AsLongLongAndOverflow(number, &overflow);
    if (overflow) *time = overflow > 0 ? INT64_MAX : INT64_MIN;
    return *time != -1 || !PyErr_Occurred();
}

bool succeeded(PyObject *result) {
    Py_XDECREF(result);
    return result != NULL;
}

void free_object(void *object) {
    PyTypeObject *type = Py_TYPE((PyObject *)object);
    ((freefunc)PyType_GetSlot(type, Py_tp_free))(object);
    Py_DECREF((PyObject *)type);
}

Ns reading(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec * SECOND + time.tv_nsec;
}

/* The clock of entlink/system/clock.py, which stays in Python so that clients need no native code. */
Ns now_ns(void) {
    static Ns suspended_ns = -NEVER;
    Ns boottime = reading(CLOCK_BOOTTIME);
    suspended_ns = most(suspended_ns, boottime - reading(CLOCK_MONOTONIC));
    return reading(CLOCK_MONOTONIC_RAW) + suspended_ns;
}

static PyObject *now_ns_function(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(nothing)) {
    return PyLong_FromLongLong(now_ns());
}

/* The type is never freed. */
static PyTypeObject *add_type(PyObject *module, PyType_Spec *spec) {
    PyTypeObject *type = (PyTypeObject *)PyType_FromSpec(spec);
    return type && PyModule_AddType(module, type) == 0 ? type : NULL;
}

static bool add_number(PyObject *module, const char *name, int64_t value) {
    PyObject *number = PyLong_FromLongLong(value);
    bool added = PyModule_AddObjectRef(module, name, number) == 0;
    Py_XDECREF(number);
    return added;
}

#define ADD_NUMBER(name) add_number(module, #name, name)

static PyMethodDef functions[] = {
    METHOD("now_ns", now_ns_function, METH_NOARGS),
    METHOD("partition", partition, METH_VARARGS),
    METHOD("use_cipher", use_cipher, METH_VARARGS),
    METHOD("transmit_all", transmit_all, METH_FASTCALL),
    METHOD("time_of_stamp", time_of_stamp, METH_VARARGS),
    METHOD("opens", opens, METH_FASTCALL),
    {0},
};

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, .m_name = "entlink._native", .m_size = -1, .m_methods = functions,
};

PyMODINIT_FUNC PyInit__native(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && (bounds_type = add_type(module, &bounds_spec)) &&
        (budget_type = add_type(module, &budget_spec)) &&
        (channel_type = add_type(module, &channel_spec)) &&
        (channel_set_type = add_type(module, &channel_set_spec)) &&
        (port_type = add_type(module, &port_spec)) && add_type(module, &successes_spec) &&
        add_type(module, &poller_spec) && add_type(module, &writer_spec) &&
        ADD_NUMBER(KEEPALIVE_NS) && ADD_NUMBER(MAX_RETRY_NS) &&
        ADD_NUMBER(MAX_BACKLOG_BYTES) && ADD_NUMBER(MAX_DATAGRAMS_PER_TURN) &&
        ADD_NUMBER(WINDOW_DATAGRAMS))
        return module;
    Py_XDECREF(module);
    return NULL;
}
