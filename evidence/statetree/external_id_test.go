package statetree_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence/statetree"
	"github.com/kalden/kalden/internal/testing/testlog"
)

func TestNoExternalIDCanBeChangedAddedOrRemoved(t *testing.T) {
	log := testlog.New()
	log.AddIdentifiedTransfer("E2E-17")
	log.AddTransfer("funding", "alice", 2)
	secrets := statetree.Secrets{log.AddNumberedSecret(1)}
	first, second := &fixture{log, t, log.ComputeSaltedState(t, secrets)}, &fixture{log, t, log.ComputeSaltedState(t, secrets.CoverExternalIDs())}
	log.AddTwoTreeRoot(first.state, second.state)
	verifyProof := func(f *fixture, format string, externalIDs ...string) error {
		proved := f.provePeriod("alice", 0, f.state.CutoffTimestamp)
		proved.Format, proved.entries[0].ExternalID, proved.entries[1].ExternalID = format, externalIDs[0], externalIDs[1]
		return f.verifyFile(proved.encodeFile())
	}
	require.NoError(t, verifyProof(first, statetree.Format, "", ""))
	require.NoError(t, verifyProof(second, statetree.ExternalIDFormat, "E2E-17", ""))

	const mismatchMessage = "not the one under the signed state root"
	for _, externalIDs := range [][]string{{"E2E-18", ""}, {"", ""}, {"E2E-17", "E2E-18"}} {
		require.ErrorContains(t, verifyProof(second, statetree.ExternalIDFormat, externalIDs...), mismatchMessage, "external_ids=%q", externalIDs)
	}
	require.ErrorContains(t, verifyProof(first, statetree.ExternalIDFormat, "", ""), mismatchMessage)
	require.ErrorContains(t, verifyProof(second, statetree.Format, "", ""), mismatchMessage)
	require.ErrorContains(t, verifyProof(second, statetree.Format, "E2E-17", ""), "does not cover")
	log.AddStateRoot(second.state)
	require.ErrorContains(t, verifyProof(second, statetree.ExternalIDFormat, "E2E-17", ""), "needs a state root that covers external IDs")
}
