/* One session of a channel: what its datagrams say, and when to send them. */

#pragma once

#include "bounds.h"
#include "stream.h"
#include "times.h"

#define MIN_RETRY_NS (2 * MS)
/* Keeps the recovery from a cut well under a second. */
#define MAX_RETRY_NS (250 * MS)
#define KEEPALIVE_NS (10 * SECOND)
/* A channel ends a session that has more than this unacknowledged. */
#define MAX_BACKLOG_BYTES (32 << 20)
#define ROUND_TRIPS 7
#define SPELL_NS (20 * MS)
/* What comes before the segment in a frame, which is the sealed part of a datagram. */
#define FRAME_BYTES 57

typedef enum { LATER, ONCE, TWICE, URGENT } Pace;

/* The sender's clock, the last stamp that it received, and when it received that. */
typedef struct {
    Ns stamp, echo_stamp, echo_receipt;
} Stamps;

/* What is the same for all of a channel's sessions. */
typedef struct {
    bool dials;
    Ns keepalive_ns; /* NEVER: only while something is unacknowledged */
    Ns tick_phase_ns;
    Bounds *clock; /* may be NULL */
} Settings;

typedef struct {
    Settings settings;

    /* What has arrived. Bit i of `seen` stands for datagram `newest - i`. */
    uint64_t newest, seen;
    Ns heard_stamp, heard_at;

    /* What has been sent, and how much of it the peer has answered. */
    uint64_t number, answered_number;
    uint64_t prompt_number; /* the last that asked for an answer, until that comes */
    uint64_t question_number; /* the last of those that was not just a repeat */
    uint64_t prompt_offset;   /* how much of the stream had been sent by `prompt_number` */
    Ns sent_at, prompt_since;
    Ns unanswered_ns; /* the sum of the waits for an answer that have run out */

    /* What is due. */
    bool hurried, doubled, urgent; /* by the pace of what is unsent */
    bool must_ask, must_send;
    Ns retry_at, retry_ns;
    Ns busy_since; /* with no keep-alives: since when there has been something to repeat */
    Ns wake_at, silent_since;

    Ns rtt_ns; /* near the quickest of the recent round trips */
    Ns round_trips[ROUND_TRIPS];
    uint64_t samples;
    Ns slow_since, spell_ns; /* since when trips have been slow, and the last if it is no pause */

    Inbound inbound;
    Outbound outbound;
} Session;

/* The datagrams to send now. */
typedef struct {
    int count;
    bool doubled;
    struct {
        Piece piece;
        bool prompt;
    } at[WINDOW_DATAGRAMS];
} Burst;

typedef enum { TAKEN, IMPOSSIBLE, OUT_OF_MEMORY } Receipt;

void session_end(Session *session);
void session_begin(Session *session, Settings settings, Stamps greeting, Ns now);
bool session_send(Session *session, const void *message, uint32_t size, Pace pace);
bool session_has_seen(const Session *session, uint64_t number);
Receipt session_receive(Session *session, uint64_t number, const uint8_t *frame, size_t size,
                        Ns now);
void session_transmit(Session *session, Ns now, Ns pause_ns, Burst *burst);
void session_write_frame(const Session *session, Piece piece, bool prompt, uint8_t *frame);
Ns session_unanswered_ns(const Session *session, Ns now);
Ns session_usual_rtt_ns(const Session *session);
