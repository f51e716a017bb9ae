"""Turns a shared library into assembly, so that it can be linked into another with its names hidden.

Usage: embed_library.py LIBRARY OUTPUT.s

Debian has lwIP only as a shared library, whose names would be the whole process's. The output holds the library's
segments as the loader would lay them out, and leaves its relocations to the linker. Each of its names is weak, so a
definition elsewhere takes that name's place, in the library's own calls too. Its initializers are not run.
embedded_library.ld keeps the code and the data as far apart as they were.
"""
import struct
import sys
from collections import namedtuple
from pathlib import Path

PAGE_BYTES = 4096
WORD_BYTES = 8
PT_LOAD, PT_TLS, PF_W = 1, 7, 2
SHT_RELA, SHT_DYNSYM, SHT_RELR = 4, 11, 19
STB_WEAK = 2
UNUSED = "vde_"  # what Debian 13's lwIP imports for a kind of interface that the runtime never makes
SYMBOL_TYPES = {1: "@object", 2: "@function"}
R_X86_64_64, R_X86_64_GLOB_DAT, R_X86_64_JUMP_SLOT, R_X86_64_RELATIVE = 1, 6, 7, 8

Segment = namedtuple("Segment", "type flags offset address physical_address file_bytes bytes alignment")
Section = namedtuple("Section", "name type flags address offset bytes link info alignment entry_bytes")
Symbol = namedtuple("Symbol", "name info other section address bytes")


class Library:
    def __init__(self, path):
        self.file = Path(path).read_bytes()
        segments_at, sections_at, segment_count, section_count = struct.unpack_from("<32xQQ8xH2xH", self.file)
        self.segments = [Segment(*row) for row in self.table("<IIQQQQQQ", segments_at, 56 * segment_count)]
        self.sections = [Section(*row) for row in self.table("<IIQQQQIIQQ", sections_at, 64 * section_count)]
        if PT_TLS in (each.type for each in self.segments) or SHT_RELR in (each.type for each in self.sections):
            sys.exit(f"{path} has thread-local data or packed relocations, which can't be embedded.")
        self.segments = [segment for segment in self.segments if segment.type == PT_LOAD]
        listed = next(section for section in self.sections if section.type == SHT_DYNSYM)
        self.symbols = [Symbol(self.text_at(self.sections[listed.link].offset + name), *rest)
                        for name, *rest in self.table("<IBBHQQ", listed.offset, listed.bytes)]

    def table(self, layout, offset, size):
        return struct.iter_unpack(layout, self.file[offset:offset + size])

    def text_at(self, offset):
        return self.file[offset:self.file.index(0, offset)].decode()

    def memory(self):
        memory = bytearray(max(segment.address + segment.bytes for segment in self.segments))
        for _, _, offset, address, _, size, _, _ in self.segments:
            memory[address:address + size] = self.file[offset:offset + size]
        return memory

    def data_address(self):
        return min(segment.address for segment in self.segments if segment.flags & PF_W) // PAGE_BYTES * PAGE_BYTES

    def place_of(self, address):
        data = self.data_address()
        return f"embedded_code + {address}" if address < data else f"embedded_data + {address - data}"

    def relocations(self):
        """Gives the address of each word that the loader would fill in, and an expression for it."""
        for section in (section for section in self.sections if section.type == SHT_RELA):
            for address, kind, index, addend in self.table("<QIIq", section.offset, section.bytes):
                symbol = self.symbols[index]
                if kind == R_X86_64_RELATIVE:
                    yield address, self.place_of(addend)
                elif kind in (R_X86_64_64, R_X86_64_GLOB_DAT, R_X86_64_JUMP_SLOT):
                    optional = symbol.section == 0 and (symbol.info >> 4 == STB_WEAK or symbol.name.startswith(UNUSED))
                    yield address, "0" if optional else f"{symbol.name} + {addend}"
                else:
                    sys.exit(f"A relocation of type {kind} can't be embedded.")


def as_bytes(memory):
    for at in range(0, len(memory), 32):
        yield ".byte " + ",".join(map(str, memory[at:at + 32]))


def assembly(library):
    memory, at = library.memory(), library.data_address()
    yield f'.section .embedded.code, "ax"\n.balign {PAGE_BYTES}\nembedded_code:'
    yield from as_bytes(memory[:at])
    yield f'.section .embedded.data, "aw"\n.balign {PAGE_BYTES}\nembedded_data:'
    for address, expression in sorted(library.relocations()):
        assert address >= at, "only data may be relocated"
        yield from as_bytes(memory[at:address])
        yield f".quad {expression}"
        at = address + WORD_BYTES
    yield from as_bytes(memory[at:])
    for name, info, _, section, address, size in library.symbols:
        if section != 0:
            yield f".weak {name}\n.hidden {name}\n.set {name}, {library.place_of(address)}"
            yield f".type {name}, {SYMBOL_TYPES[info & 15]}\n.size {name}, {size}"
    yield '.section .note.GNU-stack, "", @progbits\n'


Path(sys.argv[2]).write_text("\n".join(assembly(Library(sys.argv[1]))))
