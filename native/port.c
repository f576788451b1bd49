/* Reading and writing a UDP socket in batches. It never blocks, and so keeps the GIL. */

#include "module.h"

#include <arpa/inet.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <time.h>

#define BATCH 16
/* More than any channel sends. The kernel cuts a longer datagram short, which spoils its seal. */
#define MAX_DATAGRAM_BYTES 1536
/* A stamp that is younger than this needs no check for jumps of the wall clock. */
#define BRIEF_WAIT_NS MS

#define TOGETHER_NS 50000
#define TRIES 5

/* The wall clock is slewed and may jump. CLOCK_BOOTTIME is slewed with it and never jumps, so their
 * difference shows a jump, and its ratio to `now_ns` the slew. */
typedef struct {
    Ns now, slewed, wall;
} Clocks;

typedef union {
    struct sockaddr_in v4;
    struct sockaddr_in6 v6;
} Address;

typedef struct {
    PyObject_HEAD
    PyObject *receive;
    int fd;
    Ns wake_at;
    Clocks empty;     /* All that waits in the socket arrived after this reading. */
    long long spared; /* So many more datagrams meet no injected fault, */
    Ns spared_until;  /* if they are sent before this. */
} Port;

typedef struct {
    struct mmsghdr messages[BATCH];
    struct iovec vectors[BATCH];
    Address senders[BATCH];
    _Alignas(struct cmsghdr) char controls[BATCH][CMSG_SPACE(sizeof(struct timeval))];
    char data[BATCH][MAX_DATAGRAM_BYTES];
} Batch;

static bool is_open(Port *self) {
    return self->receive || PyErr_Format(PyExc_ValueError, "the port has no socket");
}

/* The error costs only datagrams, which channels repeat. Returns false with an exception set. */
static bool report(Port *self, const char *doing, int error) {
    return succeeded(PyObject_CallMethod((PyObject *)self, "_note_error", "si", doing, error));
}

/* Returns how many datagrams there were, or -1 with an exception set. */
static int read_batch(Port *self, Batch *batch) {
    if (!is_open(self)) return -1;
    for (int i = 0; i < BATCH; i++) {
        batch->vectors[i] = (struct iovec){batch->data[i], MAX_DATAGRAM_BYTES};
        batch->messages[i].msg_hdr = (struct msghdr){
            .msg_name = &batch->senders[i],
            .msg_namelen = sizeof batch->senders[i],
            .msg_iov = &batch->vectors[i],
            .msg_iovlen = 1,
            .msg_control = batch->controls[i],
            .msg_controllen = sizeof batch->controls[i],
        };
    }
    int count = recvmmsg(self->fd, batch->messages, BATCH, MSG_DONTWAIT, NULL);
    if (count >= 0 || errno == EAGAIN) return (int)most(count, 0);
    if (errno == EBADF || errno == ENOTSOCK) return PyErr_SetFromErrno(PyExc_OSError), -1;
    return report(self, "receive", errno) ? 0 : -1;
}

/* Most datagrams come twice in a row. */
static bool is_copy(const Batch *batch, int i) {
    size_t size = batch->messages[i].msg_len;
    return i && size == batch->messages[i - 1].msg_len &&
           !memcmp(batch->data[i], batch->data[i - 1], size);
}

static Ns stamp_of(Batch *batch, int i) {
    struct cmsghdr *control = CMSG_FIRSTHDR(&batch->messages[i].msg_hdr);
    struct timeval stamp;
    if (!control || control->cmsg_level != SOL_SOCKET || control->cmsg_type != SCM_TIMESTAMP)
        return NEVER;
    memcpy(&stamp, CMSG_DATA(control), sizeof stamp);
    return stamp.tv_sec * SECOND + stamp.tv_usec * INT64_C(1000);
}

/* A datagram and a time. */
static PyObject *with_time(const Batch *batch, int i, Ns time) {
    Py_ssize_t size = (Py_ssize_t)batch->messages[i].msg_len;
    PyObject *data = PyBytes_FromStringAndSize(batch->data[i], size);
    PyObject *number = data ? PyLong_FromLongLong(time) : NULL;
    PyObject *pair = number ? PyTuple_Pack(2, data, number) : NULL;
    Py_XDECREF(number);
    Py_XDECREF(data);
    return pair;
}

/* Sends bytes back to where a datagram came from. An answer that cannot be sent is lost. */
static void answer_sender(Port *self, const Batch *batch, int i, PyObject *answer) {
    const struct msghdr *message = &batch->messages[i].msg_hdr;
    sendto(self->fd, PyBytes_AsString(answer), (size_t)PyBytes_Size(answer), MSG_DONTWAIT,
           (const struct sockaddr *)message->msg_name, message->msg_namelen);
}

