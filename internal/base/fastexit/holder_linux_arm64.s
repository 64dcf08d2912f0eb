#include "textflag.h"

#define SYS_dup3        24
#define SYS_read        63
#define SYS_exit        93
#define SYS_prctl       167
#define SYS_clone       220
#define SYS_close_range 436
#define CLONE_VM        0x100
#define PR_SET_NAME     15

// func cloneHolder(pipeDescriptor uintptr, name *[16]byte) int
TEXT ·cloneHolder(SB), NOSPLIT|NOFRAME, $0-24
	MOVD pipeDescriptor+0(FP), R12
	MOVD name+8(FP), R13
	MOVD $CLONE_VM, R0
	MOVD $0, R1
	MOVD $0, R2
	MOVD $0, R3
	MOVD $0, R4
	MOVD $SYS_clone, R8
	SVC
	CBZ  R0, child
	MOVD R0, ret+16(FP)
	RET

child:
	MOVD R12, R0
	MOVD $SYS_dup3, R8
	SVC
	MOVD $1, R0
	MOVD $0xffffffff, R1
	MOVD $SYS_close_range, R8
	SVC
	CBNZ R0, exit
	MOVD $PR_SET_NAME, R0
	MOVD R13, R1
	MOVD $SYS_prctl, R8
	SVC
	MOVD $0, R0
	MOVD $1, R2
	MOVD $SYS_read, R8
	SVC

exit:
	MOVD $0, R0
	MOVD $SYS_exit, R8
	SVC
	B    exit
