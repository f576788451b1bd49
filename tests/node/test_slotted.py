"""Slots that follow from a class's methods."""

import pytest

from entlink.model.slotted import Slotted


class Base(metaclass=Slotted):
    def __init__(self, value, other=None):
        self.first = value
        self.second, self._third = value, 3
        if other:
            other.foreign = 4

    def later(self):
        self.late = self.first


class Derived(Base):
    def more(self):
        self.first += 1
        self.own = 5


def test_each_attribute_that_a_method_assigns_has_one_slot():
    assert Base.__slots__ == ("first", "second", "_third", "late")
    assert Derived.__slots__ == ("own",)


def test_there_is_no_dictionary_for_any_other():
    with pytest.raises(AttributeError):
        Derived(1).foreign = 4
