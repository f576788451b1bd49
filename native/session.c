/* Waking a process costs far more than any datagram's bytes. So whatever can wait, and most
 * acknowledgements, ride on the next datagram, which at the latest is a keep-alive or its answer.
 */

#include "session.h"

#define KEEPALIVE_GRACE_NS SECOND
/* A longer burst is bulk, and sending it twice would only crowd the socket. */
#define MAX_DOUBLED_DATAGRAMS 4
/* Drift spoils a round-trip sample that the peer held for longer. */
#define MAX_SAMPLE_HOLD_NS (100 * MS)
#define MAX_JITTER_NS (3 * MS)
/* Two clocks drift apart by less than a hold divided by this. */
#define HOLDS_A_DRIFT 2048

/* A frame has these, of 8 bytes each, then a byte that asks for a prompt answer. */
enum { STAMP, ECHO_STAMP, ECHO_RECEIPT, NEWEST, SEEN, ACKED, OFFSET, FIELDS };
_Static_assert(8 * FIELDS + 1 == FRAME_BYTES, "the frame's size");

static bool keeps_alive(const Session *s) { return s->settings.keepalive_ns != NEVER; }

static void sample_clock(Session *s, Stamps stamps, Ns now) {
    if (!s->settings.clock) return;
    bounds_sent_at(s->settings.clock, stamps.stamp, now);
    bounds_received_at(s->settings.clock, stamps.echo_stamp, stamps.echo_receipt);
}

static Ns held_ns(Stamps stamps) { return minus(stamps.stamp, stamps.echo_receipt); }

static Ns round_trip_ns(Stamps stamps, Ns now) {
    return most(0, minus(minus(now, stamps.echo_stamp), held_ns(stamps)));
}

/* A listener is also owed the dialer's next keep-alive. */
static Ns answer_owed_at(const Session *s, Ns now) {
    if (s->settings.dials || s->prompt_number || !keeps_alive(s)) return s->prompt_since;
    return plus(now, s->settings.keepalive_ns + KEEPALIVE_GRACE_NS);
}

void session_end(Session *s) {
    buffer_free(&s->outbound.buffer);
    buffer_free(&s->inbound.buffer);
    buffer_free(&s->inbound.early);
    *s = (Session){.seen = 1};
    s->prompt_since = s->retry_at = NEVER;
    s->wake_at = s->silent_since = s->slow_since = NEVER;
}

void session_begin(Session *s, Settings settings, Stamps greeting, Ns now) {
    session_end(s);
    s->settings = settings;
    s->heard_stamp = greeting.stamp;
    s->heard_at = s->sent_at = now;
    s->silent_since = answer_owed_at(s, now);
    s->rtt_ns = s->round_trips[s->samples++] = least(round_trip_ns(greeting, now), NEVER / 8);
    sample_clock(s, greeting, now);
}

/* The median of the last few, without those of a slow spell that has ended. It would lag
 * behind a spell that has just begun, so that counts by itself. */
Ns session_usual_rtt_ns(const Session *s) {
    Ns sorted[ROUND_TRIPS];
    int count = 0;
    for (uint64_t i = 0; i < ROUND_TRIPS && i < s->samples; i++) {
        Ns sample = s->round_trips[i];
        if (sample > s->rtt_ns + MAX_JITTER_NS) continue;
        int at = count++;
        for (; at && sorted[at - 1] > sample; at--) sorted[at] = sorted[at - 1];
        sorted[at] = sample;
    }
    return most(count ? sorted[(count - 1) / 2] : 0, most(s->rtt_ns, s->spell_ns));
}

/* Any datagram shows so slow a trip, however old its echo. One may be a pause of either process,
 * so a spell needs another that began after the first had ended. */
static void follow_spell(Session *s, Stamps stamps, Ns now) {
    Ns trip_ns = minus(round_trip_ns(stamps, now), held_ns(stamps) / HOLDS_A_DRIFT);
    if (trip_ns <= SPELL_NS) {
        s->slow_since = NEVER;
        s->spell_ns = 0;
    } else if (stamps.echo_stamp >= s->slow_since) {
        s->spell_ns = least(trip_ns, s->spell_ns ? s->spell_ns + s->spell_ns / 8 : SECOND);
    } else {
        s->slow_since = least(s->slow_since, now);
    }
}

bool session_send(Session *s, const void *message, uint32_t size, Pace pace) {
    s->hurried |= pace != LATER;
    s->doubled |= pace >= TWICE;
    s->urgent |= pace == URGENT;
    return outbound_add(&s->outbound, message, size);
}

