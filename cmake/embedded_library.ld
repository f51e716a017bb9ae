/* For the output of embed_library.py, whose code finds its data by their distance. */
SECTIONS {
  .embedded.code ALIGN(4096) : { KEEP(*(.embedded.code)) }
  .embedded.data : { KEEP(*(.embedded.data)) }
  ASSERT(ADDR(.embedded.data) == ADDR(.embedded.code) + SIZEOF(.embedded.code), "The embedded library is torn.")
} INSERT AFTER .bss;
