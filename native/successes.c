#include "successes.h"

#include <math.h>
#include <string.h>

/* This keeps attempt times distinct, even when they are read on a slightly slower clock. */
#define MIN_GAP_NS 2
/* A memory has settled once the trace of its start has faded by this many factors of e. */
#define FORGOTTEN 6
/* It is also taken to have after about this many successes, which bounds the work for a look. */
#define MAX_PLAYED 4096.0
/* Rounds soon forget each other, so only the last few of an idle time are played. */
#define ROUNDS_PLAYED 6

/* SplitMix64. The number is strictly between 0 and 1. */
static double uniform(Successes *s) {
    uint64_t bits = s->random += UINT64_C(0x9E3779B97F4A7C15);
    bits = (bits ^ bits >> 30) * UINT64_C(0xBF58476D1CE4E5B9);
    bits = (bits ^ bits >> 27) * UINT64_C(0x94D049BB133111EB);
    return ((double)((bits ^ bits >> 31) >> 12) + 0.5) * 0x1p-52;
}

void successes_start(Successes *s, uint64_t seed, Ns now) {
    s->random = seed;
    s->at = now;
    s->opened = -NEVER;
    s->gap = -log(uniform(s));
}

static double rate_with(const Successes *s, int timed) {
    return (double)most(least(s->emitters, s->qubits - s->held.count - timed), 0) * s->regime.rate;
}

static bool is_in_round(const Successes *s) {
    return s->made < s->regime.round_pairs && minus(s->at, s->opened) < s->regime.rise_ns;
}

/* What the setting gains in a nanosecond. */
static double rise(const Successes *s) {
    return is_in_round(s) ? (s->regime.last - s->regime.first) / (double)s->regime.rise_ns : 0;
}

static double setting(const Successes *s) {
    return s->regime.first + rise(s) * (double)minus(s->at, s->opened);
}

/* The successes to be expected of the time from the last event. No other comes before `until`. */
double successes_expected(const Successes *s, Ns until) {
    double span = (double)most(minus(until, s->at), 0);
    return span * rate_with(s, s->count) * (setting(s) + rise(s) * span / 2);
}

/* Call this before the rate changes at that time. */
void successes_move(Successes *s, Ns to) {
    double used = fmin(successes_expected(s, to), s->gap);
    s->gap -= used;
    s->spent += used;
    s->at = most(s->at, to);
}

/* The station cannot tell which of its claimed halves a device still counts. */
void successes_run_set_timer(Successes *s) {
    const Regime *regime = &s->regime;
    Ns oldest = minus(s->at, regime->set_within_ns);
    int young = 0, claimed = 0;
    while (young < s->count && s->timed[s->count - 1 - young].at >= oldest) young++;
    for (int i = 0; i < s->unkept.count; i++) claimed += s->unkept.at[i] >= oldest;
    if (young + claimed < regime->set_pairs) return;
    for (Timed *pair = s->timed + s->count - young; pair < s->timed + s->count; pair++) {
        Ns reset = plus(pair->at, regime->set_cutoff_ns);
        pair->reset = most(pair->reset, reset);
        if (young >= regime->set_pairs) pair->sure = most(pair->sure, reset);
    }
}

static void succeed(Successes *s, Ns at) {
    s->at = at;
    s->spent += s->gap;
    s->gap = -log(uniform(s));
    s->taken++;
    if (!s->regime.cutoff_ns) return;
    if (!is_in_round(s)) s->opened = at, s->made = 0;
    Ns reset = plus(s->opened, s->regime.cutoff_ns);
    s->timed[s->count++] = (Timed){at, reset, reset, setting(s), 0};
    s->made = s->regime.round_pairs ? s->made + 1 : INT64_MAX; /* Another rule ends a round. */
    if (s->regime.set_pairs > 0) successes_run_set_timer(s);
}

