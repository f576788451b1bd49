/* A thread that makes one write durable at a time. It runs no Python, and so needs no GIL. */

#include "module.h"

#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <sys/eventfd.h>
#include <sys/stat.h>

/* The write has succeeded, but the path did not show the file as it was. Errors are positive. */
#define SEEMS_MOVED (-1)
/* By this the supervisor finds the thread, to choose its CPUs. */
#define THREAD_NAME "log writer"

typedef struct {
    char *data;
    Py_ssize_t size;
} Text;

typedef struct {
    PyObject_HEAD
    int ended_fd;
    bool has_thread;
    sem_t wanted, ended;
    PyObject *arguments; /* They own the texts, from a `start` until its `take`. */
    int fd;
    unsigned long long device, inode;
    long long least_size, offset, extra_ns;
    Text path, data, note_path, note;
    int status;
    Ns took_ns;
} Writer;

static int write_all(int fd, Text text, off_t offset) {
    for (ssize_t done = 0, more; done < text.size; done += more)
        if ((more = pwrite(fd, text.data + done, (size_t)(text.size - done), offset + done)) < 0)
            return errno;
    return 0;
}

static int put(const Writer *self) {
    struct stat named;
    int error = write_all(self->fd, self->data, self->offset);
    if (error || fdatasync(self->fd)) return error ? error : errno;
    if (self->extra_ns)
        nanosleep(&(struct timespec){self->extra_ns / SECOND, self->extra_ns % SECOND}, NULL);
    bool is_in_place = !stat(self->path.data, &named) && named.st_dev == self->device &&
                       named.st_ino == self->inode && named.st_size >= self->least_size;
    return is_in_place ? 0 : SEEMS_MOVED;
}

/* Nothing depends on a note, so its errors do not count. */
static void write_note(const Writer *self) {
    int fd = open(self->note_path.data, O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
    if (fd < 0) return;
    if (!write_all(fd, self->note, 0) && lseek(fd, 0, SEEK_END) > self->note.size)
        (void)!ftruncate(fd, self->note.size);
    close(fd);
}

static void *work(void *argument) {
    Writer *self = argument;
    for (;;) {
        if (sem_wait(&self->wanted)) continue;
        Ns began_at = reading(CLOCK_MONOTONIC_RAW);
        if (!(self->status = put(self)) && self->note.size) write_note(self);
        self->took_ns = reading(CLOCK_MONOTONIC_RAW) - began_at;
        sem_post(&self->ended);
        eventfd_write(self->ended_fd, 1);
    }
    return NULL;
}

/* The thread gets no signals, and keeps its writer for as long as the process lives. */
static bool get_thread(Writer *self) {
    pthread_t thread;
    sigset_t all, before;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, &before);
    if ((self->has_thread = !pthread_create(&thread, NULL, work, self))) {
        Py_INCREF((PyObject *)self);
        pthread_setname_np(thread, THREAD_NAME);
    }
    pthread_sigmask(SIG_SETMASK, &before, NULL);
    return self->has_thread;
}

static int read_text(PyObject *bytes, Text *text) {
    return PyBytes_AsStringAndSize(bytes, &text->data, &text->size) == 0;
}

static PyObject *start(Writer *self, PyObject *args) {
    if (self->arguments) return PyErr_Format(PyExc_ValueError, "a write is under way");
    if (!PyArg_ParseTuple(args, "iO&KKLLO&LO&O&", &self->fd, read_text, &self->path, &self->device,
                          &self->inode, &self->least_size, &self->offset, read_text, &self->data,
                          &self->extra_ns, read_text, &self->note_path, read_text, &self->note))
        return NULL;
    if (self->has_thread || get_thread(self)) {
        self->arguments = Py_NewRef(args);
        sem_post(&self->wanted);
    }
    return PyBool_FromLong(self->has_thread);
}

static PyObject *take(Writer *self, PyObject *waits) {
    if (!self->arguments) return none();
    while (sem_trywait(&self->ended)) {
        if (waits != Py_True) return none();
        PyThreadState *state = PyEval_SaveThread();
        bool has_ended = !sem_wait(&self->ended);
        PyEval_RestoreThread(state);
        if (has_ended) break;
    }
    Py_CLEAR(self->arguments);
    return Py_BuildValue("iL", self->status, (long long)self->took_ns);
}

static PyObject *new_writer(PyTypeObject *type, PyObject *args, PyObject *Py_UNUSED(keywords)) {
    int ended_fd;
    if (!PyArg_ParseTuple(args, "i", &ended_fd)) return NULL;
    Writer *self = (Writer *)PyType_GenericAlloc(type, 0);
    if (!self) return NULL;
    self->ended_fd = ended_fd;
    sem_init(&self->wanted, 0, 0);
    sem_init(&self->ended, 0, 0);
    return (PyObject *)self;
}

static PyMethodDef methods[] = {
    METHOD("start", start, METH_VARARGS),
    METHOD("take", take, METH_O),
    {0},
};

static PyType_Slot slots[] = {{Py_tp_new, new_writer}, {Py_tp_methods, methods}, {0}};

PyType_Spec writer_spec = {"entlink._native.Writer", sizeof(Writer), 0, 0, slots};
