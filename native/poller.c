/* Sleeping on an epoll until a time, and running the handlers of what is ready. */

#include "channel.h"

#include <errno.h>
#include <sys/epoll.h>
#include <sys/timerfd.h>

/* Handled in one turn. The kernel serves the rest first in the next. */
#define MAX_EVENTS 64

typedef struct {
    PyObject_HEAD
    PyObject *handlers;
    PyObject *port; /* This and its channels may be NULL. */
    ChannelSet *channels;
    double max_slew;
    Ns max_oversleep_ns;
    double slew;
    Ns compared_at, timer_clock_then;
    int epoll, timer, port_fd;
    Ns sure_at, timer_at; /* NEVER once it has rung */
    long long turns;
    char was_full; /* whether more may have been ready in the last turn */
} Poller;

/* By how much the timer's clock has lately run slow. */
static double recent_slew(Poller *self, Ns now) {
    if (now - self->compared_at >= SECOND) {
        struct timespec time;
        clock_gettime(CLOCK_BOOTTIME, &time);
        Ns timer_clock = time.tv_sec * SECOND + time.tv_nsec;
        Ns passed_ns = timer_clock - self->timer_clock_then;
        self->slew = 1 - (double)passed_ns / (double)(now - self->compared_at);
        self->compared_at = now;
        self->timer_clock_then = timer_clock;
    }
    return self->slew < self->max_slew ? self->slew : self->max_slew;
}

/* Returns whether it could. Nothing is set if `until` has come, which `is_due` says.
 *
 * To be sure of ending on time, a long sleep must wake several times. Only `sure_at` is worth that.
 */
static bool set_timer(Poller *self, Ns until, Ns sure_at, bool *is_due) {
    struct itimerspec timer = {0}; /* which disarms it */
    if (until < NEVER) {
        Ns now = now_ns(), sleep_ns = minus(until, now);
        if ((*is_due = sleep_ns <= 0)) return true;
        /* As `sleep_ns` of entlink/system/clock.py. */
        double most_ns = ((double)sure_at - now + self->max_oversleep_ns) * (1 - self->max_slew);
        double likely_ns = until < sure_at ? sleep_ns * (1 - recent_slew(self, now)) : most_ns;
        if (likely_ns < most_ns) most_ns = likely_ns;
        if (most_ns > 1 && most_ns < (double)sleep_ns) sleep_ns = (Ns)most_ns;
        timer.it_value = (struct timespec){sleep_ns / SECOND, sleep_ns % SECOND};
    }
    self->timer_at = until;
    self->sure_at = sure_at;
    return timerfd_settime(self->timer, 0, &timer, NULL) == 0 || PyErr_SetFromErrno(PyExc_OSError);
}

/* Returns how many events there are, besides the timer's, or -1 with an exception set. */
static int sleep_once(Poller *self, int timeout_ms, struct epoll_event *events) {
    int ready, kept = 0;
    Py_BEGIN_ALLOW_THREADS
    ready = epoll_wait(self->epoll, events, MAX_EVENTS, timeout_ms);
    Py_END_ALLOW_THREADS
    if (ready < 0 && errno == EINTR) return PyErr_CheckSignals();
    if (ready < 0) return PyErr_SetFromErrno(PyExc_OSError), -1;
    self->was_full = ready == MAX_EVENTS;
    for (int i = 0; i < ready; i++) {
        if (events[i].data.fd == self->timer) self->timer_at = NEVER;
        else events[kept++] = events[i];
    }
    for (int i = 1; self->channels && i < kept; i++) { /* A herald must not wait behind a client. */
        struct epoll_event event = events[i];
        if (event.data.fd != self->port_fd) continue;
        memmove(events + 1, events, (size_t)i * sizeof event);
        events[0] = event;
    }
    return kept;
}

static bool dispatch(Poller *self, struct epoll_event event) {
    PyObject *fd = PyLong_FromLong(event.data.fd), *flags = PyLong_FromUnsignedLong(event.events);
    PyObject *handler = fd && flags ? PyDict_GetItemWithError(self->handlers, fd) : NULL;
    Py_XINCREF(handler); /* There is none if an earlier handler has removed it. */
    bool ok = handler ? succeeded(PyObject_CallFunctionObjArgs(handler, flags, NULL))
                      : !PyErr_Occurred();
    Py_XDECREF(handler);
    Py_XDECREF(flags);
    Py_XDECREF(fd);
    return ok;
}

