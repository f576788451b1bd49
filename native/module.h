/* What the module's Python types share. It keeps to the stable ABI, so one build serves every
 * CPython from 3.11 on. */

#pragma once

/* No PY_SSIZE_T_CLEAN, so that 3.11 refuses a "#" format as it would in a later build. */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <stddef.h>
#include <string.h>
#include <structmember.h>

#include "bounds.h"

/* What a port reads before the rest of the process has its turn. */
#define MAX_DATAGRAMS_PER_TURN 128

typedef struct {
    PyObject_HEAD
    Bounds bounds;
} BoundsObject;

extern PyType_Spec bounds_spec, budget_spec, channel_spec, channel_set_spec, poller_spec, port_spec;
extern PyType_Spec successes_spec, writer_spec;
extern PyTypeObject *bounds_type, *budget_type, *channel_type, *channel_set_type, *port_type;

#define METHOD(name, function, flags) {name, (PyCFunction)(void (*)(void))function, flags, NULL}
#define PROPERTY(name, function) {name, (getter)function, NULL, NULL, NULL}

/* Not Py_RETURN_NONE: with some later headers, that would not count the reference for 3.11. */
static inline PyObject *none(void) { return Py_NewRef(Py_None); }

/* These return false with an exception set. */
bool expect(Py_ssize_t count, Py_ssize_t wanted);
bool read_time(PyObject *number, Ns *time);
bool succeeded(PyObject *result); /* of a call: it takes that over */
bool port_send(PyObject *port, PyObject *datagrams, Ns now);

PyObject *partition(PyObject *module, PyObject *arguments);
PyObject *use_cipher(PyObject *module, PyObject *arguments);
PyObject *opens(PyObject *module, PyObject *const *arguments, Py_ssize_t count);
PyObject *time_of_stamp(PyObject *module, PyObject *arguments);
PyObject *transmit_all(PyObject *module, PyObject *const *arguments, Py_ssize_t count);
Ns port_wake_at(PyObject *port);
Ns reading(clockid_t clock);
Ns now_ns(void);

/* The last step of a type's `tp_dealloc`. */
void free_object(void *object);