static PyObject *drain(Port *self, PyObject *Py_UNUSED(events)) {
    Batch batch;
    for (int total = 0, count = BATCH; count == BATCH && total < MAX_DATAGRAMS_PER_TURN;) {
        if ((count = read_batch(self, &batch)) < 0) return NULL;
        total += count;
        for (int i = 0; i < count; i++) {
            if (is_copy(&batch, i)) continue;
            PyObject *args = with_time(&batch, i, now_ns());
            PyObject *answer = args ? PyObject_Call(self->receive, args, NULL) : NULL;
            Py_XDECREF(args);
            if (answer && PyBytes_CheckExact(answer)) answer_sender(self, &batch, i, answer);
            if (!succeeded(answer)) return NULL;
        }
    }
    return none();
}

/* Again, if the process was interrupted between the readings. */
static Clocks read_clocks(void) {
    for (int tries = 1;; tries++) {
        Clocks clocks = {.slewed = reading(CLOCK_BOOTTIME)};
        clocks.wall = reading(CLOCK_REALTIME);
        clocks.now = now_ns();
        if (reading(CLOCK_BOOTTIME) - clocks.slewed < TOGETHER_NS || tries == TRIES) return clocks;
    }
}

/* When, between two readings, the wall clock showed `stamp`. If it jumped meanwhile, and that leaves
 * two answers, this is the later one. */
static Ns time_of(Ns stamp, Clocks before, Clocks after) {
    Ns span_ns = after.slewed - before.slewed, waited_ns = minus(after.wall, stamp);
    Ns jump_ns = after.wall - before.wall - span_ns;
    bool is_before_jump = waited_ns < 0 || (jump_ns > 0 && jump_ns <= waited_ns);
    if (llabs(jump_ns) > 2 * TOGETHER_NS && is_before_jump) waited_ns = minus(waited_ns, jump_ns);
    if (waited_ns <= 0) return after.now;
    double part = (double)waited_ns / (double)most(span_ns, waited_ns);
    return after.now - (Ns)((double)(after.now - before.now) * part);
}

PyObject *time_of_stamp(PyObject *Py_UNUSED(module), PyObject *args) {
    long long stamp, a[3], b[3];
    if (!PyArg_ParseTuple(args, "L(LLL)(LLL)", &stamp, a, a + 1, a + 2, b, b + 1, b + 2))
        return NULL;
    Clocks before = {a[0], a[1], a[2]}, after = {b[0], b[1], b[2]};
    return PyLong_FromLongLong(time_of(stamp, before, after));
}

static Ns arrival_of(Port *self, Ns stamp, Clocks after) {
    Ns waited_ns = minus(after.wall, stamp);
    if (waited_ns < 0 || waited_ns >= BRIEF_WAIT_NS) return time_of(stamp, self->empty, after);
    return after.now - waited_ns * 9 / 10; /* The wall clock may be slewed. */
}

static bool pass_on(Port *self, const Batch *batch, int i, PyObject *now, Ns arrived_at) {
    PyObject *data = PyBytes_FromStringAndSize(batch->data[i], batch->messages[i].msg_len);
    PyObject *at = data ? PyLong_FromLongLong(arrived_at) : NULL;
    bool ok = at && succeeded(PyObject_CallFunctionObjArgs(self->receive, data, now, at, NULL));
    Py_XDECREF(at);
    Py_XDECREF(data);
    return ok;
}

static PyObject *read_all(Port *self, PyObject *Py_UNUSED(nothing)) {
    Batch batch;
    Ns began = 0, arrived_at = 0;
    for (int total = 0; total <= MAX_DATAGRAMS_PER_TURN || arrived_at <= began;) {
        Clocks before = read_clocks();
        int count = read_batch(self, &batch);
        if (count <= 0) return count ? NULL : PyLong_FromLongLong((self->empty = before).now);
        if (!total) began = before.now;
        Clocks after = read_clocks();
        PyObject *now = PyLong_FromLongLong(after.now);
        for (int i = 0; now && i < count; i++) {
            if (is_copy(&batch, i)) continue;
            arrived_at = arrival_of(self, stamp_of(&batch, i), after);
            if (!pass_on(self, &batch, i, now, arrived_at)) Py_CLEAR(now);
        }
        if (!succeeded(now)) return NULL;
        total += count;
    }
    return PyLong_FromLongLong(arrived_at);
}

/* From a route, whose first field is a numeric host and a port. Returns its size, or 0 on error. */
static socklen_t read_address(PyObject *route, Address *address) {
    PyObject *pair = PyTuple_GetItem(route, 0), *name = pair ? PyTuple_GetItem(pair, 0) : NULL;
    PyObject *number = name ? PyTuple_GetItem(pair, 1) : NULL;
    const char *host = number ? PyUnicode_AsUTF8AndSize(name, NULL) : NULL;
    long port = host ? PyLong_AsLong(number) : -1;
    *address = (Address){.v6 = {.sin6_family = AF_INET6, .sin6_port = htons((uint16_t)port)}};
    if (port >= 0 && port <= UINT16_MAX) {
        if (inet_pton(AF_INET, host, &address->v4.sin_addr) == 1) {
            address->v4.sin_family = AF_INET;
            return sizeof address->v4;
        }
        if (inet_pton(AF_INET6, host, &address->v6.sin6_addr) == 1) return sizeof address->v6;
    }
    if (!PyErr_Occurred()) PyErr_Format(PyExc_ValueError, "%R is not a numeric address", pair);
    return 0;
}