static void restart_retries(Session *s, Ns now) {
    s->retry_ns = least(most(MIN_RETRY_NS, 2 * s->rtt_ns), MAX_RETRY_NS);
    s->retry_at = plus(now, s->retry_ns);
}

/* The peer has heard datagram `number`. Whatever it still lacks was sent after that one. */
static void answered(Session *s, uint64_t number, Stamps stamps, Ns now) {
    s->answered_number = number;
    if (held_ns(stamps) < MAX_SAMPLE_HOLD_NS) {
        Ns sample_ns = least(round_trip_ns(stamps, now), SECOND);
        s->round_trips[s->samples++ % ROUND_TRIPS] = sample_ns;
        /* Slow to rise and quick to fall, so that a pause does not slow later retries. */
        Ns error_ns = sample_ns - s->rtt_ns;
        s->rtt_ns = error_ns > 0 ? s->rtt_ns + error_ns / 8 : sample_ns - error_ns / 8;
    }
    s->unanswered_ns = 0;
    /* A repeat needs no answer of its own. Otherwise late answers would keep the repeats going. */
    bool has_all = number >= s->question_number && s->outbound.acked >= s->prompt_offset;
    if (number < s->prompt_number && !has_all) {
        s->prompt_since = most(s->prompt_since, stamps.echo_stamp);
        restart_retries(s, now);
    } else {
        s->prompt_number = 0;
        s->prompt_since = s->retry_at = NEVER;
    }
}

/* For how long the peer has been asked in vain. This end's own lateness does not count. */
Ns session_unanswered_ns(const Session *s, Ns now) {
    if (!s->prompt_number) return 0;
    return s->unanswered_ns + s->retry_ns - most(minus(s->retry_at, now), 0);
}

/* Or it is too old to tell. */
bool session_has_seen(const Session *s, uint64_t number) {
    uint64_t age = s->newest - number;
    return number <= s->newest && (age >= SEEN_BITS || s->seen >> age & 1);
}

/* Takes an authentic frame. Its messages are then in `inbound`. Unless taken, it has no effect. */
Receipt session_receive(Session *s, uint64_t number, const uint8_t *frame, size_t size, Ns now) {
    if (size < FRAME_BYTES || size > FRAME_BYTES + SEGMENT_BYTES || session_has_seen(s, number))
        return IMPOSSIBLE;
    uint64_t field[FIELDS];
    for (int i = 0; i < FIELDS; i++) field[i] = read_big_endian(frame + 8 * i, 8);
    /* The sender stops at the span, so a frame with no segment may be one segment past it. */
    uint64_t furthest = s->inbound.offset + MAX_SPAN_BYTES + SEGMENT_BYTES;
    if (field[ACKED] > s->outbound.sent || field[NEWEST] > s->number || field[OFFSET] > furthest)
        return IMPOSSIBLE;
    size -= FRAME_BYTES;
    bool is_news = size && field[OFFSET] + size > s->inbound.offset;
    if (!inbound_add(&s->inbound, field[OFFSET], frame + FRAME_BYTES, size)) return OUT_OF_MEMORY;
    bool has_hole = is_news && s->inbound.early.size;
    s->must_send |= frame[8 * FIELDS] || has_hole;

    Stamps stamps = {(Ns)field[STAMP], (Ns)field[ECHO_STAMP], (Ns)field[ECHO_RECEIPT]};
    sample_clock(s, stamps, now);
    if (number < s->newest) {
        s->seen |= UINT64_C(1) << (s->newest - number);
        return TAKEN;
    }
    s->seen = number - s->newest < SEEN_BITS ? s->seen << (number - s->newest) | 1 : 1;
    s->newest = number;
    s->heard_stamp = stamps.stamp;
    s->heard_at = now;
    follow_spell(s, stamps, now);
    outbound_acknowledge(&s->outbound, field[ACKED], field[NEWEST], field[SEEN]);
    if (field[NEWEST] > s->answered_number) answered(s, field[NEWEST], stamps, now);
    s->silent_since = answer_owed_at(s, now);
    return TAKEN;
}

/* For a piece of the burst that `session_transmit` has just planned. */
void session_write_frame(const Session *s, Piece piece, bool prompt, uint8_t *frame) {
    uint64_t field[FIELDS] = {
        [STAMP] = (uint64_t)s->sent_at,
        [ECHO_STAMP] = (uint64_t)s->heard_stamp,
        [ECHO_RECEIPT] = (uint64_t)s->heard_at,
        [NEWEST] = s->newest,
        [SEEN] = s->seen,
        [ACKED] = s->inbound.offset,
        [OFFSET] = piece.start,
    };
    for (int i = 0; i < FIELDS; i++) write_big_endian(frame + 8 * i, 8, field[i]);
    frame[8 * FIELDS] = prompt;
    outbound_copy(&s->outbound, piece, frame + FRAME_BYTES);
}