/* Lets the next event happen, unless it comes after `until`. */
Event successes_step(Successes *s, Ns until, Timed *expired) {
    Ns change = s->held.count ? s->held.at[0] : INT64_MAX;
    if (is_in_round(s)) change = least(change, plus(s->opened, s->regime.rise_ns));
    Timed *first = NULL;
    for (Timed *pair = s->timed; pair < s->timed + s->count; pair++)
        if (pair->reset < change) change = (first = pair)->reset;

    until = least(until, NEVER - 1);
    double full = rate_with(s, s->count), rate = full * setting(s), gain = full * rise(s);
    if (gain > 0) rate = (rate + sqrt(rate * rate + 2 * gain * s->gap)) / 2; /* its mean */
    double wait = full > 0 && rate > 0 ? fmax(s->gap, 0) / rate : INFINITY;
    Ns at = wait < (double)NEVER ? plus(s->at, (Ns)wait + MIN_GAP_NS) : INT64_MAX;
    if (least(at, change) > until) return NOTHING;
    if (at < change) return succeed(s, at), SUCCEEDED;

    successes_move(s, change);
    while (s->held.count && s->held.at[0] <= change) s->held.at++, s->held.count--;
    if (!first) return CHANGED;
    *expired = *first;
    memmove(first, first + 1, (size_t)(s->timed + --s->count - first) * sizeof *first);
    return EXPIRED;
}

/* Goes on to the next success. Returns false if there is none by `until`. */
bool successes_next(Successes *s, Ns until) {
    Timed expired;
    Event event;
    do event = successes_step(s, until, &expired);
    while (event > SUCCEEDED);
    return event == SUCCEEDED;
}

/* How long a memory that is left alone takes to forget how it started. Each qubit goes round in a
 * cut-off and one wait, whose spread puts the qubits out of step. */
static double settling_ns(const Successes *s, int free) {
    double cutoff = (double)s->regime.cutoff_ns, wait = 1 / (s->regime.rate * s->regime.first);
    double spread = 2 * M_PI * wait / (cutoff + wait), fading = log1p(spread * spread) / 2;
    return fmin(FORGOTTEN * (cutoff + wait) / fmax(fading, 1e-9), MAX_PLAYED / (free + 1) * cutoff);
}

/* A draw from the stationary state of Engset's system, in which the ages are uniform. */
static void settle(Successes *s, int free, Ns at) {
    Ns cutoff_ns = s->regime.cutoff_ns;
    double fullest = 1, age = 1; /* the chance of so many halves, given at most that */
    int count = 0;
    for (int alive = 1; alive <= free; alive++) {
        double weight = fullest * rate_with(s, alive - 1) * s->regime.first * (double)cutoff_ns;
        fullest = weight / (alive + weight);
        if (uniform(s) < fullest) count = alive;
    }
    s->at = at;
    s->count = 0;
    for (; count; count--) {
        age *= pow(uniform(s), 1.0 / count);
        Ns made = at - MIN_GAP_NS * (Ns)(age * (double)cutoff_ns / MIN_GAP_NS);
        Timed pair = {made, plus(made, cutoff_ns), plus(made, cutoff_ns), s->regime.first, 0};
        if (!s->count || s->timed[s->count - 1].at < made) s->timed[s->count++] = pair;
    }
}

/* Stores pairs up to `until`, and leaves out the spells that the memory would forget. */
void successes_skip(Successes *s, Ns until) {
    const Regime *regime = &s->regime;
    for (Ns end = INT64_MIN; end < until;) {
        end = s->held.count ? least(s->held.at[0], until) : until;
        Ns since = s->at;
        for (int i = 0; i < s->count; i++) since = most(since, s->timed[i].reset);
        double span = (double)minus(end, since), cutoff = (double)regime->cutoff_ns;
        int free = s->qubits - s->held.count;
        if (free > 0 && cutoff > 0 && span > cutoff && regime->rate * regime->first > 0) {
            /* A set timer has no such draw, so it is played for a while. */
            double played = regime->set_pairs > 0 ? 3 * (double)regime->set_cutoff_ns : 0;
            if (regime->round_pairs) {
                played = (cutoff + 1 / (regime->rate * regime->first)) * (ROUNDS_PLAYED + uniform(s));
                if (span > played) s->count = 0, s->at = end - (Ns)played;
            } else if (span > settling_ns(s, free) + played) {
                settle(s, free, end - (Ns)played);
            }
        }
        while (successes_next(s, end)) continue;
    }
}
