/* A channel and a process's set of them, as the port and the poller need to know them. */

#pragma once

#include "module.h"
#include "session.h"

/* The header, as in entlink/wire/header.py. Its last bytes are the nonce. */
#define PREFIX_BYTES 9
#define HEADER_BYTES 17
#define GREETING_NUMBER 0

typedef struct {
    PyObject_HEAD
    Ns patience_ns, pause_ns, idle_pause_ns, last_late_ns, last_at, crowded_since;
    int crowded_for; /* so many more timers */
} Budget;

typedef struct {
    PyObject_HEAD
    Ns wake_at, greet_at;
    PyObject *number; /* of the session, as Python reads it */
    PyObject *route, *encode, *decode, *clock, *budget;
    PyObject *seal, *open; /* Each maps a generation to its key, or is NULL without a session. */
    uint64_t datagrams_a_key;
    long long rejected;
    uint8_t prefix[PREFIX_BYTES];
    Session session;
} Channel;

typedef struct {
    Channel *channel;
    PyObject *owner;
    uint8_t prefix[PREFIX_BYTES];
    bool goes_first;
} Member;

typedef struct {
    PyObject_HEAD
    PyObject *stirred, *deliver, *greeted;
    Budget *budget;
    Member *members;
    size_t count;
    Ns wake_at, routine_at;
    bool has_news; /* for Python, since the set last transmitted */
} ChannelSet;

/* Each of these that can fail returns NULL or false with an exception set. */
PyObject *channel_open(Channel *self, const uint8_t *datagram, size_t size, Ns now);
bool channel_transmit(Channel *self, Ns now, PyObject *out);
bool channel_is_silent(const Channel *self, Ns now);
bool channels_transmit(ChannelSet *self, Ns now, PyObject *first, PyObject *then);

static inline uint64_t number_of(const uint8_t *header) {
    return read_big_endian(header + PREFIX_BYTES, HEADER_BYTES - PREFIX_BYTES);
}
