/* The simulator's inner loop as a Python type. successes.c has its physics. */

#include "module.h"

#include <stdlib.h>

#include "successes.h"

/* A set that is more successes away than this is looked for again after them. */
#define FORESEEN 512

typedef struct {
    PyObject_HEAD
    Successes s;
    Ns delay_ns;
    Ns *claimed; /* The memory of `held` and `unkept`. */
} Nature;

/* As in hardware/optics.py. */
typedef struct {
    Ns pairs, patience_ns, usable_ns, spare_ns;
    PyObject *handicap;
} Trigger;

#define ARGUMENTS Nature *self, PyObject *const *args, Py_ssize_t count

/* Reads the first two of `wanted` arguments, or with no place for the second, only the first. */
static bool read_times(ARGUMENTS, Py_ssize_t wanted, Ns *first, Ns *second) {
    if (!self->s.timed) return PyErr_Format(PyExc_ValueError, "it has no qubits");
    return expect(count, wanted) && read_time(args[0], first) &&
           (!second || read_time(args[1], second));
}

static bool read_trigger(PyObject *tuple, Trigger *trigger) {
    Ns *fields[] = {&trigger->pairs, &trigger->patience_ns, &trigger->usable_ns, &trigger->spare_ns};
    if (!(trigger->handicap = PyTuple_GetItem(tuple, 4))) return false;
    for (int i = 0; i < 4; i++)
        if (!read_time(PyTuple_GetItem(tuple, i), fields[i])) return false;
    return true;
}

static bool find_stale_at(const Trigger *trigger, Timed *pair) {
    Ns handicap_ns = 0;
    if (trigger->handicap != Py_None) {
        PyObject *age = PyObject_CallMethod(trigger->handicap, "age_ns", "d", pair->setting);
        bool ok = age && read_time(age, &handicap_ns);
        if (!succeeded(age) || !ok) return false;
    }
    pair->stale_at = plus(minus(pair->at, handicap_ns), trigger->usable_ns);
    return true;
}

static bool is_usable(const Trigger *trigger, const Timed *pair, Ns at) {
    return at <= least(pair->stale_at, minus(pair->sure, trigger->spare_ns));
}

/* It takes over the item. On an error the list becomes NULL. */
static void append(PyObject **list, PyObject *item) {
    if (!item || PyList_Append(*list, item) < 0) Py_CLEAR(*list);
    Py_XDECREF(item);
}

static PyObject *configure(Nature *self, PyObject *args) {
    long long now, cutoff, rise, round, set, within, lasts;
    double rate, first, last;
    if (!PyArg_ParseTuple(args, "LdL(ddLL)LLL", &now, &rate, &cutoff, &first, &last, &rise, &round,
                          &set, &within, &lasts))
        return NULL;
    successes_move(&self->s, now);
    self->s.regime = (Regime){rate, most(cutoff, 0), first, last, rise, round, set, within, lasts};
    if (set > 0 && rate > 0) successes_run_set_timer(&self->s);
    return none();
}

static int compare(const void *a, const void *b) {
    return (*(const Ns *)a > *(const Ns *)b) - (*(const Ns *)a < *(const Ns *)b);
}

/* For each rank from the latest down, the later of two dictionaries' values. `at` has room for
 * twice `size` times, and neither dictionary has more than `size`. */
static bool merge_ends(PyObject *const *ends, Ns *at, int size) {
    for (int end = 0; end < 2; end++) {
        Ns *times = at + end * size;
        PyObject *value;
        Py_ssize_t position = 0;
        for (int i = 0; i < size; i++) {
            times[i] = -NEVER;
            if (PyDict_Next(ends[end], &position, NULL, &value) && !read_time(value, &times[i]))
                return false;
        }
        qsort(times, (size_t)size, sizeof(Ns), compare);
    }
    for (int i = 0; i < size; i++) at[i] = most(at[i], at[size + i]);
    return true;
}

