// The few things that C++ can't say: real system calls, changes of stack, and the way in from a
// real signal.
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

// Leaves a SuspendedStack on top of the stack.
.macro suspend
  .irp register, rbp, rbx, r12, r13, r14, r15
  push %\register
  .endr
  xor %eax, %eax
  testb $1, abreast_has_gs_base(%rip)
  jz 1f
  rdgsbase %rax
1:
  push %rax
  sub $8, %rsp
  stmxcsr (%rsp)
  fnstcw 4(%rsp)
.endm

.macro resume
  ldmxcsr (%rsp)
  fldcw 4(%rsp)
  add $8, %rsp
  pop %rcx
  testb $1, abreast_has_gs_base(%rip)
  jz 1f
  rdgsbase %rax
  cmp %rax, %rcx  // it is nearly always 0, and to write it takes longer
  je 1f
  wrgsbase %rcx
1:
  .irp register, r15, r14, r13, r12, rbx, rbp
  pop %\register
  .endr
  ret
.endm

// void abreast_call_on_stack(void (*function)(), void* stack_top)
//
// For a stack that is not in the image. Everything that the caller needs later is on its own stack
// or in `suspended_stack`, which are. If `function` finds the image replaced, this returns into the
// twin's caller.
function abreast_call_on_stack
  suspend
  mov %rsp, suspended_stack(%rip)
  mov %rsi, %rsp
  call *%rdi
  mov suspended_stack(%rip), %rsp
  resume

// void abreast_switch_stack(SuspendedStack** from, SuspendedStack* to)
function abreast_switch_stack
  suspend
  mov %rsp, (%rdi)
  mov %rsi, %rsp
  resume

// void abreast_run_on_stack(void* argument, void (*function)(void*), uintptr_t stack_top)
//
// For a stack that is in the image.
function abreast_run_on_stack
  .cfi_startproc
  push %rbp
  mov %rsp, %rbp
  .cfi_def_cfa %rbp, 16
  .cfi_offset %rbp, -16
  and $-16, %rdx
  mov %rdx, %rsp
  call *%rsi
  leave
  .cfi_def_cfa %rsp, 8
  ret
  .cfi_endproc

// bool abreast_try(void* argument, void (*function)(void*), uintptr_t* retreat)
//
// While `function` runs, `retreat` holds a stack pointer. To go on with it at abreast_retreat makes
// this return false.
function abreast_try
  .cfi_startproc
  .irp register, rbp, rbx, r12, r13, r14, r15
  push %\register
  .cfi_adjust_cfa_offset 8
  .cfi_rel_offset %\register, 0
  .endr
  push (%rdx)
  push %rdx
  push $1
  .cfi_adjust_cfa_offset 24
  mov %rsp, (%rdx)
  call *%rsi
1:
  .cfi_remember_state
  pop %rax
  pop %rdx
  pop (%rdx)
  .cfi_adjust_cfa_offset -24
  .irp register, r15, r14, r13, r12, rbx, rbp
  pop %\register
  .cfi_adjust_cfa_offset -8
  .endr
  ret
  .cfi_restore_state
function abreast_retreat
  movq $0, (%rsp)
  jmp 1b
  .cfi_endproc

// Applies `operation` to each register of a Frame that iretq doesn't restore, and to its offset.
.macro for_each_register operation
  .set offset, 0
  .irp register, r8, r9, r10, r11, r12, r13, r14, r15, rdi, rsi, rbp, rbx, rdx, rax, rcx
  \operation \register, offset
  .set offset, offset + 8
  .endr
.endm
.set FRAME_RSP, 120
.set FRAME_RIP, 128
.set FRAME_FLAGS, 136
.set IRET_BYTES, 40

.macro describe_register register, offset
  .cfi_offset %\register, \offset
.endm
.macro restore_register register, offset
  mov IRET_BYTES + \offset(%rsp), %\register
.endm

// The vector state is all that this machine has, whatever the server was shown: one that was built
// for its processor never asks. Another machine may restore it, so it is in two areas of XSAVE.
// The first has x87, SSE and AVX. The second has AVX-512 and APX, in the compact form, the only one
// on whose layout the makers agree. It overlaps the first, since it uses nothing before its header.
.set VECTOR_STATE_BYTES, 2752  // as in frame.h
.set NARROW_STATE, 0x07
.set WIDE_STATE, 0x800e0
.set AVX512_STATE, 0xe0
.set HEADER, 512  // its first two words say which parts the area holds, and has room for
.set WIDE_AREA, 320

// Puts in edx:eax those of the parts that this machine has.
.macro choose_state parts
  xor %ecx, %ecx
  xgetbv
  and $\parts, %eax
  xor %edx, %edx
.endm

.macro save_vector_state
  .irp offset, 0, 8, 16, 24, 32, 40, 48, 56  // xrstor wants clean headers
  movq $0, HEADER + \offset(%rsp)
  movq $0, WIDE_AREA + HEADER + \offset(%rsp)
  .endr
  btsq $63, WIDE_AREA + HEADER + 8(%rsp)  // compact, even if it stays empty
  choose_state NARROW_STATE
  xsave64 (%rsp)
  choose_state WIDE_STATE
  test $AVX512_STATE, %eax
  jz 1f
  xsavec64 WIDE_AREA(%rsp)
1:
.endm

// Leaves out the parts that this machine lacks. A server that used those could not run here anyway.
.macro restore_vector_state
  choose_state NARROW_STATE
  and %eax, HEADER(%rsp)
  xrstor64 (%rsp)
  choose_state WIDE_STATE
  test $AVX512_STATE, %eax
  jz 1f
  and %eax, WIDE_AREA + HEADER(%rsp)
  and %eax, WIDE_AREA + HEADER + 8(%rsp)
  xrstor64 WIDE_AREA(%rsp)
1:
.endm

// Entered with rbp and rsp pointing to a Frame. Saves the vector state below it, and calls
// abreast_serve_frame(). If that returns another frame, starts again there. Otherwise goes back to
// whatever this one then says. The unwinder is told the same, for backtraces and for cancelling.
function abreast_enter_with_frame
  .cfi_startproc simple
  .cfi_signal_frame
  .cfi_def_cfa %rbp, 0
  for_each_register describe_register
  .cfi_offset %rsp, FRAME_RSP
  .cfi_offset %rip, FRAME_RIP
  sub $VECTOR_STATE_BYTES, %rsp
  and $-64, %rsp
  save_vector_state
  cld   // the server may have been anywhere, but a function expects these two
  emms
  mov %rbp, %rdi
  call abreast_serve_frame
  mov %rax, %rbx
  restore_vector_state
  cmp %rbx, %rbp
  mov %rbx, %rbp
  mov %rbp, %rsp
  jne abreast_enter_with_frame
  mov %ss, %eax
  push %rax
  push FRAME_RSP(%rbp)
  push FRAME_FLAGS(%rbp)
  mov %cs, %eax
  push %rax
  push FRAME_RIP(%rbp)
  .cfi_def_cfa %rsp, IRET_BYTES
  for_each_register restore_register
  iretq
  .cfi_endproc

  .bss
  .balign 8
suspended_stack:
  .skip 8

  .section .note.GNU-stack, "", @progbits
