/* Lets forked processes share a page again after they have copied it.
 *
 * Python counts references, so it writes to every object that it uses, and a child copies the page.
 * Most counts soon return to what they were. The parent therefore keeps its memory in a file, of
 * which it has private mappings, and a child drops each copy that equals the file's page.
 *
 * Nothing else may write to the memory meanwhile. These functions block signals, and their caller
 * must see that no other thread runs. journal/shared-pages.md has the measurements.
 */

#include "module.h"

#include <signal.h>
#include <sys/mman.h>
#include <unistd.h>

#define PAGE_PRESENT (UINT64_C(1) << 63)
#define PAGE_OF_FILE (UINT64_C(1) << 61)
#define PAGES_A_READ 512

static sigset_t block_signals(void) {
    sigset_t all, before;
    sigfillset(&all);
    sigprocmask(SIG_SETMASK, &all, &before);
    return before;
}

/* The range keeps its address and its contents. */
static PyObject *move_to_file(PyObject *Py_UNUSED(module), PyObject *args) {
    unsigned long start, size, offset;
    int file;
    if (!PyArg_ParseTuple(args, "kkik", &start, &size, &file, &offset)) return NULL;
    int access = PROT_READ | PROT_WRITE, flags = MAP_PRIVATE | MAP_FIXED;
    sigset_t mask = block_signals();
    bool is_moved = pwrite(file, (void *)start, size, (off_t)offset) == (ssize_t)size &&
                    mmap((void *)start, size, access, flags, file, (off_t)offset) != MAP_FAILED;
    sigprocmask(SIG_SETMASK, &mask, NULL);
    return PyBool_FromLong(is_moved);
}

/* An allocator may have mapped other memory here since, so the contents are checked afterwards. */
static bool drop_if_equal(char *page, const char *original, size_t size) {
    if (memcmp(page, original, size) || madvise(page, size, MADV_DONTNEED)) return false;
    if (!memcmp(page, original, size)) return true;
    memcpy(page, original, size);
    return false;
}

static PyObject *drop_equal_copies(PyObject *Py_UNUSED(module), PyObject *args) {
    unsigned long start;
    Py_buffer originals;
    int pagemap;
    if (!PyArg_ParseTuple(args, "ky*i", &start, &originals, &pagemap)) return NULL;
    size_t page = (size_t)getpagesize(), dropped = 0;
    uint64_t flags[PAGES_A_READ];
    sigset_t mask = block_signals();
    for (size_t at = 0; at < (size_t)originals.len; at += page) {
        size_t index = at / page % PAGES_A_READ;
        off_t entry = (off_t)((start + at) / page * sizeof *flags);
        if (!index && pread(pagemap, flags, sizeof flags, entry) != sizeof flags) break;
        if ((flags[index] & (PAGE_PRESENT | PAGE_OF_FILE)) == PAGE_PRESENT)
            dropped += drop_if_equal((char *)start + at, (char *)originals.buf + at, page);
    }
    sigprocmask(SIG_SETMASK, &mask, NULL);
    PyBuffer_Release(&originals);
    return PyLong_FromSize_t(dropped * page);
}

PyMethodDef page_functions[] = {
    METHOD("move_to_file", move_to_file, METH_VARARGS),
    METHOD("drop_equal_copies", drop_equal_copies, METH_VARARGS),
    {0},
};
