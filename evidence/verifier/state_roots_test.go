package verifier

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/statetree"
	"github.com/kalden/kalden/internal/testing/testlog"
)

func TestRootsOfNumberedSecretsFollowThoseOfAnEarlierRelease(t *testing.T) {
	log := testlog.New()
	log.AddStateSecret()
	log.AddTransfer("funding", "alice", 1)
	log.AddStateRoot(log.ComputeState(t))
	late := log.ComputeState(t)
	var secrets statetree.Secrets
	for number := 1; number <= 4; number++ {
		log.AddTransfer("funding", "alice", 1)
		secrets = append(secrets, log.AddNumberedSecret(number))
		state := log.ComputeSaltedState(t, secrets)
		if log.AddTransfer("funding", "bob", 1); number != 2 {
			log.AddStateRoot(state)
		}
	}
	log.AddStateRoot(late)
	report, err := VerifyExport(t.Context(), log.Export(t), Options{RootKey: log.GetRootKey()})
	require.NoError(t, err)
	require.Equal(t, 5, report.StateRootCount)
}

func TestStateRootsAreRecomputed(t *testing.T) {
	log := testlog.New()
	log.AddStateSecret()
	beforeAll := &testlog.State{}
	beforeAll.Secret, beforeAll.CutoffTimestamp = testlog.Secret, 1
	log.AddStateRoot(beforeAll)
	late := log.ComputeState(t)
	for index := range 300 {
		accountID := fmt.Sprintf("account-%d", index)
		log.AddOpening(evidence.Opening{AccountID: accountID, Currency: "EUR"})
		if log.AddTransfer("funding", accountID, 5); index%100 == 0 {
			log.AddStateRoot(log.ComputeState(t))
		}
	}
	log.AddStateRoot(late)
	for _, maxPartitionKeys := range []int{0, 7} {
		options := Options{RootKey: log.GetRootKey(), maxPartitionKeys: maxPartitionKeys}
		report, err := VerifyExport(t.Context(), log.Export(t), options)
		require.NoError(t, err)
		require.Equal(t, 5, report.StateRootCount)
	}
}

func TestFalseStateRootsFail(t *testing.T) {
	const falseRootMessage = "its state root is not that of the records"
	for name, test := range map[string]struct {
		change          func(log *testlog.Log, state *testlog.State)
		expectedMessage string
	}{
		"omitted entry":    {func(_ *testlog.Log, state *testlog.State) { state.Entries["alice"] = state.Entries["alice"][:1] }, falseRootMessage},
		"altered entry":    {func(_ *testlog.Log, state *testlog.State) { state.Entries["alice"][0].Reference = "rent" }, falseRootMessage},
		"invented entry":   {func(_ *testlog.Log, state *testlog.State) { state.Entries["bob"] = state.Entries["alice"] }, falseRootMessage},
		"omitted account":  {func(_ *testlog.Log, state *testlog.State) { delete(state.Entries, "bob") }, falseRootMessage},
		"invented account": {func(_ *testlog.Log, state *testlog.State) { state.Entries["carol"] = nil }, falseRootMessage},
		"earlier cutoff":   {func(_ *testlog.Log, state *testlog.State) { state.CutoffTimestamp-- }, falseRootMessage},
		"future cutoff":    {func(_ *testlog.Log, state *testlog.State) { state.CutoffTimestamp += 1000 }, "does not precede its transfer ID"},
		"second root":      {func(log *testlog.Log, state *testlog.State) { log.AddStateRoot(state) }, "already applied"},
		"second secret":    {func(log *testlog.Log, _ *testlog.State) { log.AddStateSecret() }, "already applied"},
		"no secret":        {func(log *testlog.Log, _ *testlog.State) { log.Leaves = append(log.Leaves[:4], log.Leaves[5:]...) }, "no state secret precedes it"},
		"skipped number":   {func(log *testlog.Log, _ *testlog.State) { log.AddNumberedSecret(2) }, "is not that of state secret 1"},
		"unnumbered secret at the cutoff of a numbered one": {func(log *testlog.Log, state *testlog.State) {
			state.CutoffTimestamp = log.AddNumberedSecret(1).LastTimestamp
		}, falseRootMessage},
		"newest secret for an earlier entry": {func(log *testlog.Log, state *testlog.State) {
			log.AddNumberedSecret(1)
			*state = *log.ComputeSaltedState(t, statetree.Secrets{log.AddNumberedSecret(2)})
		}, falseRootMessage},
		"other digest": {func(log *testlog.Log, state *testlog.State) {
			log.AddRecord(evidence.Record{Type: evidence.TypeStateRoot, StateRoot: &evidence.StateRoot{CutoffTimestamp: state.CutoffTimestamp}})
		}, "is not that of its state_root"},
	} {
		log := testlog.New()
		log.AddStateSecret()
		log.AddTransfer("funding", "alice", 1)
		log.AddTransfer("funding", "alice", 2)
		state := log.ComputeState(t)
		test.change(log, state)
		log.AddStateRoot(state)
		_, err := VerifyExport(t.Context(), log.Export(t), Options{RootKey: log.GetRootKey()})
		require.ErrorContains(t, err, test.expectedMessage, name)
	}
}

func TestSecondTreeIsRecomputed(t *testing.T) {
	for _, externalID := range []string{"E2E-17", "E2E-18", ""} {
		log := testlog.New()
		log.AddIdentifiedTransfer("E2E-17")
		secrets := statetree.Secrets{log.AddNumberedSecret(1)}
		second := log.ComputeSaltedState(t, secrets.CoverExternalIDs())
		second.Entries["alice"][0].ExternalID = externalID
		log.AddTwoTreeRoot(log.ComputeSaltedState(t, secrets), second)
		report, err := VerifyExport(t.Context(), log.Export(t), Options{RootKey: log.GetRootKey()})
		if externalID != "E2E-17" {
			require.ErrorContains(t, err, "its state root is not that of the records")
			continue
		}
		require.NoError(t, err)
		require.Equal(t, 1, report.StateRootCount)
	}
}