static void await_answer(Session *s, bool is_repeat, Ns now) {
    if (!s->prompt_number) {
        s->prompt_since = now;
        s->silent_since = least(s->silent_since, now);
        restart_retries(s, now);
    } else if (now >= s->retry_at) {
        s->unanswered_ns += s->retry_ns;
        s->retry_ns = least(2 * s->retry_ns, MAX_RETRY_NS);
        s->retry_at = plus(now, s->retry_ns);
    }
    s->prompt_number = s->number;
    s->prompt_offset = s->outbound.sent;
    if (!is_repeat) s->question_number = s->number;
}

static void add(Burst *burst, Piece piece, bool prompt) {
    burst->at[burst->count].piece = piece;
    burst->at[burst->count++].prompt = prompt;
}

/* One datagram, with all that is unacknowledged. */
static void plan_one(Session *s, Burst *burst) {
    bool prompt = s->urgent || s->must_ask || s->outbound.lost.count;
    add(burst, outbound_take_all(&s->outbound, ++s->number), prompt);
    burst->doubled = s->doubled;
}

/* As many datagrams as the window allows, for data too large to repeat in each. */
static void plan_many(Session *s, Burst *burst) {
    Outbound *out = &s->outbound;
    bool advances = s->hurried && outbound_can_advance(out), prompt = s->must_ask;
    if (!(advances || prompt || s->must_send || out->lost.count)) return;
    do {
        Piece piece = outbound_take(out, ++s->number);
        prompt |= piece.start < piece.end;
        add(burst, piece, prompt);
    } while (burst->count < WINDOW_DATAGRAMS && (out->lost.count || outbound_can_advance(out)));
    burst->doubled = advances && s->doubled && burst->count <= MAX_DOUBLED_DATAGRAMS;
}

/* Half to one period after either end last heard the other, at a moment that channels share. */
static Ns keepalive_at(const Session *s) {
    Ns period_ns = keeps_alive(s) ? s->settings.keepalive_ns : KEEPALIVE_NS;
    Ns latest = plus(most(least(s->heard_at, s->sent_at), s->busy_since), period_ns);
    Ns past_ns = minus(latest, s->settings.tick_phase_ns) % (period_ns / 2);
    return minus(latest, past_ns < 0 ? past_ns + period_ns / 2 : past_ns);
}

static Ns repeat_at(const Session *s, Ns pause_ns) {
    return plus(s->retry_at, most(minus(pause_ns, s->retry_ns), 0));
}

/* Plans the datagrams that are due, and updates `wake_at`. While an answer is owed, neither a
 * repeat nor a probe follows the last sooner than `pause_ns`. */
void session_transmit(Session *s, Ns now, Ns pause_ns, Burst *burst) {
    Outbound *out = &s->outbound;
    if (keeps_alive(s) || !out->buffer.size) s->busy_since = 0;
    else if (!s->busy_since) s->busy_since = now;
    bool is_repeat = s->prompt_number && !s->must_ask, puts_off_probe = false;
    if (s->prompt_number) {
        if (now >= repeat_at(s, pause_ns)) {
            outbound_presume_oldest_lost(out);
            s->must_ask = true;
        } else if (pause_ns && s->must_ask) {
            puts_off_probe = true;
            s->must_ask = false;
        }
    } else {
        bool ticks = s->settings.dials && (keeps_alive(s) || s->busy_since);
        s->wake_at = ticks ? keepalive_at(s) : NEVER;
        s->must_ask |= now >= s->wake_at;
    }

    burst->count = 0;
    burst->doubled = false;
    if (s->hurried || s->must_send || s->must_ask || out->lost.count) {
        if (out->buffer.size <= SEGMENT_BYTES) plan_one(s, burst);
        else plan_many(s, burst);
    }
    if (burst->count) {
        if (burst->at[burst->count - 1].prompt) await_answer(s, is_repeat, now);
        s->sent_at = now;
        s->must_ask = s->must_send = false;
        s->hurried = outbound_has_unsent(out);
        s->doubled &= s->hurried;
        s->urgent &= s->hurried;
    }
    s->must_ask |= puts_off_probe;
    if (s->prompt_number) s->wake_at = repeat_at(s, pause_ns);
}
