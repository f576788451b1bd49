/* All the channels of a node, and their budget for repeats.
 *
 * Python hears only of news. So an acknowledgement, a copy, a probe, a keep-alive or a
 * retransmission runs none. A call into Python may add a member, and so move the array.
 */

#include "channel.h"

#define HARMLESS_LATENESS_NS (10 * MS)
#define CROWDED_LATENESS_NS MS
#define CROWDED_FOR_TIMERS 8
/* An ordinary start is crowded for about so long, and its delays must not outlive it. */
#define PASSING_CROWD_NS (3 * SECOND)
#define PAUSE_PER_LATENESS 32
#define FIRST_PAUSE_NS (100 * MS)
#define LONGEST_PAUSE_NS (4 * SECOND)

/* The lesser of the last two counts, as one late timer may only have been paused. */
static void note_timer(Budget *budget, Ns late_ns, Ns now) {
    if (minus(now, late_ns) < budget->last_at) return; /* The last one was in the same wait. */
    Ns excess_ns = least(least(late_ns, budget->last_late_ns), SECOND) - HARMLESS_LATENESS_NS;
    Ns pause_ns = least(budget->pause_ns, LONGEST_PAUSE_NS);
    Ns wanted_ns = least(PAUSE_PER_LATENESS * excess_ns, 2 * pause_ns + FIRST_PAUSE_NS);
    Ns eased_ns = most(pause_ns / 3 - HARMLESS_LATENESS_NS, 0);
    budget->pause_ns = most(least(wanted_ns, LONGEST_PAUSE_NS), eased_ns);
    if (!budget->crowded_for) budget->crowded_since = now;
    if (least(late_ns, budget->last_late_ns) > CROWDED_LATENESS_NS) {
        Ns lasted_ns = minus(minus(now, budget->crowded_since), PASSING_CROWD_NS);
        budget->idle_pause_ns = least(most(lasted_ns, 0) / 2, LONGEST_PAUSE_NS);
        budget->crowded_for = CROWDED_FOR_TIMERS;
    } else if (budget->crowded_for && !--budget->crowded_for) {
        budget->idle_pause_ns = 0;
    }
    budget->last_late_ns = late_ns;
    budget->last_at = now;
}

static PyObject *timer_ran(Budget *self, PyObject *const *args, Py_ssize_t count) {
    Ns late_ns, now;
    if (!expect(count, 2) || !read_time(args[0], &late_ns) || !read_time(args[1], &now))
        return NULL;
    note_timer(self, most(late_ns, 0), now);
    return none();
}

static PyMethodDef budget_methods[] = {METHOD("timer_ran", timer_ran, METH_FASTCALL), {0}};

static PyMemberDef budget_members[] = {
    {"patience_ns", T_LONGLONG, offsetof(Budget, patience_ns), 0, NULL},
    {"pause_ns", T_LONGLONG, offsetof(Budget, pause_ns), READONLY, NULL},
    {"crowded_for", T_INT, offsetof(Budget, crowded_for), READONLY, NULL},
    {"idle_pause_ns", T_LONGLONG, offsetof(Budget, idle_pause_ns), READONLY, NULL},
    {0},
};

static PyType_Slot budget_slots[] = {
    {Py_tp_methods, budget_methods},
    {Py_tp_members, budget_members},
    {0},
};

PyType_Spec budget_spec = {"entlink._native.RepeatBudget", sizeof(Budget), 0, 0, budget_slots};

static bool is_made(ChannelSet *self) {
    return self->stirred || PyErr_Format(PyExc_ValueError, "the set of channels has no owner");
}

static bool stir(ChannelSet *self, PyObject *owner) {
    self->has_news = true;
    return PyDict_SetItem(self->stirred, owner, Py_None) == 0;
}

static PyObject *add(ChannelSet *self, PyObject *args) {
    Channel *channel;
    PyObject *owner;
    int goes_first;
    if (!PyArg_ParseTuple(args, "O!Op", channel_type, &channel, &owner, &goes_first)) return NULL;
    Member *members = PyMem_Realloc(self->members, (self->count + 1) * sizeof(Member));
    if (!members) return PyErr_NoMemory();
    self->members = members;
    Py_INCREF((PyObject *)channel);
    members[self->count] = (Member){channel, Py_NewRef(owner), {0}, goes_first};
    memcpy(members[self->count++].prefix, channel->prefix, PREFIX_BYTES);
    return none();
}

/* Besides messages, an owner hears of the end of a silence or a session, of room for more bulk,
 * and of a clock whose readings have contradicted each other. */
static PyObject *take_sealed(ChannelSet *self, Member member, const uint8_t *datagram, size_t size,
                             PyObject *time, Ns now) {
    Channel *channel = member.channel;
    bool is_news = channel->session.outbound.buffer.size > SEGMENT_BYTES;
    is_news |= channel_is_silent(channel, now);
    PyObject *messages = channel_open(channel, datagram, size, now), *result = NULL;
    if (!messages) return NULL;
    const Bounds *clock = channel->session.settings.clock;
    is_news |= !channel->seal || (clock && !(clock->floor.exists && clock->ceiling.exists));
    if (!is_news && !PyList_Size(messages)) result = none();
    else if (stir(self, member.owner))
        result = PyObject_CallFunctionObjArgs(self->deliver, member.owner, channel, messages, time,
                                              NULL);
    Py_DECREF(messages);
    return result;
}

