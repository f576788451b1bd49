/* A channel's path for sealed datagrams. Its Python subclass has the handshake and the errors.
 *
 * Any call into Python may come back here, or let another thread run. So no pointer into the
 * session's buffers is kept across one.
 */

#include "channel.h"

#define NONCE_BYTES 12
#define KEY_BYTES 32
#define TAG_BYTES 16
#define MAX_FRAME_BYTES (FRAME_BYTES + SEGMENT_BYTES)
#define SILENCE_NS (100 * MS)
/* An order with a deadline of 1 s waits 750 ms for its answer, and must then hear of a dead link. */
#define DOWN_NS (600 * MS)

static PyObject *bytes(const void *from, size_t size) {
    return PyBytes_FromStringAndSize(from, (Py_ssize_t)size);
}

/* libsodium's two functions for ChaCha20-Poly1305. Each returns 0 if it succeeds. */
typedef unsigned long long Size;
static int (*sodium_seal)(void *sealed, Size *, const void *frame, Size, const void *header, Size,
                          const void *unused, const void *nonce, const void *key);
static int (*sodium_open)(void *frame, Size *, void *unused, const void *sealed, Size,
                          const void *header, Size, const void *nonce, const void *key);

PyObject *use_cipher(PyObject *Py_UNUSED(module), PyObject *args) {
    unsigned long long seal, open;
    if (!PyArg_ParseTuple(args, "KK", &seal, &open)) return NULL;
    sodium_seal = (void *)(uintptr_t)seal;
    sodium_open = (void *)(uintptr_t)open;
    return none();
}

static const char *key_in(PyObject *key) {
    if (sodium_seal && PyBytes_CheckExact(key) && Py_SIZE(key) == KEY_BYTES)
        return PyBytes_AsString(key);
    return (void *)PyErr_Format(PyExc_ValueError, "there is no cipher for this key");
}

static bool unseal(const char *key, const uint8_t *header, size_t size, uint8_t *frame) {
    if (size < HEADER_BYTES + TAG_BYTES || size > HEADER_BYTES + MAX_FRAME_BYTES + TAG_BYTES)
        return false;
    const uint8_t *sealed = header + HEADER_BYTES;
    return !sodium_open(frame, NULL, NULL, sealed, size - HEADER_BYTES, header, HEADER_BYTES,
                        sealed - NONCE_BYTES, key);
}

PyObject *opens(PyObject *Py_UNUSED(module), PyObject *const *args, Py_ssize_t count) {
    uint8_t frame[MAX_FRAME_BYTES];
    char *data;
    Py_ssize_t size;
    const char *key = expect(count, 2) ? key_in(args[0]) : NULL;
    if (!key || PyBytes_AsStringAndSize(args[1], &data, &size) < 0) return NULL;
    return PyBool_FromLong(unseal(key, (uint8_t *)data, (size_t)size, frame));
}

/* The key at that datagram's generation. If the dictionary lacks it, its `find` gives it. */
static PyObject *key_for(Channel *self, PyObject *keys, const uint8_t *header, size_t size) {
    PyObject *generation = PyLong_FromUnsignedLongLong(number_of(header) / self->datagrams_a_key);
    PyObject *key = generation ? Py_XNewRef(PyDict_GetItem(keys, generation)) : NULL;
    if (generation && !key)
        key = PyObject_CallMethod(keys, "find", "ON", generation, bytes(header, size));
    Py_XDECREF(generation);
    return key;
}

/* The subclass says what the exception means, or raises it again. */
static PyObject *fail_to_receive(Channel *self) {
    PyObject *type, *error, *traceback;
    PyErr_Fetch(&type, &error, &traceback);
    PyErr_NormalizeException(&type, &error, &traceback);
    if (traceback) PyException_SetTraceback(error, traceback);
    bool is_handled = succeeded(PyObject_CallMethod((PyObject *)self, "_failed", "(O)", error));
    Py_XDECREF(type);
    Py_XDECREF(error);
    Py_XDECREF(traceback);
    return is_handled ? PyList_New(0) : NULL;
}

static PyObject *reject(Channel *self) {
    self->rejected++;
    return PyList_New(0);
}

