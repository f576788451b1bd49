"""Work on a disk as a run of blocking jobs, so that another thread can do the waiting."""

from collections.abc import Callable, Generator

from msgspec import Struct

from entlink.storage.interface import DiskError

Job = Callable[[], None]
Jobs = Generator[Job, None, None]
"""The code between the jobs runs on the caller's thread, and gets each job's `DiskError`."""


class Chore(Struct):
    """A job that leaves the current log alone, so a usual sync can run beside it."""

    work: Job

    def __call__(self) -> None:
        self.work()


def attempt(job: Job) -> DiskError | None:
    try:
        job()
    except DiskError as error:
        return error
    return None


def next_job(jobs: Jobs, error: DiskError | None = None) -> Job | None:
    """`error` is the last job's. Returns None once the work is done, or raises `DiskError`."""
    try:
        return jobs.throw(error) if error else next(jobs)
    except StopIteration:
        return None


def run(jobs: Jobs) -> None:
    """Do all of the work here and now."""
    job = next_job(jobs)
    while job:
        job = next_job(jobs, attempt(job))
