#include "stream.h"

#include <stdlib.h>
#include <string.h>

#define LENGTH_BYTES 4
/* An empty buffer gives back any more memory than this. */
#define KEPT_BYTES 2048

static uint8_t *front(const Buffer *buffer) { return buffer->memory + buffer->start; }

/* Makes room for `size` bytes in all. Bytes are moved only when as many have gone or come. */
static bool reserve(Buffer *buffer, size_t size) {
    if (size <= buffer->capacity - buffer->start) return true;
    uint8_t *memory = size <= SIZE_MAX / 2 ? malloc(2 * size) : NULL;
    if (!memory) return false;
    if (buffer->size) memcpy(memory, front(buffer), buffer->size);
    free(buffer->memory);
    *buffer = (Buffer){memory, 0, buffer->size, 2 * size};
    return true;
}

static void drop(Buffer *buffer, size_t size) {
    buffer->start += size;
    buffer->size -= size;
    if (buffer->size) return;
    buffer->start = 0;
    if (buffer->capacity > KEPT_BYTES) buffer_free(buffer);
}

void buffer_free(Buffer *buffer) {
    free(buffer->memory);
    *buffer = (Buffer){0};
}

static void push(Pieces *pieces, Piece piece) { pieces->at[pieces->count++] = piece; }

static Piece pop_oldest(Pieces *pieces) {
    Piece oldest = pieces->at[0];
    memmove(pieces->at, pieces->at + 1, (size_t)--pieces->count * sizeof(Piece));
    return oldest;
}

bool outbound_add(Outbound *out, const void *message, uint32_t size) {
    Buffer *buffer = &out->buffer;
    if (!reserve(buffer, buffer->size + LENGTH_BYTES + size)) return false;
    write_big_endian(front(buffer) + buffer->size, LENGTH_BYTES, size);
    memcpy(front(buffer) + buffer->size + LENGTH_BYTES, message, size);
    buffer->size += (size_t)LENGTH_BYTES + size;
    return true;
}

bool outbound_has_unsent(const Outbound *out) { return out->sent - out->acked < out->buffer.size; }

/* Whether there are unsent bytes, and room for them. */
bool outbound_can_advance(const Outbound *out) {
    return outbound_has_unsent(out) && out->sent - out->acked < MAX_SPAN_BYTES &&
           out->in_flight.count < WINDOW_DATAGRAMS;
}

/* Datagram `number` carries all that has been sent, and so replaces all others. */
static Piece repeat_all(Outbound *out, uint64_t number) {
    Piece piece = {out->acked, out->sent, number};
    out->in_flight.count = out->lost.count = 0;
    if (piece.start < piece.end) push(&out->in_flight, piece);
    return piece;
}

/* The whole buffer, which must fit in a segment. */
Piece outbound_take_all(Outbound *out, uint64_t number) {
    out->sent = out->acked + out->buffer.size;
    return repeat_all(out, number);
}

/* What datagram `number` carries: perhaps nothing. */
Piece outbound_take(Outbound *out, uint64_t number) {
    Piece piece = {out->sent, out->sent, number};
    if (out->lost.count) {
        piece = pop_oldest(&out->lost);
        piece.number = number;
    } else if (outbound_can_advance(out)) {
        uint64_t unsent = out->acked + out->buffer.size - out->sent;
        piece.end = out->sent += unsent < SEGMENT_BYTES ? unsent : SEGMENT_BYTES;
    }
    if (out->sent - out->acked <= SEGMENT_BYTES) return repeat_all(out, number);
    if (piece.start < piece.end) push(&out->in_flight, piece);
    return piece;
}

void outbound_copy(const Outbound *out, Piece piece, uint8_t *to) {
    if (piece.start < piece.end)
        memcpy(to, front(&out->buffer) + (piece.start - out->acked), piece.end - piece.start);
}

/* Cuts off what is acknowledged, and says whether anything is left. */
static bool trim(Piece *piece, uint64_t acked) {
    if (piece->start < acked) piece->start = acked;
    return piece->start < piece->end;
}

/* The peer has all bytes below `offset`, and datagram `newest - i` if `seen` has bit i.
 * `offset` is at most `sent`. A datagram that a later one has overtaken counts as lost: at worst
 * it is sent twice. */
void outbound_acknowledge(Outbound *out, uint64_t offset, uint64_t newest, uint64_t seen) {
    if (offset > out->acked) {
        drop(&out->buffer, offset - out->acked);
        out->acked = offset;
    }
    int lost = out->lost.count, in_flight = out->in_flight.count;
    out->lost.count = out->in_flight.count = 0;
    for (int i = 0; i < lost; i++)
        if (trim(&out->lost.at[i], out->acked)) push(&out->lost, out->lost.at[i]);
    for (int i = 0; i < in_flight; i++) {
        Piece piece = out->in_flight.at[i];
        if (!trim(&piece, out->acked)) continue;
        uint64_t age = newest - piece.number;
        if (piece.number > newest) push(&out->in_flight, piece);
        else if (age >= SEEN_BITS || !(seen >> age & 1)) push(&out->lost, piece);
    }
}

/* Resends one segment. The answer to it will show what became of the others. */
void outbound_presume_oldest_lost(Outbound *out) {
    if (out->in_flight.count) push(&out->lost, pop_oldest(&out->in_flight));
}

/* `offset` is at most MAX_SPAN_BYTES past the inbound's own. */
bool inbound_add(Inbound *in, uint64_t offset, const uint8_t *segment, size_t size) {
    if (!size || offset + size <= in->offset) return true;
    if (offset < in->offset) {
        segment += in->offset - offset;
        size -= in->offset - offset;
        offset = in->offset;
    }
    Buffer *buffer = &in->buffer, *early = &in->early;
    size_t whole = buffer->size - early->size, gap = offset - in->offset;
    size_t span = gap + size > early->size ? gap + size : early->size, filled = size;
    bool in_order = !gap && !early->size;
    if (!reserve(buffer, whole + span) || !(in_order || reserve(early, span))) return false;
    memcpy(front(buffer) + whole + gap, segment, size);
    buffer->size = whole + span;
    if (!in_order) {
        memset(front(early) + early->size, false, span - early->size);
        memset(front(early) + gap, true, size);
        early->size = span;
        const uint8_t *hole = memchr(front(early), false, span);
        filled = hole ? (size_t)(hole - front(early)) : span;
        drop(early, filled);
    }
    in->offset += filled;
    return true;
}

/* The next message, or NULL until all of it has arrived. */
const uint8_t *inbound_peek(const Inbound *in, size_t *size) {
    size_t whole = in->buffer.size - in->early.size;
    if (whole < LENGTH_BYTES) return NULL;
    *size = read_big_endian(front(&in->buffer), LENGTH_BYTES);
    return *size <= whole - LENGTH_BYTES ? front(&in->buffer) + LENGTH_BYTES : NULL;
}

/* Drops the message of this size that `inbound_peek` found. */
void inbound_consume(Inbound *in, size_t size) { drop(&in->buffer, LENGTH_BYTES + size); }