static PyObject *take_messages(Channel *self) {
    PyObject *messages = PyList_New(0);
    const uint8_t *found;
    size_t size;
    while (messages && (found = inbound_peek(&self->session.inbound, &size))) {
        PyObject *encoded = bytes(found, size);
        inbound_consume(&self->session.inbound, size);
        PyObject *message =
            encoded ? PyObject_CallFunctionObjArgs(self->decode, encoded, NULL) : NULL;
        Py_XDECREF(encoded);
        if (!message || PyList_Append(messages, message) < 0) Py_CLEAR(messages);
        Py_XDECREF(message);
    }
    return messages ? messages : fail_to_receive(self);
}

/* Returns the messages that a sealed datagram completes. It must have a whole header. */
PyObject *channel_open(Channel *self, const uint8_t *header, size_t size, Ns now) {
    uint8_t frame[MAX_FRAME_BYTES];
    uint64_t number = number_of(header);
    Session *session = &self->session;
    if (!self->open) return reject(self);
    if (session_has_seen(session, number)) return PyList_New(0);

    PyObject *found = key_for(self, self->open, header, size);
    const char *key = found && found != Py_None ? key_in(found) : NULL;
    bool is_authentic = key && unseal(key, header, size, frame);
    Py_XDECREF(found);
    if (!is_authentic) return PyErr_Occurred() ? NULL : reject(self);
    Receipt receipt = session_receive(session, number, frame, size - HEADER_BYTES - TAG_BYTES, now);
    if (receipt != TAKEN) return receipt == IMPOSSIBLE ? reject(self) : PyErr_NoMemory();
    if (self->wake_at != NEVER || session->must_send || session->outbound.lost.count)
        self->wake_at = 0;
    return take_messages(self);
}

static PyObject *receive(Channel *self, PyObject *const *args, Py_ssize_t count) {
    char *data;
    Py_ssize_t size;
    Ns now;
    if (!expect(count, 2) || PyBytes_AsStringAndSize(args[0], &data, &size) < 0 ||
        !read_time(args[1], &now))
        return NULL;
    if (size < HEADER_BYTES) return reject(self);
    const uint8_t *header = (const uint8_t *)data;
    if (number_of(header) != GREETING_NUMBER && !memcmp(header, self->prefix, PREFIX_BYTES))
        return channel_open(self, header, (size_t)size, now);
    PyObject *done = PyObject_CallMethod((PyObject *)self, "_greeted", "OO", args[0], args[1]);
    return succeeded(done) ? PyList_New(0) : fail_to_receive(self);
}

static PyObject *send_message(Channel *self, PyObject *const *args, Py_ssize_t count,
                              PyObject *keywords) {
    if (keywords && PyTuple_Size(keywords) > 0) {
        if (count != 1 || PyTuple_Size(keywords) != 1 ||
            PyUnicode_CompareWithASCIIString(PyTuple_GetItem(keywords, 0), "pace"))
            return PyErr_Format(PyExc_TypeError, "only `pace` may be named");
        count++;
    }
    long pace = count == 2 ? PyLong_AsLong(args[1]) : URGENT;
    if ((pace == -1 && PyErr_Occurred()) || (count != 2 && !expect(count, 1))) return NULL;
    if (!self->seal) return none();
    if (self->session.outbound.buffer.size > MAX_BACKLOG_BYTES)
        return PyObject_CallMethod((PyObject *)self, "_overflowed", NULL);

    PyObject *encoded = PyObject_CallFunctionObjArgs(self->encode, args[0], NULL), *result = NULL;
    char *data;
    Py_ssize_t size;
    if (encoded && PyBytes_AsStringAndSize(encoded, &data, &size) == 0) {
        bool fits = size <= INT32_MAX;
        bool is_queued = fits && session_send(&self->session, data, (uint32_t)size, (Pace)pace);
        result = is_queued ? none() : PyErr_NoMemory();
        self->wake_at = 0;
    }
    Py_XDECREF(encoded);
    return result;
}

