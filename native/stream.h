/* The two halves of a reliable stream of messages, carried in numbered datagrams. */

#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

/* Unacknowledged datagrams with data: a third of what Linux's default socket buffer holds. */
#define WINDOW_DATAGRAMS 32
/* How far the sender may run ahead of a hole, and so the most that the receiver holds back. */
#define MAX_SPAN_BYTES (1 << 20)
/* What a datagram has room for. If all unacknowledged data fits, it rides in every one. */
#define SEGMENT_BYTES 1310
/* How many of the latest datagrams an acknowledgement speaks of. */
#define SEEN_BITS 64

/* Grows at the back, and shrinks at the front. */
typedef struct {
    uint8_t *memory;
    size_t start, size, capacity;
} Buffer;

/* Offsets in the stream, and the number of the datagram that carried them. */
typedef struct {
    uint64_t start, end, number;
} Piece;

typedef struct {
    int count;
    Piece at[WINDOW_DATAGRAMS];
} Pieces;

/* Keeps bytes until they are acknowledged, and chooses which go in each datagram. */
typedef struct {
    uint64_t acked, sent;
    Buffer buffer; /* everything from `acked` on */
    /* Oldest first. Together they never have more than WINDOW_DATAGRAMS. */
    Pieces in_flight, lost;
} Outbound;

/* Puts segments back in order, and cuts the result into messages. */
typedef struct {
    uint64_t offset; /* every byte below this has arrived */
    Buffer buffer;   /* from the next message's first byte to the last that has arrived */
    Buffer early;    /* for each byte of that from `offset` on, whether it has arrived */
} Inbound;

/* These two return false, and change nothing, if memory runs out. */
bool outbound_add(Outbound *out, const void *message, uint32_t size);
bool inbound_add(Inbound *in, uint64_t offset, const uint8_t *segment, size_t size);

bool outbound_has_unsent(const Outbound *out);
bool outbound_can_advance(const Outbound *out);
Piece outbound_take_all(Outbound *out, uint64_t number);
Piece outbound_take(Outbound *out, uint64_t number);
void outbound_copy(const Outbound *out, Piece piece, uint8_t *to);
void outbound_acknowledge(Outbound *out, uint64_t offset, uint64_t newest, uint64_t seen);
void outbound_presume_oldest_lost(Outbound *out);

const uint8_t *inbound_peek(const Inbound *in, size_t *size);
void inbound_consume(Inbound *in, size_t size);

void buffer_free(Buffer *buffer);

static inline uint64_t read_big_endian(const uint8_t *from, int size) {
    uint64_t value = 0;
    for (int i = 0; i < size; i++) value = value << 8 | from[i];
    return value;
}

static inline void write_big_endian(uint8_t *to, int size, uint64_t value) {
    for (int i = size - 1; i >= 0; i--, value >>= 8) to[i] = (uint8_t)value;
}