/* Skips each datagram that cannot be sent, and keeps the last such error. */
static void send_batch(int fd, struct mmsghdr *messages, int count, int *error) {
    for (int at = 0; at < count;) {
        int sent = sendmmsg(fd, messages + at, (unsigned)(count - at), MSG_DONTWAIT);
        const Address *to = messages[at].msg_hdr.msg_name; /* Port 0 awaits a name's look-up. */
        if (sent < 0 && to->v4.sin_port) *error = errno;
        at += (int)most(sent, 1);
    }
}

/* It calls no Python code until all are sent, so the list and its bytes stay as they are. */
static PyObject *send_all(Port *self, PyObject *datagrams) {
    struct mmsghdr messages[BATCH];
    struct iovec vectors[BATCH];
    Address addresses[BATCH];
    Py_ssize_t total = PyList_Size(datagrams);
    int count = 0, error = 0;
    if (!is_open(self)) return NULL;
    for (Py_ssize_t i = 0; i < total; i++) {
        PyObject *pair = PyList_GetItem(datagrams, i), *route = PyTuple_GetItem(pair, 0);
        PyObject *bytes = route ? PyTuple_GetItem(pair, 1) : NULL;
        char *data;
        Py_ssize_t size;
        if (!bytes || PyBytes_AsStringAndSize(bytes, &data, &size) < 0) return NULL;
        vectors[count] = (struct iovec){data, (size_t)size};
        messages[count].msg_hdr = (struct msghdr){
            .msg_name = &addresses[count],
            .msg_namelen = read_address(route, &addresses[count]),
            .msg_iov = &vectors[count],
            .msg_iovlen = 1,
        };
        if (!messages[count].msg_hdr.msg_namelen) return NULL;
        if (++count == BATCH || i == total - 1) {
            send_batch(self->fd, messages, count, &error);
            count = 0;
        }
    }
    return total < 0 || (error && !report(self, "send", error)) ? NULL : none();
}

bool port_send(PyObject *port, PyObject *datagrams, Ns now) {
    Port *self = (Port *)port;
    Py_ssize_t count = PyList_Size(datagrams);
    if (count < 0) return false;
    if (count <= self->spared && now < self->spared_until) {
        self->spared -= count;
        return succeeded(send_all(self, datagrams));
    }
    PyObject *passed = PyObject_CallMethod(port, "_impair", "OL", datagrams, (long long)now);
    bool ok = passed && succeeded(send_all(self, passed));
    Py_XDECREF(passed);
    return ok;
}

Ns port_wake_at(PyObject *port) { return ((Port *)port)->wake_at; }

static PyObject *send_method(PyObject *self, PyObject *const *args, Py_ssize_t count) {
    Ns now;
    if (!expect(count, 2) || !read_time(args[1], &now)) return NULL;
    return port_send(self, args[0], now) ? none() : NULL;
}

static int init(Port *self, PyObject *args, PyObject *Py_UNUSED(keywords)) {
    PyObject *receive;
    if (self->receive) return PyErr_Format(PyExc_ValueError, "a port is made once"), -1;
    if (!PyArg_ParseTuple(args, "iO", &self->fd, &receive)) return -1;
    self->receive = Py_NewRef(receive);
    self->empty = read_clocks();
    self->wake_at = self->spared = self->spared_until = NEVER;
    return 0;
}

/* A cycle through `receive` is broken at the Python object that it belongs to. */
static int traverse(Port *self, visitproc visit, void *arg) {
    Py_VISIT(Py_TYPE((PyObject *)self));
    Py_VISIT(self->receive);
    return 0;
}

static void dealloc(Port *self) {
    PyObject_GC_UnTrack(self);
    Py_XDECREF(self->receive);
    free_object(self);
}

static PyMethodDef methods[] = {
    METHOD("_drain", drain, METH_O),
    METHOD("read_all", read_all, METH_NOARGS),
    METHOD("send", send_method, METH_FASTCALL),
    {0},
};

static PyMemberDef members[] = {
    {"wake_at", T_LONGLONG, offsetof(Port, wake_at), 0, NULL},
    {"_spared", T_LONGLONG, offsetof(Port, spared), 0, NULL},
    {"_spared_until", T_LONGLONG, offsetof(Port, spared_until), 0, NULL},
    {0},
};

static PyType_Slot slots[] = {
    {Py_tp_init, init},       {Py_tp_dealloc, dealloc}, {Py_tp_traverse, traverse},
    {Py_tp_methods, methods}, {Py_tp_members, members}, {0},
};

PyType_Spec port_spec = {
    "entlink._native.BatchPort", sizeof(Port), 0, Py_TPFLAGS_BASETYPE | Py_TPFLAGS_HAVE_GC, slots,
};