/* A datagram that has yet to be sealed in place. */
static PyObject *make_datagram(Channel *self, Piece piece, bool prompt) {
    size_t size = HEADER_BYTES + FRAME_BYTES + (piece.end - piece.start) + TAG_BYTES;
    PyObject *datagram = bytes(NULL, size);
    if (!datagram) return NULL;
    uint8_t *header = memcpy(PyBytes_AsString(datagram), self->prefix, PREFIX_BYTES);
    write_big_endian(header + PREFIX_BYTES, HEADER_BYTES - PREFIX_BYTES, piece.number);
    session_write_frame(&self->session, piece, prompt, header + HEADER_BYTES);
    return datagram;
}

/* Takes the datagram over, and returns it sealed, with its route. */
static PyObject *seal_datagram(Channel *self, PyObject *keys, PyObject *datagram) {
    uint8_t *header = (uint8_t *)PyBytes_AsString(datagram), *frame = header + HEADER_BYTES;
    Size size = (Size)Py_SIZE(datagram) - HEADER_BYTES - TAG_BYTES;
    PyObject *found = key_for(self, keys, header, HEADER_BYTES), *pair = NULL;
    const char *key = found ? key_in(found) : NULL;
    if (key) {
        sodium_seal(frame, NULL, frame, size, header, HEADER_BYTES, NULL, frame - NONCE_BYTES, key);
        pair = PyTuple_Pack(2, self->route ? self->route : Py_None, datagram);
    }
    Py_XDECREF(found);
    Py_DECREF(datagram);
    return pair;
}

static bool send_burst(Channel *self, const Burst *burst, PyObject *out) {
    PyObject *items[WINDOW_DATAGRAMS], *seal = Py_NewRef(self->seal);
    int count = 0, sealed = 0;
    for (; count < burst->count; count++) {
        items[count] = make_datagram(self, burst->at[count].piece, burst->at[count].prompt);
        if (!items[count]) break;
    }
    bool ok = count == burst->count;
    for (; ok && sealed < count; sealed++) {
        items[sealed] = seal_datagram(self, seal, items[sealed]);
        ok = items[sealed] != NULL;
    }
    for (int i = 0; ok && i < (burst->doubled ? 2 * count : count); i++)
        ok = PyList_Append(out, items[i % count]) == 0;
    for (int i = 0; i < count; i++) Py_XDECREF(items[i]);
    Py_DECREF(seal);
    return ok;
}

bool channel_transmit(Channel *self, Ns now, PyObject *out) {
    if (now >= self->greet_at &&
        !succeeded(PyObject_CallMethod((PyObject *)self, "_greet", "LO", (long long)now, out)))
        return false;
    if (self->seal) {
        Burst burst;
        bool has_budget = self->budget && Py_IS_TYPE(self->budget, budget_type);
        Budget *budget = has_budget ? (Budget *)self->budget : &(Budget){0};
        session_transmit(&self->session, now, most(budget->pause_ns, budget->patience_ns), &burst);
        if (!send_burst(self, &burst, out)) return false;
    }
    self->wake_at = least(self->greet_at, self->session.wake_at);
    return true;
}

static PyObject *transmit(Channel *self, PyObject *const *args, Py_ssize_t count) {
    Ns now;
    if (!expect(count, 2) || !read_time(args[0], &now)) return NULL;
    return now < self->wake_at || channel_transmit(self, now, args[1]) ? none() : NULL;
}

PyObject *transmit_all(PyObject *Py_UNUSED(module), PyObject *const *args, Py_ssize_t count) {
    Ns now, wake_at;
    if (!expect(count, 4) || !read_time(args[1], &now) || !read_time(args[3], &wake_at)) return NULL;
    Py_ssize_t size = PyTuple_Size(args[0]);
    for (Py_ssize_t i = 0; i < size; i++) {
        Channel *channel = (Channel *)PyTuple_GetItem(args[0], i);
        if (!PyObject_TypeCheck((PyObject *)channel, channel_type))
            return PyErr_Format(PyExc_TypeError, "only channels can transmit");
        if (now >= channel->wake_at && !channel_transmit(channel, now, args[2])) return NULL;
        wake_at = least(wake_at, channel->wake_at);
    }
    return size < 0 ? NULL : PyLong_FromLongLong(wake_at);
}

