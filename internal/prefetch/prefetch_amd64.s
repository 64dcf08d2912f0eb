#include "textflag.h"

// func loadBytes(address unsafe.Pointer, byteCount uintptr)
TEXT ·loadBytes(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ byteCount+8(FP), BX
	ADDQ AX, BX

loop:
	PREFETCHT0 (AX)
	ADDQ $64, AX
	CMPQ AX, BX
	JB   loop
	RET