static PyObject *receive(ChannelSet *self, PyObject *const *args, Py_ssize_t count) {
    char *data;
    Py_ssize_t size;
    Ns now;
    if (!is_made(self) || !expect(count, 2) || PyBytes_AsStringAndSize(args[0], &data, &size) < 0 ||
        !read_time(args[1], &now))
        return NULL;
    const uint8_t *datagram = (const uint8_t *)data;
    bool is_sealed = size >= HEADER_BYTES && number_of(datagram) != GREETING_NUMBER;
    for (size_t i = 0; is_sealed && i < self->count; i++)
        if (!memcmp(self->members[i].prefix, datagram, PREFIX_BYTES))
            return take_sealed(self, self->members[i], datagram, (size_t)size, args[1], now);
    self->has_news = true;
    return PyObject_CallFunctionObjArgs(self->greeted, args[0], args[1], NULL);
}

static bool upset(ChannelSet *self, Member member) {
    return succeeded(PyObject_CallMethod((PyObject *)member.channel, "on_upset", NULL)) &&
           stir(self, member.owner);
}

/* With no list for `then`, only those that go first transmit. A channel that is silent upsets its
 * owner at each repeat, so the owner sees for how long it has been. */
bool channels_transmit(ChannelSet *self, Ns now, PyObject *first, PyObject *then) {
    if (!is_made(self)) return false;
    Ns wake_at = NEVER;
    self->has_news = false;
    if (then && now >= self->wake_at) note_timer(self->budget, minus(now, self->wake_at), now);
    for (size_t i = 0; i < self->count; i++) {
        Member member = self->members[i];
        Channel *channel = member.channel;
        PyObject *out = member.goes_first ? first : then;
        if (out && now >= channel->wake_at) {
            bool is_overdue = channel->wake_at && channel->seal && channel_is_silent(channel, now);
            if (!channel_transmit(channel, now, out) || (is_overdue && !upset(self, member)))
                return false;
        }
        wake_at = least(wake_at, channel->wake_at);
    }
    if (then) self->wake_at = wake_at;
    return true;
}

static PyObject *transmit(ChannelSet *self, PyObject *const *args, Py_ssize_t count) {
    Ns now;
    if (!expect(count, 3) || !read_time(args[0], &now)) return NULL;
    PyObject *then = args[2] == Py_None ? NULL : args[2];
    return channels_transmit(self, now, args[1], then) ? none() : NULL;
}

static int init(ChannelSet *self, PyObject *args, PyObject *Py_UNUSED(keywords)) {
    PyObject *stirred, *budget, *deliver, *greeted;
    if (self->stirred) return PyErr_Format(PyExc_ValueError, "a set of channels is made once"), -1;
    if (!PyArg_ParseTuple(args, "O!O!OO", &PyDict_Type, &stirred, budget_type, &budget, &deliver,
                          &greeted))
        return -1;
    self->stirred = Py_NewRef(stirred);
    self->budget = (Budget *)Py_NewRef(budget);
    self->deliver = Py_NewRef(deliver);
    self->greeted = Py_NewRef(greeted);
    self->wake_at = self->routine_at = NEVER;
    return 0;
}

/* A cycle through any of these is broken at the Python object that it belongs to. */
static int traverse(ChannelSet *self, visitproc visit, void *arg) {
    Py_VISIT(Py_TYPE((PyObject *)self));
    Py_VISIT(self->stirred);
    Py_VISIT(self->deliver);
    Py_VISIT(self->greeted);
    for (size_t i = 0; i < self->count; i++) {
        Py_VISIT((PyObject *)self->members[i].channel);
        Py_VISIT(self->members[i].owner);
    }
    return 0;
}

static void dealloc(ChannelSet *self) {
    PyObject_GC_UnTrack(self);
    PyObject *owned[] = {self->stirred, self->deliver, self->greeted, (PyObject *)self->budget};
    for (size_t i = 0; i < sizeof owned / sizeof *owned; i++) Py_XDECREF(owned[i]);
    for (size_t i = 0; i < self->count; i++) {
        Py_DECREF((PyObject *)self->members[i].channel);
        Py_DECREF(self->members[i].owner);
    }
    PyMem_Free(self->members);
    free_object(self);
}

static PyMethodDef methods[] = {
    METHOD("add", add, METH_VARARGS),
    METHOD("receive", receive, METH_FASTCALL),
    METHOD("transmit", transmit, METH_FASTCALL),
    {0},
};

static PyMemberDef members[] = {
    {"wake_at", T_LONGLONG, offsetof(ChannelSet, wake_at), READONLY, NULL},
    {"routine_at", T_LONGLONG, offsetof(ChannelSet, routine_at), 0, NULL},
    {0},
};

static PyType_Slot slots[] = {
    {Py_tp_init, init},       {Py_tp_dealloc, dealloc}, {Py_tp_traverse, traverse},
    {Py_tp_methods, methods}, {Py_tp_members, members}, {0},
};

PyType_Spec channel_set_spec = {
    "entlink._native.ChannelSet", sizeof(ChannelSet), 0, Py_TPFLAGS_HAVE_GC, slots,
};
