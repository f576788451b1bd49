/* An experiment, for CPython 3.11 on 64-bit Linux: it rewrites pymalloc's private pool headers.
 * cc -O1 -shared -fPIC pools.c -o pools.so
 *
 * Each pool's free blocks are put in address order and the fullest pools first, so that survivors
 * drift downwards. The free end of each pool goes back to the kernel. */
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>

extern void *PyObject_Malloc(size_t);
extern void PyObject_Free(void *);

enum { PAGE = 4096, POOL = 16384, HEADER = 48, MAX_RING = 256, MAX_SEEN = 512 };

typedef struct Pool {
    unsigned used, padding;
    char *free_block;
    struct Pool *next, *previous;
    unsigned arena, size_index, next_offset, max_next_offset;
} Pool;

static Pool *seen[MAX_SEEN]; /* Unsafe if an arena is unmapped. */
static int seen_count;

static int fullest_first(const void *a, const void *b) {
    return (int)(*(Pool **)b)->used - (int)(*(Pool **)a)->used;
}

static void remember(Pool *pool) {
    for (int i = 0; i < seen_count; i++)
        if (seen[i] == pool) return;
    if (seen_count < MAX_SEEN) seen[seen_count++] = pool;
}

static void trim_pool(Pool *pool, unsigned size) {
    char *base = (char *)pool, is_free[POOL / 16] = {0}, *list = NULL;
    int carved = (pool->next_offset - HEADER) / size, top = carved;
    for (char *block = pool->free_block; block; block = *(char **)block)
        is_free[(block - base - HEADER) / size] = 1;
    while (top > 1 && is_free[top - 1] && is_free[top - 2]) top--;
    for (int i = top - 1; i >= 0; i--) {
        if (!is_free[i]) continue;
        char *block = base + HEADER + i * size;
        if (*(char **)block != list) *(char **)block = list;
        list = block;
    }
    if (pool->free_block != list) pool->free_block = list;
    if (top < carved) pool->next_offset = HEADER + top * size;
    unsigned from = (pool->next_offset + PAGE - 1) / PAGE * PAGE;
    if (from < POOL) madvise(base + from, POOL - from, MADV_DONTNEED);
}

static void trim_class(unsigned size) {
    char *probe = PyObject_Malloc(size);
    Pool *head = (Pool *)((uintptr_t)probe / POOL * POOL), *ring[MAX_RING];
    PyObject_Free(probe);
    if (!head->used) return;
    while ((uintptr_t)head % POOL == 0) head = head->next; /* The list's head is no pool. */
    int count = 0;
    for (Pool *pool = head->next; pool != head && count < MAX_RING; pool = pool->next)
        ring[count++] = pool;
    if (count == MAX_RING) return;
    for (int i = 0; i < count; i++) {
        remember(ring[i]);
        trim_pool(ring[i], size);
    }
    qsort(ring, count, sizeof *ring, fullest_first);
    Pool *last = head;
    for (int i = 0; i < count; last = ring[i++]) last->next = ring[i], ring[i]->previous = last;
    last->next = head, head->previous = last;
}

void trim(void) {
    for (unsigned size = 16; size <= 512; size += 16) trim_class(size);
    for (int i = 0; i < seen_count; i++) {
        if (seen[i]->used) continue;
        seen[i]->size_index = 0xffff; /* so that its next user starts it afresh */
        madvise((char *)seen[i] + PAGE, POOL - PAGE, MADV_DONTNEED);
    }
}