static PyObject *follow(ARGUMENTS) {
    Ns now;
    if (!read_times(self, args, count, 5, &now, NULL)) return NULL;
    int held = (int)most(PyDict_Size(args[1]), PyDict_Size(args[2]));
    int unkept = (int)most(PyDict_Size(args[3]), PyDict_Size(args[4]));
    if (PyErr_Occurred()) return NULL;
    Ns *at = PyMem_Malloc(2 * ((size_t)held + (size_t)unkept) * sizeof(Ns));
    if (!at) return PyErr_NoMemory();
    if (!merge_ends(args + 1, at, held) || !merge_ends(args + 3, at + held, unkept))
        return PyMem_Free(at), NULL;
    successes_move(&self->s, now);
    PyMem_Free(self->claimed);
    self->s.held = (Times){self->claimed = at, held};
    self->s.unkept = (Times){at + held, unkept};
    return none();
}

static PyObject *store(ARGUMENTS) {
    Ns until, played;
    if (!read_times(self, args, count, 2, &until, &played)) return NULL;
    while (played > 0 && successes_next(&self->s, until)) played--;
    if (played <= 0) successes_skip(&self->s, least(until, NEVER - 1));
    return none();
}

static PyObject *expire(ARGUMENTS) {
    Ns until, room;
    if (!read_times(self, args, count, 2, &until, &room)) return NULL;
    PyObject *list = PyList_New(0);
    Timed pair;
    Event event;
    while (list && room > 0 && (event = successes_step(&self->s, until, &pair)) != NOTHING) {
        if (event != EXPIRED || pair.sure != pair.reset) continue;
        long long at = pair.at, age_ns = pair.reset - pair.at;
        append(&list, Py_BuildValue("LdL", at, pair.setting, age_ns));
        room--;
    }
    return list;
}

static PyObject *take(ARGUMENTS) {
    Ns until, limit;
    if (!read_times(self, args, count, 2, &until, &limit)) return NULL;
    PyObject *list = PyList_New(0);
    for (; list && limit > 0 && successes_next(&self->s, until); limit--)
        append(&list, PyLong_FromLongLong(self->s.at));
    return list;
}

/* A copy that can run ahead. Its pairs are in the second half of the same memory. */
static Successes future_of(const Successes *s) {
    Successes future = *s;
    future.timed = memcpy(s->timed + s->qubits, s->timed, (size_t)s->count * sizeof(Timed));
    return future;
}

static PyObject *time_of(ARGUMENTS) {
    Ns until, number;
    if (!read_times(self, args, count, 2, &number, &until)) return NULL;
    Successes future = future_of(&self->s);
    while (number > 0 && successes_next(&future, until)) number--;
    return PyLong_FromLongLong(number > 0 ? NEVER : future.at);
}

static PyObject *fires_at(ARGUMENTS) {
    Ns now, until, soonest = NEVER;
    Trigger trigger;
    if (!read_times(self, args, count, 3, &now, &until) || !read_trigger(args[2], &trigger))
        return NULL;
    Successes future = future_of(&self->s);
    int present = future.count, most_seen = (int)most(least(trigger.pairs, future.qubits), 0);
    for (int seen = 0;; seen++) {
        if (seen >= present && !(future.regime.cutoff_ns && successes_next(&future, until))) break;
        int index = seen < present ? seen : future.count - 1, usable = 0;
        Timed *pair = &future.timed[index];
        Ns heralded = most(plus(pair->at, self->delay_ns), now);
        if (heralded >= soonest) break;
        if (!find_stale_at(&trigger, pair)) return NULL;
        for (int i = 0; i <= index; i++) usable += is_usable(&trigger, future.timed + i, heralded);
        Ns impatient = most(plus(pair->at, trigger.patience_ns), heralded);
        if (is_usable(&trigger, pair, impatient)) soonest = least(soonest, impatient);
        if (usable >= trigger.pairs || seen >= present + most_seen + FORESEEN) soonest = heralded;
    }
    return PyLong_FromLongLong(soonest);
}

