package evidence

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"sync"
	"sync/atomic"
)

// SignatureCache verifies the signature of a batch once for all its records that are checked at
// about the same time. It is direct-mapped and safe for concurrent use. The zero value is empty,
// and a nil cache verifies every time.
type SignatureCache struct {
	slots [1 << 14]atomic.Pointer[cachedSignature]
}

type cachedSignature struct {
	publicKey, message, signature []byte
	isValid                       func() bool
}

// verifySignature is ed25519.Verify for a signature of ed25519.SignatureSize bytes.
func (c *SignatureCache) verifySignature(publicKey ed25519.PublicKey, message, signature []byte) bool {
	slot := &c.slots[int(binary.LittleEndian.Uint16(signature))%len(c.slots)]
	cached := slot.Load()
	if cached != nil && bytes.Equal(cached.signature, signature) && bytes.Equal(cached.message, message) && bytes.Equal(cached.publicKey, publicKey) {
		return cached.isValid()
	}
	created := &cachedSignature{publicKey: bytes.Clone(publicKey), message: bytes.Clone(message), signature: bytes.Clone(signature)}
	created.isValid = sync.OnceValue(func() bool { return ed25519.Verify(created.publicKey, created.message, created.signature) })
	slot.Store(created)
	return created.isValid()
}
