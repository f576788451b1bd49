/* When a simulated link's attempts succeed: a Poisson process whose rate follows the free qubits.
 *
 * Each success has one gap, which is drawn at unit rate and used up at the rate of its time. The
 * state moves only at events, so looking at it changes nothing, and a copy of it shows the future.
 */

#pragma once

#include "times.h"

/* A stored pair that the station has not claimed. */
typedef struct {
    Ns at, reset;
    Ns sure; /* The station knows that neither device resets it before this. */
    double setting;
    Ns stale_at; /* Only a forecast uses this. */
} Timed;

/* What both devices do. hardware/device.py describes ramps and set timers. */
typedef struct {
    double rate;  /* One emitter has so many successes a nanosecond, at the setting 1. */
    Ns cutoff_ns; /* With 0, a success is measured at once. */
    double first, last;
    Ns rise_ns;
    int64_t round_pairs, set_pairs;
    Ns set_within_ns, set_cutoff_ns;
} Regime;

typedef struct {
    Ns *at; /* These are sorted. */
    int count;
} Times;

typedef struct {
    int qubits, emitters;
    Regime regime;
    Times held;   /* when each qubit of a claimed pair is free again, at the fuller end */
    Times unkept; /* the attempts of the claimed pairs that a set timer still counts */
    Timed *timed; /* The oldest comes first. It has room for `qubits`. */
    int count;
    uint64_t random;
    Ns at;             /* the time of the last event */
    double gap, spent; /* what is left of this gap, and the sum of all that were used up */
    long long taken;
    Ns opened; /* A ramp's round began then, and has had `made` successes. */
    int64_t made;
} Successes;

typedef enum { NOTHING, SUCCEEDED, EXPIRED, CHANGED } Event;

void successes_start(Successes *s, uint64_t seed, Ns now);
Event successes_step(Successes *s, Ns until, Timed *expired);
bool successes_next(Successes *s, Ns until);
double successes_expected(const Successes *s, Ns until);
void successes_move(Successes *s, Ns to);
void successes_run_set_timer(Successes *s);
void successes_skip(Successes *s, Ns until);
