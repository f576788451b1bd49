/* Integer nanoseconds, as in entlink/model/time.py. */

#pragma once

#include <stdbool.h>
#include <stdint.h>

typedef int64_t Ns;

#define MS INT64_C(1000000)
#define SECOND INT64_C(1000000000)
#define NEVER (INT64_C(1) << 62)

static inline int64_t least(int64_t a, int64_t b) { return a < b ? a : b; }
static inline int64_t most(int64_t a, int64_t b) { return a > b ? a : b; }

/* Another machine's reading can be any number, so arithmetic on it saturates. */

static inline Ns plus(Ns a, Ns b) {
    Ns sum;
    return __builtin_add_overflow(a, b, &sum) ? (b > 0 ? INT64_MAX : INT64_MIN) : sum;
}

static inline Ns minus(Ns a, Ns b) {
    Ns rest;
    return __builtin_sub_overflow(a, b, &rest) ? (b < 0 ? INT64_MAX : INT64_MIN) : rest;
}