/* Sends the channels' answers and repeats, when Python has had no news. */
static bool tend_channels(Poller *self, Ns now) {
    PyObject *out = PyList_New(0);
    bool ok = out && channels_transmit(self->channels, now, out, out) &&
              port_send(self->port, out, now);
    Py_XDECREF(out);
    return ok;
}

static PyObject *wait_until(Poller *self, PyObject *argument) {
    struct epoll_event events[MAX_EVENTS];
    Ns sure_at;
    if (!read_time(argument, &sure_at)) return NULL;
    Ns until = self->channels ? least(sure_at, self->channels->routine_at) : sure_at;
    if (!self->handlers) return PyErr_Format(PyExc_ValueError, "the poller has no epoll");
    self->turns++;
    for (;;) { /* The timer may ring early, or for the channels alone. */
        Ns wake_at = until;
        if (self->channels)
            wake_at = least(until, least(self->channels->wake_at, port_wake_at(self->port)));
        bool is_due = false, has_news = false;
        bool is_set = wake_at == self->timer_at && sure_at >= self->sure_at;
        if (!is_set && !set_timer(self, wake_at, sure_at, &is_due)) return NULL;
        int ready = sleep_once(self, is_due ? 0 : -1, events);
        if (ready < 0) return NULL;
        for (int i = 0; i < ready; i++) {
            if (!dispatch(self, events[i])) return NULL;
            has_news |= !self->channels || events[i].data.fd != self->port_fd;
        }
        Ns now = has_news || (self->channels && self->channels->has_news) ? until : now_ns();
        if (now >= until) return none();
        if (self->channels && !tend_channels(self, now)) return NULL;
        if (self->channels && self->channels->has_news) return none();
    }
}

static PyObject *tend(Poller *self, PyObject *args) {
    PyObject *channels, *port;
    if (self->channels) return PyErr_Format(PyExc_ValueError, "a poller tends one set of channels");
    if (!PyArg_ParseTuple(args, "O!O!i", channel_set_type, &channels, port_type, &port,
                          &self->port_fd))
        return NULL;
    self->port = Py_NewRef(port);
    self->channels = (ChannelSet *)Py_NewRef(channels);
    return none();
}

static int init(Poller *self, PyObject *args, PyObject *Py_UNUSED(keywords)) {
    PyObject *handlers;
    long long max_oversleep_ns;
    if (self->handlers) return PyErr_Format(PyExc_ValueError, "a poller is made once"), -1;
    if (!PyArg_ParseTuple(args, "iiO!dL", &self->epoll, &self->timer, &PyDict_Type, &handlers,
                          &self->max_slew, &max_oversleep_ns))
        return -1;
    self->handlers = Py_NewRef(handlers);
    self->max_oversleep_ns = max_oversleep_ns;
    self->timer_at = NEVER;
    return 0;
}

/* A cycle through the handlers is broken where their dictionary is cleared. */
static int traverse(Poller *self, visitproc visit, void *arg) {
    Py_VISIT(Py_TYPE((PyObject *)self));
    Py_VISIT(self->handlers);
    Py_VISIT(self->port);
    Py_VISIT((PyObject *)self->channels);
    return 0;
}

static void dealloc(Poller *self) {
    PyObject_GC_UnTrack(self);
    Py_XDECREF(self->handlers);
    Py_XDECREF(self->port);
    Py_XDECREF((PyObject *)self->channels);
    free_object(self);
}

static PyMethodDef methods[] = {
    METHOD("wait", wait_until, METH_O),
    METHOD("tend", tend, METH_VARARGS),
    {0},
};

static PyMemberDef members[] = {
    {"turns", T_LONGLONG, offsetof(Poller, turns), READONLY, NULL},
    {"was_full", T_BOOL, offsetof(Poller, was_full), READONLY, NULL},
    {0},
};

static PyType_Slot slots[] = {
    {Py_tp_init, init},       {Py_tp_dealloc, dealloc}, {Py_tp_traverse, traverse},
    {Py_tp_methods, methods}, {Py_tp_members, members}, {0},
};

PyType_Spec poller_spec = {
    "entlink._native.Poller", sizeof(Poller), 0, Py_TPFLAGS_BASETYPE | Py_TPFLAGS_HAVE_GC, slots,
};
