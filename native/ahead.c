#include "module.h"
#include <errno.h>
#include <setjmp.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <ucontext.h>
#include <unistd.h>

#define STEPS 128
#define SLOTS 262144
#define MOST_LINES 8192
typedef struct {
    _Atomic uintptr_t key;
    _Atomic int samples, count;
    uintptr_t lines[MOST_LINES];
} List;
typedef struct { List list; uint8_t seen[SLOTS]; } Step;
static Step *steps, *volatile current;
static uintptr_t role;
static timer_t timer;
static int SAMPLES = 4000, GAP = 20000, TIMES = 2, WIDE = 0, WARM=200000, OWN=0;
static sigjmp_buf recovery;
static volatile sig_atomic_t is_reading;
static Ns read_at[STEPS];
static volatile bool armed;
#define MODES 6
static struct { Ns t0; _Atomic long n[4][MODES], t[4][MODES], r[4][MODES], l[4][MODES], faults; } *st;
static int mode = -1, cap[MODES] = {0, 150, 400, 1000, 2000, 8000}; static Ns woke, spent, nl; static bool learns;
static int env(const char *n, int d) { return getenv(n) ? atoi(getenv(n)) : d; }

static void note(Step *step, uintptr_t address) {
    uintptr_t line = address & ~(uintptr_t)63;
    unsigned char resident;
    if (line < 65536 || line >> 47) return;
    uint8_t *seen = &step->seen[line * 0x9E3779B97F4A7C15 >> 46];
    if (*seen >= TIMES || ++*seen < TIMES) return;
    if (mincore((void *)(line & ~(uintptr_t)4095), 1, &resident) || !(resident & 1)) { *seen = 0; return; }
    int at = atomic_fetch_add(&step->list.count, 1);
    if (at < MOST_LINES) step->list.lines[at] = line;
}
static void arm(void) {
    static uint32_t x = 1; x = x * 1664525 + 1013904223;
    armed = true;
    timer_settime(timer, 0, &(struct itimerspec){.it_value = {0, 8000 + (x >> 8) % GAP}}, NULL);
}
static void sample(int n, siginfo_t *i, void *context) {
    (void)n, (void)i;
    Step *step = current; int e = errno;
    armed = false;
    if (!step) return;
    if (!is_reading) {
    greg_t *r = ((ucontext_t *)context)->uc_mcontext.gregs;
    for (int k = OWN==1 ? REG_RIP : 0; k <= REG_RIP - (OWN==2); k++) { note(step, r[k]); if (WIDE&1 && k<REG_RIP) note(step, r[k]+WIDE-1); }
    step->list.samples++; }
    if (step->list.samples < SAMPLES) arm();
    errno = e;
}
static void fault(int n) {
    if (is_reading) siglongjmp(recovery, 1);
    signal(n, SIG_DFL); raise(n);
}
static void read_list(List *list) {
    volatile int at = 0; int count = least(list->count, mode < 0 ? env("LCAP", 0) : cap[mode]); Ns t0 = reading(CLOCK_MONOTONIC); nl += count;
    if (sigsetjmp(recovery, 0)) list->lines[at] = 0, st->faults++;
    is_reading = 1;
    for (int i = at; i < count; i++) { uintptr_t l = list->lines[i]; at = i; if (l) (void)*(volatile char *)l; }
    is_reading = 0; spent += reading(CLOCK_MONOTONIC) - t0;
}
void ahead_rest(void) {
    current = NULL;
    if (woke) { Ns d = reading(CLOCK_THREAD_CPUTIME_ID) - woke; if (d < 3000000) {st->n[role][mode]++; st->t[role][mode] += d; st->r[role][mode] += spent; st->l[role][mode] += nl;} woke = 0; }
    if (armed) { armed = false; timer_settime(timer, 0, &(struct itimerspec){0}, NULL); }
}
void ahead(uintptr_t key) {
    if (!role) return;
    if (key < 10) { Ns t = (reading(CLOCK_MONOTONIC) - st->t0) / SECOND; learns = t >= 3 && t < 10;
        if (t >= 11 && t < 23) { mode = random() % MODES; woke = reading(CLOCK_THREAD_CPUTIME_ID); spent = nl = 0; } else mode = -1; }
    if (!mode) return;
    key += role << 56;
    for (unsigned i = key * 0x9E3779B97F4A7C15 >> 57, n = 0; n < STEPS; n++, i = (i + 1) % STEPS) {
        uintptr_t found = steps[i].list.key;
        if (!found && atomic_compare_exchange_strong(&steps[i].list.key, &found, key)) found = key;
        if (found != key) continue;
        Ns now = reading(CLOCK_MONOTONIC);
        if (now - read_at[i] > WARM) read_list(&steps[i].list);
        read_at[i] = now;
        current = learns && steps[i].list.samples < SAMPLES ? &steps[i] : NULL;
        if (current && !armed) arm();
        return;
    }
}
PyObject *ahead_of(PyObject *Py_UNUSED(m), PyObject *o) { ahead((uintptr_t)o); return none(); }
PyObject *ahead_use(PyObject *Py_UNUSED(m), PyObject *o) {
    if (!env("AHEAD", 0)) return none();
    if (!steps) steps = mmap(0, STEPS * sizeof(Step), 3, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (!st) st = mmap(0, 4096, 3, MAP_SHARED | MAP_ANONYMOUS, -1, 0), st->t0 = reading(CLOCK_MONOTONIC);
    srandom(getpid());
    long r = PyLong_AsLong(o);
    if (r < 0) { FILE *f = fopen(getenv("AHEAD_DUMP")?:"/dev/null", "w");
        for (int i = 0; i < STEPS; i++) if (steps[i].list.key) { uintptr_t k = steps[i].list.key & ((1UL<<56)-1);
          fprintf(f, "%lu %6d %5d %s\n", steps[i].list.key >> 56, steps[i].list.samples, steps[i].list.count, k < 4096 ? (char[]){'0'+k,0} : ((char **)k)[3]); }
        for (int r = 1; r < 3; r++) for (int m = 0; m < MODES; m++) fprintf(f, "R%d cap %4d n %ld us %.0f (%.2f) read %.0f lines %ld faults %ld\n", r, cap[m], st->n[r][m], st->t[r][m] / 1e3 / st->n[r][m], 1.0*st->t[r][m]/st->n[r][m]/st->t[r][0]*st->n[r][0], st->r[r][m] / 1e3 / st->n[r][m], st->l[r][m] / (st->n[r][m]+1), st->faults);
        fclose(f); return none(); }
    if (!(role = r)) return none();
    SAMPLES = env("SAMPLES", SAMPLES), GAP = env("GAP", GAP), TIMES = env("TIMES", TIMES), WIDE = env("WIDE", 0), WARM=env("WARM",WARM), OWN=env("OWN",0);
    sigaction(SIGPROF, &(struct sigaction){.sa_sigaction = sample, .sa_flags = SA_SIGINFO | SA_RESTART}, NULL);
    sigaction(SIGSEGV, &(struct sigaction){.sa_handler = fault, .sa_flags = SA_NODEFER}, NULL);
    struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGPROF, ._sigev_un._tid = syscall(SYS_gettid)};
    timer_create(CLOCK_MONOTONIC, &event, &timer);
    return none();
}
