/* A compact heap for a node's code and objects, which fits in a few huge pages.
 *
 * A node wakes with an empty TLB, and Python's own heap spreads one turn over hundreds of pages.
 * Here blocks lie in the order in which they were made, each after a word that gives its class of
 * size. A freed block waits for the next of its class. Python's allocator gets whatever is large
 * or finds no room. The GIL guards all of this. journal/compact-heap.md has the measurements.
 *
 * The annex is a second region, in small pages. It keeps together the code that seldom runs.
 */

#include "module.h"

#include <sys/mman.h>

#define HUGE_BYTES ((size_t)2 << 20)
#define HEAP_BYTES (8 * HUGE_BYTES)
#define ANNEX_BYTES (HUGE_BYTES - 65536) /* too few for a huge page */
#define UNIT 16
#define MAX_UNITS 512
#define WORD sizeof(size_t)
#ifndef MADV_COLLAPSE
#define MADV_COLLAPSE 25
#endif

/* PEP 445's interface, which the stable ABI leaves out although every version has it. */
typedef struct {
    void *context;
    void *(*malloc)(void *context, size_t size);
    void *(*calloc)(void *context, size_t count, size_t size);
    void *(*realloc)(void *context, void *block, size_t size);
    void (*free)(void *context, void *block);
} Allocator;
enum { MEMORY_DOMAIN = 1, OBJECT_DOMAIN = 2 };
PyAPI_FUNC(void) PyMem_GetAllocator(int domain, Allocator *allocator);
PyAPI_FUNC(void) PyMem_SetAllocator(int domain, Allocator *allocator);

typedef struct {
    char *start;
    size_t used, size;
    void *freed[MAX_UNITS + 1];
} Region;

static Region heap, annex;
static Region *current; /* NULL while Python's allocator makes all new blocks */
static Allocator pythons[OBJECT_DOMAIN + 1];

static Region *region_of(const void *block) {
    if ((uintptr_t)block - (uintptr_t)heap.start < heap.used) return &heap;
    return (uintptr_t)block - (uintptr_t)annex.start < annex.used ? &annex : NULL;
}

static size_t *units_of(void *block) { return (size_t *)block - 1; }

/* Returns NULL if the block is for Python's allocator. */
static void *take(size_t size) {
    if (!current || size > MAX_UNITS * UNIT - WORD) return NULL;
    size_t units = (size + WORD + UNIT - 1) / UNIT;
    units += -units & (units > 128 ? 63 : units > 32 ? 7 : 0);
    void *block = current->freed[units];
    if (block) {
        current->freed[units] = *(void **)block;
    } else if (current->used + units * UNIT <= current->size) {
        block = current->start + current->used;
        current->used += units * UNIT;
        *units_of(block) = units;
    }
    return block;
}

static void *heap_malloc(void *context, size_t size) {
    Allocator *python = context;
    void *block = take(size);
    return block ? block : python->malloc(python->context, size);
}

static void *heap_calloc(void *context, size_t count, size_t size) {
    Allocator *python = context;
    size_t total;
    void *block = __builtin_mul_overflow(count, size, &total) ? NULL : take(total);
    return block ? memset(block, 0, total) : python->calloc(python->context, count, size);
}

static void heap_free(void *context, void *block) {
    Allocator *python = context;
    Region *region = region_of(block);
    if (region) {
        *(void **)block = region->freed[*units_of(block)];
        region->freed[*units_of(block)] = block;
    } else {
        python->free(python->context, block);
    }
}

static void *heap_realloc(void *context, void *block, size_t size) {
    Allocator *python = context;
    if (!block) return heap_malloc(context, size);
    if (!region_of(block)) return python->realloc(python->context, block, size);
    size_t room = *units_of(block) * UNIT - WORD;
    if (size <= room && size + 2 * UNIT > room - room / 4) return block;
    void *moved = heap_malloc(context, size);
    if (moved) {
        memcpy(moved, block, size < room ? size : room);
        heap_free(context, block);
    }
    return moved;
}

/* Without the address space, Python simply keeps its own allocator. */
static void install(void) {
    int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
    char *space = mmap(NULL, HEAP_BYTES + HUGE_BYTES, PROT_READ | PROT_WRITE, flags, -1, 0);
    if (space == MAP_FAILED) return;
    heap.start = space + -(uintptr_t)space % HUGE_BYTES;
    madvise(space, HEAP_BYTES + HUGE_BYTES, MADV_RANDOM); /* That keeps it from pages.c's file. */
    heap.size = HEAP_BYTES;
    annex.start = mmap(NULL, ANNEX_BYTES, PROT_READ | PROT_WRITE, flags & ~MAP_NORESERVE, -1, 0);
    if (annex.start != MAP_FAILED) annex.size = ANNEX_BYTES, annex.used = UNIT;
    heap.used = UNIT;
    for (int domain = MEMORY_DOMAIN; domain <= OBJECT_DOMAIN; domain++) {
        Allocator ours = {&pythons[domain], heap_malloc, heap_calloc, heap_realloc, heap_free};
        PyMem_GetAllocator(domain, &pythons[domain]);
        PyMem_SetAllocator(domain, &ours);
    }
}

static PyObject *use_compact_heap(PyObject *Py_UNUSED(module), PyObject *is_on) {
    bool was_on = current == &heap;
    if (!heap.start && is_on == Py_True) install();
    current = heap.start && is_on == Py_True ? &heap : NULL;
    return PyBool_FromLong(was_on);
}

static PyObject *use_annex(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(nothing)) {
    current = &annex;
    return none();
}

/* The newest blocks are the busiest, so a page that is mostly full is worth its memory. */
static PyObject *use_huge_pages(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(nothing)) {
    size_t pages = (heap.used + HUGE_BYTES / 4) / HUGE_BYTES;
    if (pages) madvise(heap.start, pages * HUGE_BYTES, MADV_COLLAPSE);
    return PyLong_FromSize_t(heap.used);
}

PyMethodDef heap_functions[] = {
    METHOD("use_compact_heap", use_compact_heap, METH_O),
    METHOD("use_annex", use_annex, METH_NOARGS),
    METHOD("use_huge_pages", use_huge_pages, METH_NOARGS),
    {0},
};
