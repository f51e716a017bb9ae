"""Makes a process crash by itself, since a signal that is merely sent to Abreast is ignored."""

import ctypes
import os
import signal
from pathlib import Path

_LIBC = ctypes.CDLL(None, use_errno=True)
_LIBC.ptrace.argtypes = [ctypes.c_long, ctypes.c_long, ctypes.c_void_p, ctypes.c_void_p]
_GETREGS, _SETREGS, _DETACH, _SEIZE, _INTERRUPT = 12, 13, 17, 0x4206, 0x4207
_ORIG_RAX, _RIP, _RSP, _REGISTERS = 15, 16, 19, 27
_ALL_CHILDREN = 0x40000000  # __WALL


def _ptrace(request, pid, data=None):
    if _LIBC.ptrace(request, pid, None, data) < 0:
        raise OSError(ctypes.get_errno(), "ptrace")


def _libc_address(pid):
    lines = Path(f"/proc/{pid}/maps").read_text().splitlines()
    return int(next(line for line in lines if "/libc.so.6" in line).split("-")[0], 16)


def crash(pid, signal_number):
    """Its first thread jumps to address 0 for SIGSEGV, or calls abort() for SIGABRT."""
    own_abort = ctypes.cast(_LIBC.abort, ctypes.c_void_p).value
    abort = own_abort - _libc_address("self") + _libc_address(pid)
    _ptrace(_SEIZE, pid)
    _ptrace(_INTERRUPT, pid)
    os.waitpid(pid, _ALL_CHILDREN)
    registers = (ctypes.c_int64 * _REGISTERS)()
    _ptrace(_GETREGS, pid, registers)
    registers[_RIP] = {signal.SIGSEGV: 0, signal.SIGABRT: abort}[signal_number]
    registers[_RSP] = (registers[_RSP] & -16) - 264  # as after a call, below the red zone
    registers[_ORIG_RAX] = -1  # so that the kernel restarts no system call
    _ptrace(_SETREGS, pid, registers)
    _ptrace(_DETACH, pid)
