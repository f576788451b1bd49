# One `up` as root locked the service's user out

**How it showed.** An operator tried `up` once as root, in a folder of the service's user. It left 24 files of root's, and the service
then said `run/supervisor.all.lock: Permission denied`.

**Cause.** Commands gave each file that they wrote to the folder's owner. The launcher and the parts did not, for locks, sockets, logs, disks and
a driver's own files.

| Option | Why not |
|---|---|
| Give each file away where it is made. | There are many such places, and a driver's are not ours. |
| Refuse to run as root there. | Root in a container, on a folder that is mounted from the host, is ordinary. |
| Become the owner. | That user may be unable to read root's Python, a driver's device, or the files of an earlier run. |

**Fix.** The launcher, or a part that runs by itself, sets its file-system IDs to the owner's and keeps root's capabilities. The kernel then
gives every new file to the owner. Such a process writes no bytecode, which that user would own and root would run. A program that a driver
executes is plain root again.

**Test.** tests/runtime/test_linux.py, when it runs as root.
