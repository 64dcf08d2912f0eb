package verifier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/testing/testlog"
)

func TestAdminActionsAreCountedAndChecked(t *testing.T) {
	action := evidence.AdminAction{Number: 1, RequestTime: 7, Gateway: "gateway-1", Credential: "admin", Method: "/kalden.v1.Admin/TrustDisks", Parameters: "{}"}
	for expectedError, addRecord := range map[string]func(log *testlog.Log){
		"": func(log *testlog.Log) {
			log.AddAdminAction("operator", evidence.AdminAction{Number: 3, Method: action.Method})
		},
		"already applied": func(log *testlog.Log) { log.AddAdminAction("other", action) },
		"without a caller": func(log *testlog.Log) {
			log.AddAdminAction("", evidence.AdminAction{Number: 2, Method: action.Method})
		},
		"is not that of admin_action number=1": func(log *testlog.Log) {
			log.AddRecord(evidence.Record{Type: evidence.TypeAdminAction, AdminAction: &action})
		},
	} {
		log := testlog.New()
		log.AddAdminAction("operator", action)
		leaf, err := evidence.ParseLeaf(log.Leaves[len(log.Leaves)-1])
		require.NoError(t, err)
		require.Equal(t, action, *leaf.AdminAction)
		addRecord(log)
		if report, err := VerifyExport(t.Context(), log.Export(t), Options{RootKey: log.GetRootKey()}); expectedError != "" {
			require.ErrorContains(t, err, expectedError)
		} else {
			require.NoError(t, err)
			require.EqualValues(t, 2, report.AdminActionCount)
		}
	}
}
