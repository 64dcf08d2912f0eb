#include "textflag.h"

#define SYS_read        0
#define SYS_clone       56
#define SYS_exit        60
#define SYS_prctl       157
#define SYS_dup3        292
#define SYS_close_range 436
#define CLONE_VM        0x100
#define PR_SET_NAME     15

// func cloneHolder(pipeDescriptor uintptr, name *[16]byte) int
TEXT ·cloneHolder(SB), NOSPLIT|NOFRAME, $0-24
	MOVQ pipeDescriptor+0(FP), R12
	MOVQ name+8(FP), R13
	MOVQ $CLONE_VM, DI
	XORQ SI, SI
	XORQ DX, DX
	XORQ R10, R10
	XORQ R8, R8
	MOVQ $SYS_clone, AX
	SYSCALL
	TESTQ AX, AX
	JZ   child
	MOVQ AX, ret+16(FP)
	RET

child:
	MOVQ R12, DI
	MOVQ $SYS_dup3, AX
	SYSCALL
	MOVQ $1, DI
	MOVL $0xffffffff, SI
	MOVQ $SYS_close_range, AX
	SYSCALL
	TESTQ AX, AX
	JNZ  exit
	MOVQ $PR_SET_NAME, DI
	MOVQ R13, SI
	MOVQ $SYS_prctl, AX
	SYSCALL
	XORQ DI, DI
	MOVQ $1, DX
	MOVQ $SYS_read, AX
	SYSCALL

exit:
	XORQ DI, DI
	MOVQ $SYS_exit, AX
	SYSCALL
	JMP  exit
