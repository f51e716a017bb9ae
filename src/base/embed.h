// Has the assembler take a file into the program.
#pragma once

// Its bytes go from `name` to `nameEnd`, where there is a zero. Name the file in the source's
// OBJECT_DEPENDS.
#define ABREAST_EMBED(name, file)                                                        \
  asm(".pushsection .rodata\n.global " #name ", " #name "End\n.hidden " #name ", " #name \
      "End\n" #name ": .incbin \"" file "\"\n" #name "End: .byte 0\n.popsection");       \
  extern "C" __attribute__((visibility("hidden"))) const char name##End[];               \
  extern "C" __attribute__((visibility("hidden")))                                       \
  const char name[]  // NOLINT(bugprone-macro-parentheses)
