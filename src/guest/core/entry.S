// The few things that C++ can't say: real system calls, changes of stack, and the way in from a
// trapped call.
  .text

.macro function name
  .globl \name
  .hidden \name
  .type \name, @function
\name:
.endm

// The kernel lets through only the system calls made between these two labels.
function abreast_untrapped_begin

// long abreast_system_call(a, b, c, d, e, f, number)
function abreast_system_call
  .cfi_startproc
  mov %rcx, %r10
  mov 8(%rsp), %rax
  syscall
  ret
  .cfi_endproc

function abreast_return_from_signal
  mov $15, %eax  // rt_sigreturn
  syscall
  ud2

function abreast_untrapped_end

// void abreast_call_on_stack(void (*function)(), void* stack_top)
//
// Everything that the caller needs later is on its own stack or in `suspended_stack`, and both are
// in the image. If `function` finds the image replaced, this returns into the twin's caller.
function abreast_call_on_stack
  .irp register, rbp, rbx, r12, r13, r14, r15
  push %\register
  .endr
  sub $8, %rsp
  stmxcsr (%rsp)
  fnstcw 4(%rsp)
  mov %rsp, suspended_stack(%rip)
  mov %rsi, %rsp
  call *%rdi
  mov suspended_stack(%rip), %rsp
  ldmxcsr (%rsp)
  fldcw 4(%rsp)
  add $8, %rsp
  .irp register, r15, r14, r13, r12, rbx, rbp
  pop %\register
  .endr
  ret

// Stands in for a `syscall` instruction, on the server's own stack, with the address to return to
// in rcx. Like the instruction, it may change only rax, rcx and r11.
.set RED_ZONE_BYTES, 128
.set VECTOR_STATE_BYTES, 2752  // x87, SSE, AVX and AVX-512
.set AVX512_STATE, 0xe0
function abreast_trapped_call
  lea -RED_ZONE_BYTES(%rsp), %rsp
  pushf
  .irp register, rcx, rbp, rbx, r9, r8, r10, rdx, rsi, rdi
  push %\register
  .endr
  mov %rsp, %rbp
  mov %rax, %rdi
  sub $VECTOR_STATE_BYTES, %rsp
  and $-64, %rsp
  .irp offset, 512, 520, 528, 536, 544, 552, 560, 568  // xrstor wants a clean header
  movq $0, \offset(%rsp)
  .endr
  // Another machine may restore this: see processor.cc. Makers of processors agree on where AVX-512
  // goes only in the compact form, which all that have it can write.
  mov abreast_vector_state(%rip), %eax
  xor %edx, %edx
  test $AVX512_STATE, %eax
  jz 1f
  xsavec (%rsp)
  jmp 2f
1:
  xsave (%rsp)
2:
  cld
  mov %rbp, %rsi
  call abreast_dispatch
  mov %rax, %rbx
  mov abreast_vector_state(%rip), %eax
  xor %edx, %edx
  xrstor (%rsp)
  mov %rbx, %rax
  mov %rbp, %rsp
  .irp register, rdi, rsi, rdx, r10, r8, r9, rbx, rbp, rcx
  pop %\register
  .endr
  popf
  lea RED_ZONE_BYTES(%rsp), %rsp
  jmp *%rcx

  .bss
  .balign 8
suspended_stack:
  .skip 8

  .section .note.GNU-stack, "", @progbits
