"""Plays the cases inside a run, and notes which of the SDK's calls and options they leave out."""

import functools
import inspect

from netqasm.lang.instr.flavour import NVFlavour, VanillaFlavour
from netqasm.sdk import EPRSocket, Qubit, external, futures, toolbox
from netqasm.sdk.builder import SdkLoopUntilContext

from entlink.netqasm.executor import Executor
from tests.netqasm import sdk_cases

CLASSES = (
    external.NetQASMConnection, external.Socket, external.BroadcastChannel, EPRSocket, Qubit,
    futures.Future, futures.RegFuture, futures.Array, SdkLoopUntilContext,
)  # fmt: skip
unused = {*VanillaFlavour().name_map, *NVFlavour().name_map}


def watch(owner, name):
    """An option counts as used once it has had another value than its default."""
    versions = [getattr(k, name) for k in getattr(owner, "__mro__", [owner]) if name in vars(k)]
    versions = [getattr(each, "__func__", each) for each in versions if each is not object.__init__]
    if owner is external.BroadcastChannel:  # It passes its other options on to its sockets.
        del versions[1:]
    declared = max(reversed(versions), key=lambda each: each.__code__.co_argcount)
    signature, title = inspect.signature(declared), declared.__qualname__
    options = {
        name: each.default
        for name, each in signature.parameters.items()
        if name[0] != "_" and each.kind is each.POSITIONAL_OR_KEYWORD
    }
    unused.update(f"{title}({option})" for option in options)

    @functools.wraps(declared)
    def call(*arguments, **keywords):
        for option, value in signature.bind(*arguments, **keywords).arguments.items():
            if value is not options.get(option):
                unused.discard(f"{title}({option})")
        return versions[0](*arguments, **keywords)

    setattr(owner, name, classmethod(call) if inspect.ismethod(getattr(owner, name)) else call)


def note_instruction(executor, number, command, execute=Executor._execute_command):
    unused.discard(command.mnemonic)
    return execute(executor, number, command)


Executor._execute_command = note_instruction
watch(external, "get_qubit_state")
for each in *CLASSES, toolbox:
    for name, _ in inspect.getmembers(each, lambda m: inspect.isfunction(m) or inspect.ismethod(m)):
        if name == "__init__" or not (name[0] == "_" or name == "fail" or hasattr(int, name)):
            watch(each, name)
counted = len(unused)


def play(config):
    me = sdk_cases.Player(config)
    for name, case in vars(sdk_cases).items():
        if name.startswith("case_"):
            case(me)
            assert me.swap(name) == name
    return counted, sorted(unused)
