"""Operations and releases on their way to the device, which gets them in the order of asking.

An unanswered operation is repeated in a new session. The device must then still remember it, so
only so many are sent at a time.
"""

from collections import deque

from entlink.hardware.device import (
    REMEMBERED_ACTIONS,
    REMEMBERED_OPERATIONS,
    Keep,
    Operate,
    Release,
)
from entlink.link.hardware.channels import Hardware


class Commands:
    def __init__(self, hardware: Hardware) -> None:
        self._hardware = hardware
        self._device = hardware.device
        self._session = 0
        self._unanswered: dict[int, Operate] = {}
        self._unsent: deque[Operate | Release] = deque()

    def operate(self, command: Operate) -> None:
        self._unsent.append(command)
        self._send_more()

    def release(self, halves: list[int], *, by_application: bool) -> None:
        if self._unsent:
            self._unsent.append(Release(halves, by_application))
        else:
            self._device.send(Release(halves, by_application), self._hardware.command_pace)

    def keep(self, halves: list[int], until: int) -> None:
        self._device.send(Keep(halves, until, is_awaited=False), self._hardware.command_pace)

    def answered(self, operation: int) -> None:
        self._unanswered.pop(operation, None)
        self._send_more()

    def follow_session(self) -> None:
        """In a new session, first repeat the operations that the device has not answered."""
        if self._session != self._device.session:
            self._session = self._device.session
            for command in self._unanswered.values():
                self._device.send(command)

    def _send_more(self) -> None:
        while self._unsent:
            command = self._unsent[0]
            if isinstance(command, Release):
                self._device.send(command, self._hardware.command_pace)
            elif self._has_room_for(command):
                self._unanswered[command.operation] = command
                self._device.send(command)
            else:
                return
            self._unsent.popleft()

    def _has_room_for(self, command: Operate) -> bool:
        actions = sum([len(each.actions) for each in (command, *self._unanswered.values())])
        return len(self._unanswered) < REMEMBERED_OPERATIONS and actions <= REMEMBERED_ACTIONS
