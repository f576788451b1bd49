/* Sure bounds on another machine's clock. entlink/_native.pyi describes them. */

#pragma once

#include "times.h"

/* At local time `at`, the remote clock was at least, or at most, this far ahead. */
typedef struct {
    Ns at, ahead_ns;
} Sample;

typedef struct {
    bool exists;
    Sample best, last;
} Bound;

typedef struct {
    Bound floor, ceiling;
    double drift, doubted_drift;
} Bounds;

void bounds_sent_at(Bounds *bounds, Ns remote, Ns local_receipt);
void bounds_received_at(Bounds *bounds, Ns local_stamp, Ns remote_receipt);
