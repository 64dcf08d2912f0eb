package mvcc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/invariant"
	"github.com/kalden/kalden/internal/kv/mvcc"
)

func TestCommitOnCorruptAccountIsAViolation(t *testing.T) {
	for expectedMessage, corrupt := range mvcc.AccountCorruptions {
		f := newFundedFixture(t, 100)
		f.prewriteAdd(mvcc.StatusOK, 10, -30)
		f.commitAdd(11, 12, 5)
		corrupt(f.GetMachine(accountKey).FindLockedAccount(accountKey))
		require.ErrorContains(t, invariant.CatchViolation(func() { f.resolveLock(accountKey, 10, 13) }), expectedMessage)
	}
}

func TestUnknownCodeIsAViolationOnlyOnceCommitted(t *testing.T) {
	f, unknown := newFixture(t), []byte{200}
	f.requireStatus(mvcc.StatusMalformed, accountKey, unknown)
	f.requireAnswer(mvcc.StatusMalformed, f.startRead(accountKey, unknown))
	require.ErrorContains(t, invariant.CatchViolation(func() { f.GetMachine(accountKey).Apply(unknown, nil) }), "code=200")
}
