#include "module.h"

/* How far the clocks can part from one time to a later one, as the slower of the two sees it. */
static double spread_ns(const Bounds *b, Ns from, Ns to) {
    return (double)minus(to, from) * (b->drift / (1 - b->drift));
}

static Ns whole(double ns) {
    return ns >= (double)NEVER ? NEVER : ns > (double)-NEVER ? (Ns)ns : -NEVER;
}

/* The same on either side of a bound's anchor, rounded up. */
static Ns slack_ns(const Bounds *b, const Bound *bound, Ns local) {
    return whole(spread_ns(b, least(bound->best.at, local), most(bound->best.at, local))) + 1;
}

static bool contradicts_itself(const Bounds *b) {
    return b->floor.exists && b->ceiling.exists &&
           minus(b->floor.best.ahead_ns, b->ceiling.best.ahead_ns) >=
               slack_ns(b, &b->ceiling, b->floor.best.at);
}

/* Keeps only the latest sample of each kind. If even those disagree, keeps the newer. */
static void reconcile(Bounds *b) {
    if (b->drift < b->doubted_drift) b->drift = b->doubted_drift;
    b->floor.best = b->floor.last;
    b->ceiling.best = b->ceiling.last;
    if (contradicts_itself(b)) {
        b->floor.exists = b->floor.best.at >= b->ceiling.best.at;
        b->ceiling.exists = !b->floor.exists;
    }
}

/* A sample that is looser than the best one replaces it once drift has made up for that. */
static void offer(Bounds *b, Bound *bound, Sample sample, Ns looser_ns) {
    bound->last = sample;
    if (bound->exists && (double)looser_ns > spread_ns(b, bound->best.at, sample.at)) return;
    bound->exists = true;
    bound->best = sample;
    if (contradicts_itself(b)) reconcile(b);
}

void bounds_sent_at(Bounds *b, Ns remote, Ns local_receipt) {
    Sample sample = {local_receipt, minus(remote, local_receipt)};
    offer(b, &b->floor, sample, minus(b->floor.best.ahead_ns, sample.ahead_ns));
}

void bounds_received_at(Bounds *b, Ns local_stamp, Ns remote_receipt) {
    Sample sample = {local_stamp, minus(remote_receipt, local_stamp)};
    offer(b, &b->ceiling, sample, minus(sample.ahead_ns, b->ceiling.best.ahead_ns));
}

static Ns at_least(const Bounds *b, Ns local) {
    if (!b->floor.exists) return -NEVER;
    return minus(plus(local, b->floor.best.ahead_ns), slack_ns(b, &b->floor, local));
}

static Ns at_most(const Bounds *b, Ns local) {
    if (!b->ceiling.exists) return NEVER;
    return plus(plus(local, b->ceiling.best.ahead_ns), slack_ns(b, &b->ceiling, local));
}

static Ns local_before(const Bounds *b, Ns remote) {
    Ns local = minus(remote, b->ceiling.best.ahead_ns);
    return b->ceiling.exists ? minus(local, slack_ns(b, &b->ceiling, local)) : -NEVER;
}

static Ns local_after(const Bounds *b, Ns remote) {
    Ns local = minus(remote, b->floor.best.ahead_ns);
    return b->floor.exists ? plus(local, slack_ns(b, &b->floor, local)) : NEVER;
}

static Ns carried_over(const Bounds *b, Ns local) {
    if (!b->floor.exists) return -NEVER;
    return plus(plus(local, b->floor.best.ahead_ns), whole(spread_ns(b, b->floor.best.at, local)));
}

/* The Python type */

#define CONVERSION(name)                                                                           \
    static PyObject *name##_method(BoundsObject *self, PyObject *argument) {                       \
        Ns time;                                                                                   \
        if (!read_time(argument, &time)) return NULL;                                              \
        return PyLong_FromLongLong(name(&self->bounds, time));                                     \
    }

CONVERSION(at_least)
CONVERSION(at_most)
CONVERSION(local_before)
CONVERSION(local_after)
CONVERSION(carried_over)

#define SAMPLING(name)                                                                             \
    static PyObject *name(BoundsObject *self, PyObject *const *args, Py_ssize_t count) {           \
        Ns sent, received;                                                                         \
        if (!expect(count, 2) || !read_time(args[0], &sent) || !read_time(args[1], &received))     \
            return NULL;                                                                           \
        bounds_##name(&self->bounds, sent, received);                                              \
        return none();                                                                             \
    }

SAMPLING(sent_at)
SAMPLING(received_at)

static PyObject *forget(BoundsObject *self, PyObject *Py_UNUSED(nothing)) {
    self->bounds.floor.exists = self->bounds.ceiling.exists = false;
    return none();
}

static PyObject *known(BoundsObject *self, void *Py_UNUSED(closure)) {
    return PyBool_FromLong(self->bounds.floor.exists && self->bounds.ceiling.exists);
}

static PyMethodDef methods[] = {
    METHOD("at_least", at_least_method, METH_O),
    METHOD("at_most", at_most_method, METH_O),
    METHOD("local_before", local_before_method, METH_O),
    METHOD("local_after", local_after_method, METH_O),
    METHOD("carried_over", carried_over_method, METH_O),
    METHOD("sent_at", sent_at, METH_FASTCALL),
    METHOD("received_at", received_at, METH_FASTCALL),
    METHOD("_forget", forget, METH_NOARGS),
    {0},
};

static PyMemberDef members[] = {
    {"drift", T_DOUBLE, offsetof(BoundsObject, bounds.drift), 0, NULL},
    {"_doubted_drift", T_DOUBLE, offsetof(BoundsObject, bounds.doubted_drift), 0, NULL},
    {"_floor_at", T_LONGLONG, offsetof(BoundsObject, bounds.floor.best.at), READONLY, NULL},
    {"_floor_ns", T_LONGLONG, offsetof(BoundsObject, bounds.floor.best.ahead_ns), READONLY, NULL},
    {0},
};

static PyGetSetDef properties[] = {PROPERTY("known", known), {0}};

static PyType_Slot slots[] = {
    {Py_tp_methods, methods},
    {Py_tp_members, members},
    {Py_tp_getset, properties},
    {0},
};

PyType_Spec bounds_spec = {
    "entlink._native.ClockBounds", sizeof(BoundsObject), 0, Py_TPFLAGS_BASETYPE, slots,
};