static PyObject *probe(Channel *self, PyObject *Py_UNUSED(nothing)) {
    if (self->seal) {
        self->session.must_ask = true;
        self->wake_at = 0;
    }
    return none();
}

static PyObject *acknowledge(Channel *self, PyObject *Py_UNUSED(nothing)) {
    self->session.must_send = self->seal != NULL;
    self->wake_at = 0;
    return none();
}

static PyObject *is_silent(Channel *self, PyObject *argument) {
    Ns now;
    return read_time(argument, &now) ? PyBool_FromLong(channel_is_silent(self, now)) : NULL;
}

bool channel_is_silent(const Channel *self, Ns now) {
    Ns waited_ns = minus(now, self->session.silent_since);
    return !self->seal || waited_ns > most(SILENCE_NS, 4 * self->session.rtt_ns);
}

static PyObject *is_unanswered(Channel *self, PyObject *argument, Ns least_ns) {
    Ns now, allowed_ns = most(least_ns, 4 * self->session.rtt_ns);
    if (!read_time(argument, &now)) return NULL;
    return PyBool_FromLong(!self->seal || session_unanswered_ns(&self->session, now) > allowed_ns);
}

static PyObject *is_stalled(Channel *self, PyObject *now) {
    return is_unanswered(self, now, SILENCE_NS);
}

static PyObject *is_down(Channel *self, PyObject *const *args, Py_ssize_t count) {
    Ns waits_ns;
    if (!expect(count, 2) || !read_time(args[1], &waits_ns)) return NULL;
    return is_unanswered(self, args[0], plus(DOWN_NS, waits_ns));
}

static PyObject *patience_ns(Channel *self, void *Py_UNUSED(closure)) {
    return PyLong_FromLongLong(most(MIN_RETRY_NS, 2 * self->session.rtt_ns));
}

static PyObject *usual_rtt_ns(Channel *self, void *Py_UNUSED(closure)) {
    return PyLong_FromLongLong(session_usual_rtt_ns(&self->session));
}

static PyObject *may_be_slow(Channel *self, void *Py_UNUSED(closure)) {
    const Session *s = &self->session;
    return PyBool_FromLong(s->slow_since != NEVER && 2 * session_usual_rtt_ns(s) < SPELL_NS);
}

static PyObject *round_trips(Channel *self, void *Py_UNUSED(closure)) {
    const Session *s = &self->session;
    Py_ssize_t count = s->samples < ROUND_TRIPS ? (Py_ssize_t)s->samples : ROUND_TRIPS;
    return PyBytes_FromStringAndSize((const char *)s->round_trips, count * (Py_ssize_t)sizeof(Ns));
}

static PyObject *backlog(Channel *self, void *Py_UNUSED(closure)) {
    return PyLong_FromSize_t(self->session.outbound.buffer.size);
}

static PyObject *end(Channel *self, PyObject *Py_UNUSED(nothing)) {
    PyObject *seal = self->seal, *open = self->open;
    self->seal = self->open = NULL;
    session_end(&self->session);
    Py_XDECREF(seal);
    Py_XDECREF(open);
    return none();
}

static PyObject *begin(Channel *self, PyObject *args) {
    PyObject *seal, *open;
    int dials;
    long long datagrams_a_key, stamp, echo_stamp, echo_receipt, now, keepalive_ns, tick_phase_ns;
    if (!PyArg_ParseTuple(args, "O!O!L(LLL)LpLL", &PyDict_Type, &seal, &PyDict_Type, &open,
                          &datagrams_a_key, &stamp, &echo_stamp, &echo_receipt, &now, &dials,
                          &keepalive_ns, &tick_phase_ns))
        return NULL;
    if (!self->decode || self->seal || datagrams_a_key < 1 || keepalive_ns < MS ||
        keepalive_ns > NEVER)
        return PyErr_Format(PyExc_ValueError, "this session cannot begin");
    Bounds *clock = self->clock == Py_None ? NULL : &((BoundsObject *)self->clock)->bounds;
    Settings settings = {dials, keepalive_ns, tick_phase_ns, clock};
    session_begin(&self->session, settings, (Stamps){stamp, echo_stamp, echo_receipt}, now);
    self->datagrams_a_key = (uint64_t)datagrams_a_key;
    self->seal = Py_NewRef(seal);
    self->open = Py_NewRef(open);
    return none();
}

