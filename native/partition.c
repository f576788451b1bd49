/* Sorts an archive's names into their buckets at a start. In Python a million take over a second. */

#include "module.h"

static size_t bucket_of(const unsigned char *item, size_t count) {
    return (item[0] | item[1] << 8 | item[2] << 16 | (size_t)item[3] << 24) & (count - 1);
}

static PyObject *sorted(const Py_buffer *items, size_t size, size_t count, size_t *places) {
    const unsigned char *first = items->buf, *end = first + items->len;
    for (const unsigned char *item = first; item < end; item += size)
        places[bucket_of(item, count)] += size;
    PyObject *buckets = PyList_New(count);
    for (size_t at = 0; buckets && at < count; at++) {
        PyObject *bucket = PyByteArray_FromStringAndSize(NULL, places[at]);
        if (!bucket || PyList_SetItem(buckets, at, bucket)) Py_CLEAR(buckets);
        else places[at] = (size_t)PyByteArray_AsString(bucket);
    }
    for (const unsigned char *item = first; buckets && item < end; item += size) {
        size_t *place = &places[bucket_of(item, count)];
        memcpy((char *)*place, item, size);
        *place += size;
    }
    return buckets;
}

PyObject *partition(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer items;
    Py_ssize_t size, count;
    if (!PyArg_ParseTuple(arguments, "y*nn", &items, &size, &count)) return NULL;
    PyObject *buckets = NULL;
    size_t *places = NULL; /* first each bucket's size, and then where its next item goes */
    if (size < 4 || items.len % size || count < 1 || count & (count - 1))
        PyErr_SetString(PyExc_ValueError, "expected whole items, and a power of two");
    else if (!(places = PyMem_Calloc(count, sizeof *places))) PyErr_NoMemory();
    else buckets = sorted(&items, size, count, places);
    PyMem_Free(places);
    PyBuffer_Release(&items);
    return buckets;
}
