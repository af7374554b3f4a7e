"""Runs valgrind with these arguments, and with prctl(PR_GET_AUXV) refused, as a kernel before 6.4 refuses it.

valgrind does not know that call, and passes it on. The program would get valgrind's own auxiliary vector, and crash
on a vDSO that is no longer mapped. Refused, it reads /proc/self/auxv, which valgrind does emulate.
"""

import ctypes
import os
import platform
import struct
import sys
from errno import EINVAL

PRCTL = {"x86_64": 157, "aarch64": 167}[platform.machine()]
PR_SET_SECCOMP, PR_SET_NO_NEW_PRIVS, PR_GET_AUXV, FILTER_MODE = 22, 38, 0x41555856, 2
LOAD, JUMP_IF_EQUAL, RETURN, FAIL, ALLOW = 0x20, 0x15, 0x06, 0x0005_0000, 0x7FFF_0000
CALL, FIRST_ARGUMENT = 0, 16
# An operation, how many to skip if it holds and if not, and its operand.
FILTER = [
    (LOAD, 0, 0, CALL),
    (JUMP_IF_EQUAL, 0, 3, PRCTL),
    (LOAD, 0, 0, FIRST_ARGUMENT),
    (JUMP_IF_EQUAL, 0, 1, PR_GET_AUXV),
    (RETURN, 0, 0, FAIL | EINVAL),
    (RETURN, 0, 0, ALLOW),
]

if __name__ == "__main__":
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in FILTER))
    program = struct.pack("HP", len(FILTER), ctypes.addressof(code))
    prctl = ctypes.CDLL(None, use_errno=True).prctl
    if prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) or prctl(PR_SET_SECCOMP, FILTER_MODE, program, 0, 0):
        sys.exit(f"could not filter system calls: {os.strerror(ctypes.get_errno())}")
    os.execvp("valgrind", ["valgrind", *sys.argv[1:]])
