#include "textflag.h"

// func loadShared(address unsafe.Pointer, byteCount uintptr)
TEXT ·loadShared(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ byteCount+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

loop:
	PREFETCHT0 (AX)
	ADDQ $64, AX
	CMPQ AX, BX
	JB   loop
	RET

// func loadExclusive(address unsafe.Pointer, byteCount uintptr)
TEXT ·loadExclusive(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ byteCount+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

loop:
	BYTE $0x0F; BYTE $0x0D; BYTE $0x08 // PREFETCHW (AX), which the assembler lacks
	ADDQ $64, AX
	CMPQ AX, BX
	JB   loop
	RET

// func loadExclusiveLines(addresses *uintptr, count uintptr)
TEXT ·loadExclusiveLines(SB), NOSPLIT, $0-16
	MOVQ addresses+0(FP), SI
	MOVQ count+8(FP), BX

loop:
	MOVQ (SI), AX
	BYTE $0x0F; BYTE $0x0D; BYTE $0x08 // PREFETCHW (AX)
	ADDQ $8, SI
	DECQ BX
	JNZ  loop
	RET