static int init(Channel *self, PyObject *args, PyObject *Py_UNUSED(keywords)) {
    PyObject *bytes, *encode, *decode, *clock;
    char *prefix;
    Py_ssize_t size;
    /* Not the format "y#", which 3.11 refuses in a module that was built with 3.13's headers. */
    if (!PyArg_ParseTuple(args, "OOOO", &bytes, &encode, &decode, &clock)) return -1;
    if (PyBytes_AsStringAndSize(bytes, &prefix, &size)) return -1;
    if (self->decode || size != PREFIX_BYTES ||
        !(clock == Py_None || PyObject_TypeCheck(clock, bounds_type))) {
        PyErr_SetString(PyExc_ValueError, "a channel is made once, with a prefix and any bounds");
        return -1;
    }
    memcpy(self->prefix, prefix, PREFIX_BYTES);
    self->encode = Py_NewRef(encode);
    self->decode = Py_NewRef(decode);
    self->clock = Py_NewRef(clock);
    session_end(&self->session);
    return 0;
}

/* Nothing that it refers to refers back to it, so the collector need not know of them. */
static void dealloc(Channel *self) {
    session_end(&self->session);
    PyObject *owned[] = {self->number, self->route, self->encode, self->decode,
                         self->clock,  self->seal,  self->open,   self->budget};
    for (size_t i = 0; i < sizeof owned / sizeof *owned; i++) Py_XDECREF(owned[i]);
    free_object(self);
}

static PyMethodDef methods[] = {
    METHOD("receive", receive, METH_FASTCALL),
    METHOD("send", send_message, METH_FASTCALL | METH_KEYWORDS),
    METHOD("transmit", transmit, METH_FASTCALL),
    METHOD("probe", probe, METH_NOARGS),
    METHOD("acknowledge", acknowledge, METH_NOARGS),
    METHOD("is_silent", is_silent, METH_O),
    METHOD("is_stalled", is_stalled, METH_O),
    METHOD("is_down", is_down, METH_FASTCALL),
    METHOD("_begin", begin, METH_VARARGS),
    METHOD("_end", end, METH_NOARGS),
    {0},
};

static PyMemberDef members[] = {
    {"session", T_OBJECT_EX, offsetof(Channel, number), 0, NULL},
    {"route", T_OBJECT_EX, offsetof(Channel, route), 0, NULL},
    {"budget", T_OBJECT_EX, offsetof(Channel, budget), 0, NULL},
    {"clock", T_OBJECT_EX, offsetof(Channel, clock), READONLY, NULL},
    {"wake_at", T_LONGLONG, offsetof(Channel, wake_at), 0, NULL},
    {"_greet_at", T_LONGLONG, offsetof(Channel, greet_at), 0, NULL},
    {"rejected", T_LONGLONG, offsetof(Channel, rejected), 0, NULL},
    {"silent_since", T_LONGLONG, offsetof(Channel, session.silent_since), READONLY, NULL},
    {"heard_at", T_LONGLONG, offsetof(Channel, session.heard_at), READONLY, NULL},
    {"rtt_ns", T_LONGLONG, offsetof(Channel, session.rtt_ns), READONLY, NULL},
    {0},
};

static PyGetSetDef properties[] = {
    PROPERTY("patience_ns", patience_ns),
    PROPERTY("usual_rtt_ns", usual_rtt_ns),
    PROPERTY("may_be_slow", may_be_slow),
    PROPERTY("round_trips", round_trips),
    PROPERTY("backlog", backlog),
    {0},
};

static PyType_Slot slots[] = {
    {Py_tp_init, init},       {Py_tp_dealloc, dealloc},   {Py_tp_methods, methods},
    {Py_tp_members, members}, {Py_tp_getset, properties}, {0},
};

PyType_Spec channel_spec = {
    "entlink._native.SealedStream", sizeof(Channel), 0, Py_TPFLAGS_BASETYPE, slots,
};