static PyObject *usable(ARGUMENTS) {
    Ns now;
    Trigger trigger;
    if (!read_times(self, args, count, 2, &now, NULL) || !read_trigger(args[1], &trigger))
        return NULL;
    PyObject *list = PyList_New(0);
    for (int i = 0; list && i < self->s.count; i++) {
        Timed pair = self->s.timed[i];
        if (!find_stale_at(&trigger, &pair)) Py_CLEAR(list);
        else if (plus(pair.at, self->delay_ns) <= now && is_usable(&trigger, &pair, now))
            append(&list, Py_BuildValue("LL", (long long)pair.at, (long long)pair.sure));
    }
    return list;
}

static PyObject *unclaimed(Nature *self, PyObject *Py_UNUSED(nothing)) {
    PyObject *list = PyList_New(0);
    for (int i = 0; list && i < self->s.count; i++) {
        Timed pair = self->s.timed[i];
        append(&list, Py_BuildValue("LdL", (long long)pair.at, pair.setting, (long long)pair.sure));
    }
    return list;
}

static PyObject *claim(Nature *self, PyObject *halves) {
    Successes *s = &self->s;
    PyObject *resets = PyList_Size(halves) < 0 ? NULL : PyDict_New();
    for (Py_ssize_t n = 0; resets && n < PyList_Size(halves); n++) {
        PyObject *half = PyList_GetItem(halves, n), *reset = NULL;
        Ns at = PyLong_Check(half) ? PyLong_AsLongLong(half) : -NEVER;
        int i = 0;
        while (i < s->count && s->timed[i].at != at) i++;
        if (i == s->count) PyErr_SetObject(PyExc_KeyError, half);
        else reset = PyLong_FromLongLong(s->timed[i].sure);
        if (!reset || PyDict_SetItem(resets, half, reset) < 0) Py_CLEAR(resets);
        else memmove(s->timed + i, s->timed + i + 1, (size_t)(--s->count - i) * sizeof(Timed));
        Py_XDECREF(reset);
    }
    return resets;
}

static PyObject *expected(Nature *self, PyObject *argument) {
    Ns now;
    if (!read_time(argument, &now)) return NULL;
    return PyFloat_FromDouble(self->s.spent + successes_expected(&self->s, now));
}

static int init(Nature *self, PyObject *args, PyObject *Py_UNUSED(keywords)) {
    int qubits, emitters;
    long long delay_ns, now;
    unsigned long long seed;
    if (!PyArg_ParseTuple(args, "iiLKL", &qubits, &emitters, &delay_ns, &seed, &now)) return -1;
    if (self->s.timed || qubits < 1)
        return PyErr_Format(PyExc_ValueError, "it is made once, with some qubits"), -1;
    Timed *timed = PyMem_Calloc(2 * (size_t)qubits, sizeof(Timed));
    if (!timed) return PyErr_NoMemory(), -1;
    self->s = (Successes){.qubits = qubits, .emitters = emitters, .timed = timed};
    self->delay_ns = delay_ns;
    successes_start(&self->s, seed, now);
    return 0;
}

static void dealloc(Nature *self) {
    PyMem_Free(self->s.timed);
    PyMem_Free(self->claimed);
    free_object(self);
}

#define FAST(function) METHOD(#function, function, METH_FASTCALL)

static PyMethodDef methods[] = {
    FAST(follow), FAST(store), FAST(expire), FAST(take), FAST(time_of), FAST(fires_at), FAST(usable),
    METHOD("configure", configure, METH_VARARGS),
    METHOD("unclaimed", unclaimed, METH_NOARGS),
    METHOD("claim", claim, METH_O),
    METHOD("expected", expected, METH_O),
    {0},
};

static PyMemberDef members[] = {
    {"taken", T_LONGLONG, offsetof(Nature, s.taken), READONLY, NULL},
    {"spent", T_DOUBLE, offsetof(Nature, s.spent), 0, NULL},
    {"count", T_INT, offsetof(Nature, s.count), READONLY, NULL},
    {0},
};

static PyType_Slot slots[] = {
    {Py_tp_init, init},       {Py_tp_dealloc, dealloc}, {Py_tp_methods, methods},
    {Py_tp_members, members}, {0},
};

PyType_Spec successes_spec = {"entlink._native.Successes", sizeof(Nature), 0, 0, slots};
